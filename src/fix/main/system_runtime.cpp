#include "fix/main/system_runtime.h"

#include "client/client_socket.h"
#include "core/ids.h"

namespace kestrel::fix {
namespace {

static_assert(int{EPOLLIN} == POLLIN && int{EPOLLOUT} == POLLOUT);

class SystemGatewaySocket final : public GatewaySocket {
 public:
  SystemGatewaySocket(std::vector<GatewayResolver>& resolvers, const Epoll& epoll)
      : resolvers_{resolvers}, epoll_{epoll} {}

  void connect(std::size_t gateway_index) override {
    watched_events_ = 0;
    status_ = resolvers_.at(gateway_index).refresh_address().map([this](auto address) {
      socket_.connect_to(address);
    });
  }

  std::size_t write(Bytes bytes) override { return socket_.write(bytes); }

  void close() override {
    status_ = {};
    socket_.close();
  }

  Result<Bytes> read(MutableBytes buffer) override {
    KESTREL_RETURN_IF_ERROR(status_);
    return socket_.read(buffer);
  }

  void watch_events(ConnectionKey key, bool has_output) override {
    const pollfd entry = socket_.get_poll_entry(has_output);
    if (entry.fd < 0 || entry.events == watched_events_) {
      return;
    }
    const int operation =
        std::exchange(watched_events_, entry.events) == 0 ? EPOLL_CTL_ADD : EPOLL_CTL_MOD;
    epoll_event event{static_cast<std::uint32_t>(entry.events), {.u64 = to_underlying(key)}};
    if (::epoll_ctl(epoll_.get_descriptor(), operation, entry.fd, &event) != 0) {
      status_ = make_errno_error("epoll_ctl");
    }
  }

 private:
  std::vector<GatewayResolver>& resolvers_;
  const Epoll& epoll_;
  ClientSocket socket_{std::vector<ClientSocket::Address>{}};
  Result<> status_;
  short watched_events_ = 0;  // Of the current descriptor.
};

}  // namespace

std::unique_ptr<GatewaySocket> SystemRuntime::create_gateway_socket() {
  return std::make_unique<SystemGatewaySocket>(resolvers_, epoll_);
}

std::vector<ConnectionKey> SystemRuntime::list_ready_keys() {
  std::vector<ConnectionKey> keys;
  for (const epoll_event& event : epoll_.wait(events_)) {
    keys.push_back(ConnectionKey{event.data.u64});
  }
  return keys;
}

}  // namespace kestrel::fix

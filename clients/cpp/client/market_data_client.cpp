#include "client/market_data_client.h"

#include <arpa/inet.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>

#include "client/client_socket.h"

namespace kestrel {
namespace {

constexpr int kReceiveBufferBytes = 16 << 20;  // The kernel reduces it to net.core.rmem_max.
constexpr int kMaxReadCount = 4096;            // Of one socket in one poll.
constexpr int kMaxSnapshotReadCount = 256;
constexpr std::size_t kBufferSize = 64 << 10;
constexpr std::size_t kEntriesPerFeed = 3;

using Addresses = std::vector<ClientSocket::Address>;

FeedListener default_listener;

bool set_option(const FileDescriptor& socket, int level, int option, const auto& value) {
  return ::setsockopt(socket.get(), level, option, &value, sizeof(value)) == 0;
}

/// As recv, for a socket with SO_TIMESTAMPNS.
ssize_t receive_packet(int socket, MutableBytes buffer, WallTime& arrival_time) {
  iovec vector{buffer.data(), buffer.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
  msghdr message{.msg_iov = &vector,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const ssize_t size = ::recvmsg(socket, &message, 0);
  timespec time{};
  std::memcpy(&time, control.data() + CMSG_LEN(0), sizeof(time));
  arrival_time = WallTime{std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec}};
  return size;
}

Result<FileDescriptor> open_udp_socket() {
  FileDescriptor socket{::socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
  if (!socket.is_open() || !set_option(socket, SOL_SOCKET, SO_RCVBUF, kReceiveBufferBytes) ||
      !set_option(socket, SOL_SOCKET, SO_TIMESTAMPNS, 1)) {
    return make_errno_error("cannot open a UDP socket");
  }
  return socket;
}

/// Returns the source address of the route to `address`, which may be local. Sends nothing.
Result<in_addr> find_local_address(sockaddr_in address) {
  if (address.sin_addr.s_addr == INADDR_ANY) {  // The kernel selects the interface.
    return address.sin_addr;
  }
  const auto socket = open_udp_socket();
  KESTREL_RETURN_IF_ERROR(socket);
  socklen_t size = sizeof(address);
  if (::connect(socket->get(), reinterpret_cast<const sockaddr*>(&address), size) != 0 ||
      ::getsockname(socket->get(), reinterpret_cast<sockaddr*>(&address), &size) != 0) {
    return make_errno_error("cannot find a route to interface_address");
  }
  return address.sin_addr;
}

}  // namespace

Result<FileDescriptor> open_live_socket(const FeedAddresses& feed) {
  if (feed.destination.empty()) {
    return FileDescriptor{};
  }
  const auto destination = ClientSocket::resolve_address(feed.destination);
  KESTREL_RETURN_IF_ERROR(destination);
  const sockaddr_in& address = destination->native;
  sockaddr_in interface = address;
  if (::inet_pton(AF_INET, feed.interface_address.c_str(), &interface.sin_addr) != 1) {
    return make_error("interface_address '{}' is not an IPv4 address", feed.interface_address);
  }
  const bool is_multicast = IN_MULTICAST(ntohl(address.sin_addr.s_addr));
  const Result<in_addr> local_address = is_multicast ? find_local_address(interface) : in_addr{};
  KESTREL_RETURN_IF_ERROR(local_address);
  const ip_mreq membership{address.sin_addr, *local_address};
  auto socket = open_udp_socket();
  KESTREL_RETURN_IF_ERROR(socket);
  if (!set_option(*socket, SOL_SOCKET, SO_REUSEADDR, int{is_multicast}) ||
      !set_option(*socket, IPPROTO_IP, IP_MULTICAST_ALL, 0) ||
      ::bind(socket->get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0 ||
      (is_multicast && !set_option(*socket, IPPROTO_IP, IP_ADD_MEMBERSHIP, membership))) {
    return make_errno_error("cannot receive the feed at {}", feed.destination);
  }
  return socket;
}

/// One engine's sockets.
class MarketDataClient::Feed final : public FeedTransport {
 public:
  Feed(FileDescriptor live_socket, FileDescriptor request_socket, Addresses request_addresses,
       const Addresses& snapshot_addresses, FeedListener& listener, FeedOptions options)
      : live_socket_{std::move(live_socket)},
        request_socket_{std::move(request_socket)},
        request_addresses_{std::move(request_addresses)},
        snapshot_address_count_{snapshot_addresses.size()},
        snapshot_socket_{snapshot_addresses},
        receiver_{*this, listener, options} {}

  void send_request(std::size_t server_index, Bytes request) override {
    const sockaddr_in& address =
        request_addresses_[server_index % request_addresses_.size()].native;
    ::sendto(request_socket_.get(), request.data(), request.size(), 0,
             reinterpret_cast<const sockaddr*>(&address), sizeof(address));
  }

  void open_snapshot(std::size_t server_index, Bytes login) override {
    snapshot_socket_.close();
    snapshot_socket_.connect(server_index % snapshot_address_count_);
    unsent_login_.assign(login.begin(), login.end());
    has_snapshot_ = true;
  }

  void close_snapshot() override {
    snapshot_socket_.close();
    has_snapshot_ = false;
  }

  void add_poll_entries(std::vector<pollfd>& entries) const {
    entries.insert(entries.end(), {{live_socket_.get(), POLLIN},
                                   {request_socket_.get(), POLLIN},
                                   snapshot_socket_.get_poll_entry(!unsent_login_.empty())});
  }

  void read_input(std::span<const pollfd> entries, MutableBytes buffer, MonotonicTime now) {
    const WallTime wall_time = std::chrono::system_clock::now();
    for (const bool is_reply : {false, true}) {
      const pollfd& entry = entries[is_reply ? 1 : 0];
      for (int count = 0; entry.revents != 0 && count < kMaxReadCount; ++count) {
        WallTime arrival_time;
        const ssize_t size = receive_packet(entry.fd, buffer, arrival_time);
        if (size < 0) {
          break;
        }
        receiver_.on_packet(buffer.first(size), is_reply, now,
                            std::max(wall_time - arrival_time, Duration{}));
      }
    }
    for (int count = 0;
         count < kMaxSnapshotReadCount && has_snapshot_ && read_snapshot(buffer, now); ++count) {
    }
    receiver_.poll(now);
  }

  [[nodiscard]] const FeedReceiver& get_receiver() const { return receiver_; }

 private:
  /// Returns whether it has read any input.
  bool read_snapshot(MutableBytes buffer, MonotonicTime now) {
    if (!unsent_login_.empty()) {
      const auto size = static_cast<std::ptrdiff_t>(snapshot_socket_.write(unsent_login_));
      unsent_login_.erase(unsent_login_.begin(), unsent_login_.begin() + size);
    }
    if (const Result<Bytes> input = snapshot_socket_.read(buffer); !input) {
      receiver_.on_snapshot_closed(now);
    } else if (!input->empty()) {
      receiver_.on_snapshot_data(*input, now);
      return true;
    }
    return false;
  }

  FileDescriptor live_socket_;
  FileDescriptor request_socket_;
  Addresses request_addresses_;
  std::size_t snapshot_address_count_;
  ClientSocket snapshot_socket_;
  bool has_snapshot_ = false;
  ByteBuffer unsent_login_;
  FeedReceiver receiver_;
};

MarketDataClient::MarketDataClient() : buffer_(kBufferSize) {}
MarketDataClient::MarketDataClient(MarketDataClient&&) noexcept = default;
MarketDataClient& MarketDataClient::operator=(MarketDataClient&&) noexcept = default;
MarketDataClient::~MarketDataClient() = default;

Result<MarketDataClient> MarketDataClient::open(const std::vector<FeedAddresses>& feeds,
                                                FeedListener* listener, FeedOptions options) {
  MarketDataClient client;
  for (const FeedAddresses& feed : feeds) {
    if (feed.request_addresses.empty() || feed.snapshot_addresses.empty()) {
      return make_error("feed {} needs request_addresses and snapshot_addresses",
                        client.feeds_.size());
    }
    auto request_addresses = ClientSocket::resolve_addresses(feed.request_addresses);
    KESTREL_RETURN_IF_ERROR(request_addresses);
    const auto snapshot_addresses = ClientSocket::resolve_addresses(feed.snapshot_addresses);
    KESTREL_RETURN_IF_ERROR(snapshot_addresses);
    auto live_socket = open_live_socket(feed);
    KESTREL_RETURN_IF_ERROR(live_socket);
    auto request_socket = open_udp_socket();
    KESTREL_RETURN_IF_ERROR(request_socket);
    client.feeds_.push_back(std::make_unique<Feed>(
        std::move(*live_socket), std::move(*request_socket), std::move(*request_addresses),
        *snapshot_addresses, listener != nullptr ? *listener : default_listener, options));
  }
  return client;
}

void MarketDataClient::poll(Duration timeout) {
  const MonotonicTime start_time = std::chrono::steady_clock::now();
  poll_entries_.clear();
  for (const auto& feed : feeds_) {
    feed->add_poll_entries(poll_entries_);
    timeout = std::min(timeout, feed->get_receiver().get_deadline() - start_time);
  }
  timeout = std::max(timeout, Duration{});
  const timespec interval{timeout / 1s, (timeout % 1s).count()};
  ::ppoll(poll_entries_.data(), poll_entries_.size(), &interval, nullptr);
  const MonotonicTime now = std::chrono::steady_clock::now();
  for (std::size_t index = 0; index < feeds_.size(); ++index) {
    feeds_[index]->read_input(std::span{poll_entries_}.subspan(kEntriesPerFeed * index), buffer_,
                              now);
  }
}

Result<> MarketDataClient::wait_until_current(Duration timeout) {
  const MonotonicTime deadline = std::chrono::steady_clock::now() + timeout;
  for (poll(0s);;) {
    const MonotonicTime now = std::chrono::steady_clock::now();
    const auto feed = std::ranges::find_if(
        feeds_, [&](const auto& entry) { return !entry->get_receiver().is_current(now); });
    if (feed == feeds_.end()) {
      return {};
    }
    if (now >= deadline) {
      return make_error("feed {} is not current after {} s", feed - feeds_.begin(),
                        to_seconds(timeout));
    }
    poll(deadline - now);
  }
}

// A moved instrument's previous engine lists it until that engine starts the next day.
const BookInstrument* MarketDataClient::find_instrument(std::string_view symbol) const {
  const FeedReceiver* latest = nullptr;
  for (const auto& feed : feeds_) {
    const FeedReceiver& receiver = feed->get_receiver();
    if (receiver.get_book().find_instrument(symbol) != nullptr &&
        (latest == nullptr || receiver.get_session() > latest->get_session())) {
      latest = &receiver;
    }
  }
  return latest != nullptr && latest->is_current(std::chrono::steady_clock::now())
             ? latest->get_book().find_instrument(symbol)
             : nullptr;
}

const FeedReceiver& MarketDataClient::get_receiver(std::size_t feed_index) const {
  return feeds_.at(feed_index)->get_receiver();
}

}  // namespace kestrel

#include "simulation/fix_adapter_host.h"

#include <spdlog/spdlog.h>
#include <algorithm>
#include <utility>

namespace kestrel::simulation {
namespace {

constexpr Duration kMaxCrashDelay = 100ms;

std::filesystem::path create_temporary_directory() {
  std::string path = std::filesystem::temp_directory_path() / "kestrel-fix-XXXXXX";
  KESTREL_ASSERT(::mkdtemp(path.data()) != nullptr, "mkdtemp failed with errno {}", errno);
  return path;
}

}  // namespace

class FixAdapterHost::Socket final : public fix::GatewaySocket {
 public:
  explicit Socket(FixAdapterHost& host) : host_{host} { host_.sockets_.push_back(this); }
  ~Socket() override {
    close();
    std::erase(host_.sockets_, this);
  }

  void connect(std::size_t gateway_index) override {
    connection_ = std::make_shared<TcpConnection>(host_.environment_);
    connection_->attach_poller(TcpSide::kClient, host_.poller_);
    host_.gateways_[gateway_index].add_connection(connection_);
  }

  std::size_t write(Bytes bytes) override {
    return connection_ ? connection_->write_bytes(TcpSide::kClient, bytes) : 0;
  }

  void close() override {
    if (connection_) {
      std::exchange(connection_, nullptr)->close_side(TcpSide::kClient);
    }
  }

  Result<Bytes> read(MutableBytes buffer) override {
    if (connection_ && connection_->is_at_end_of_stream(TcpSide::kClient)) {
      return make_error("the gateway closed the connection");
    }
    const ByteBuffer bytes = connection_ ? connection_->read_bytes(TcpSide::kClient) : ByteBuffer{};
    KESTREL_ASSERT(bytes.size() <= buffer.size(), "{} bytes exceed the buffer", bytes.size());
    std::ranges::copy(bytes, buffer.begin());
    return buffer.first(bytes.size());
  }

  void watch_events(fix::ConnectionKey key, bool /*has_output*/) override { key_ = key; }

  [[nodiscard]] std::optional<fix::ConnectionKey> find_ready_key() const {
    const bool is_ready = connection_ && (connection_->take_writable_event(TcpSide::kClient) ||
                                          connection_->has_unread_input(TcpSide::kClient) ||
                                          connection_->is_at_end_of_stream(TcpSide::kClient));
    return is_ready ? key_ : std::nullopt;
  }

 private:
  FixAdapterHost& host_;
  TcpConnectionPointer connection_;
  std::optional<fix::ConnectionKey> key_;
};

FixAdapterHost::FixAdapterHost(Environment& environment, std::span<TcpListener> gateways)
    : environment_{environment},
      gateways_{gateways},
      directory_{create_temporary_directory()},
      database_{fix::Database::open(directory_, fix::Database::Durability::kWrite).value()},
      poller_{environment, fix::Adapter::kTimerInterval, [this] { run_step(); }} {}

FixAdapterHost::~FixAdapterHost() { std::filesystem::remove_all(directory_); }

void FixAdapterHost::start_process() {
  spdlog::debug("fix: starting");
  state_ = State::kRunning;
  metrics_ = std::make_unique<Metrics>();
  context_.emplace(fix::AdapterContext{.database = *database_,
                                       .runtime = *this,
                                       .currency = "USD",
                                       .metrics = *metrics_,
                                       .reports_security_status = true,
                                       .client_token = client_token_});
  adapter_.emplace(*context_, listener_);
  listener_.start_listening(poller_);
}

void FixAdapterHost::kill_process(bool loses_output) {
  if (state_ == State::kRunning || state_ == State::kStopping) {
    state_ = loses_output ? State::kCrashingBeforeOutput : State::kCrashing;
    crash_deadline_ = environment_.scheduler.get_time() + kMaxCrashDelay;
  }
}

ClockReading FixAdapterHost::read_clocks() {
  const Duration time = environment_.scheduler.get_time();
  return {MonotonicTime{1h + time}, kWallOrigin + wall_offset_ + time};
}

std::unique_ptr<fix::GatewaySocket> FixAdapterHost::create_gateway_socket() {
  return std::make_unique<Socket>(*this);
}

std::vector<fix::ConnectionKey> FixAdapterHost::list_ready_keys() {
  std::vector<fix::ConnectionKey> keys;
  for (const Socket* socket : sockets_) {
    if (const auto key = socket->find_ready_key()) {
      keys.push_back(*key);
    }
  }
  return keys;
}

void FixAdapterHost::run_step() {
  if (is_down()) {
    return;
  }
  const std::uint64_t report_count = context_->report_count.get_value();
  adapter_->start_round();
  listener_.deliver_events(*adapter_, context_->now);
  adapter_->on_input_drained();
  if (state_ == State::kStopping) {
    adapter_->close_connections("the adapter is stopping");
  }
  const Result<> result = adapter_->finish_round();
  KESTREL_ASSERT(result.has_value(), "{}", result.error().message);
  const bool is_crash_due = context_->report_count.get_value() > report_count ||
                            environment_.scheduler.get_time() >= crash_deadline_;
  if (state_ == State::kStopping ? !adapter_->has_connections()
                                 : state_ != State::kRunning && is_crash_due) {
    end_process();
  } else if (adapter_->has_pending_work()) {
    poller_.request_step();
  }
}

void FixAdapterHost::end_process() {
  spdlog::debug("fix: exiting");
  if (std::exchange(state_, State::kDown) == State::kCrashingBeforeOutput) {
    for (const TcpConnectionPointer& connection : listener_.list_connections()) {
      connection->reset_connection(1ms);
    }
  }
  listener_.stop_listening();
  adapter_.reset();
}

}  // namespace kestrel::simulation

#include "feed/serving_thread.h"

#include <pthread.h>
#include <sys/resource.h>

#include "storage/posix_disk.h"

namespace kestrel::feed {
namespace {

constexpr int kNiceIncrement = 5;
constexpr int kMessageNumberBitCount = 40;
constexpr Duration kPublishingInterval = 200us;
constexpr Duration kBusyInterval = 8ms;
constexpr Duration kIdleInterval = 1s;
/// After so many datagrams or connection events the thread pauses, which bounds a flood's cost.
constexpr int kMaxInputCount = 128;
constexpr Duration kInputPause = 1ms;
/// Of a read of the archive. A request that waits longer gets no reply, and is repeated.
constexpr Duration kReadTimeout = 100ms;
constexpr int kReceiveBufferBytes = 1 << 20;
/// A reply to a lower port could start an exchange with a service there.
constexpr std::uint16_t kMinSourcePort = 1024;

/// Falls back to any free port, unless `is_required`.
auto open_port(const std::string& address, std::uint16_t port, bool is_required, auto open) {
  auto result = open(parse_socket_address(address, port).value());
  if (!result && !is_required) {
    spdlog::warn("the feed uses another port, which `kestrel market feeds` shows: {}",
                 result.error().message);
    result = open(parse_socket_address(address, 0).value());
  }
  return result;
}

Result<FileDescriptor> open_request_socket(const SocketAddress& address) {
  auto socket = open_socket(SOCK_DGRAM);
  KESTREL_RETURN_IF_ERROR(socket);
  KESTREL_RETURN_IF_ERROR(set_socket_option(*socket, SOL_SOCKET, SO_RCVBUF, kReceiveBufferBytes));
  KESTREL_RETURN_IF_ERROR(bind_socket(*socket, address));
  return socket;
}

}  // namespace

Result<std::unique_ptr<ServingThread>> ServingThread::start(const NodeContext& context,
                                                            const Deployment& deployment) {
  const NodeConfig& node = *deployment.find_node(context.node_id);
  auto wakeup = WakeupEvent::open();
  KESTREL_RETURN_IF_ERROR(wakeup);
  std::unique_ptr<ServingThread> result{
      new ServingThread{std::move(*wakeup), context.metrics, node.idle_mode == IdleMode::kSleep}};
  KESTREL_RETURN_IF_ERROR(result->open_ports(deployment, node, context.metrics));
  PacketSender& sender = result->sender_;
  KESTREL_RETURN_IF_ERROR(sender.open_send_socket(deployment, node));
  result->publisher_.emplace(context, std::bind_front(&PacketSender::send_packet, &sender),
                             sender.get_max_packet_size());
  auto disk = open_disk(node);
  KESTREL_RETURN_IF_ERROR(disk);
  result->disk_ = std::move(*disk);
  FeedStore& store =
      result->store_.emplace(context, *result->disk_, deployment.feed.retention_bytes);
  store.get_archive().set_read_timeout(kReadTimeout);
  result->requests_.emplace(store, deployment.feed.requests_per_second, context.metrics);
  result->snapshots_.emplace(store, *result->tcp_server_,
                             std::bind_front(&ServingThread::is_allowed, result.get()),
                             context.metrics);
  result->thread_ = std::jthread{std::bind_front(&ServingThread::run_thread, result.get())};
  ::pthread_setname_np(result->thread_.native_handle(), "feed-serve");
  return result;
}

Result<std::unique_ptr<Disk>> ServingThread::open_disk(const NodeConfig& node) {
  return open_posix_disk(node.data_directory / "feed", {});
}

ServingThread::ServingThread(WakeupEvent wakeup, Metrics& metrics, bool can_sleep)
    : can_sleep_{can_sleep},
      wakeup_{std::move(wakeup)},
      queue_{can_sleep},
      sender_{metrics, /*is_background=*/true},
      refused_count_{metrics, "feed_refused_requests_total",
                     "Retransmission requests from outside feed.subscriber_networks"} {}

ServingThread::~ServingThread() {
  thread_.request_stop();
  wakeup_.signal();
}

Result<> ServingThread::open_ports(const Deployment& deployment, const NodeConfig& node,
                                   Metrics& metrics) {
  KESTREL_RETURN_IF_ERROR(
      list_subscriber_networks(deployment).map([&](const auto& list) { networks_ = list; }));
  const FeedPorts ports = get_feed_ports(deployment, node);
  const std::string& host = deployment.get_address(node);
  auto socket = open_port(host, ports.request_port, node.feed_port != 0, open_request_socket);
  KESTREL_RETURN_IF_ERROR(socket);
  socket_ = std::move(*socket);
  auto server = open_port(host, ports.snapshot_port, node.feed_port != 0, [&](const auto& address) {
    return TcpServer::open(address, SnapshotServer::kMaxConnectionCount, metrics);
  });
  KESTREL_RETURN_IF_ERROR(server);
  tcp_server_ = std::move(*server);
  tcp_server_->set_limit_source("the snapshot server");
  return {};
}

std::size_t ServingThread::queue_records(Bytes records, FeedRole role) {
  const bool is_new_role = queued_role_.load(std::memory_order_relaxed) != role;
  if (is_new_role) [[unlikely]] {
    queued_role_ = role;
  }
  const std::size_t size = queue_.push_records(records, role.should_sink_publish);
  if (can_sleep_ && (queue_.take_wakeup_request() || is_new_role)) {
    wakeup_.signal();
  }
  return size;
}

FeedPosition ServingThread::get_synced_position() const {
  const std::uint64_t bits = synced_position_;
  return {bits >> kMessageNumberBitCount, bits % (std::uint64_t{1} << kMessageNumberBitCount)};
}

void ServingThread::run_thread(const std::stop_token& stop_token) {
  ::setpriority(PRIO_PROCESS, ::gettid(), ::getpriority(PRIO_PROCESS, 0) + kNiceIncrement);
  LoopClock clock;
  for (int input_count = 0; !stop_token.stop_requested();) {
    std::unique_lock lock{store_mutex_};
    const MonotonicTime now = clock.read().monotonic;
    bool is_busy = take_records();
    bool should_pause = !answer_requests(now);
    if (tcp_server_->deliver_events(*snapshots_, clock) != BatchStatus::kEmpty &&
        ++input_count % (kMaxInputCount / 8) == 0) {
      should_pause = true;
    }
    snapshots_->poll(role_.is_serving, now);
    store_->poll(now);
    const FeedPosition synced = store_->get_synced_position();
    synced_position_ = synced.day_number << kMessageNumberBitCount | synced.message_number;
    // After a batch more are likely, and the timer spares the event loop a system call for each.
    is_busy = is_busy || !can_sleep_ || snapshots_->has_clients() ||
              store_->get_archive().has_work() || !queue_.request_wakeup();
    const Duration busy_interval = role_.should_sink_publish ? kPublishingInterval : kBusyInterval;
    const MonotonicTime deadline =
        std::min(now + (is_busy ? busy_interval : kIdleInterval), publisher_->get_deadline());
    lock.unlock();
    if (should_pause) {
      std::this_thread::sleep_for(kInputPause);
    }
    wakeup_.wait_until(deadline, socket_.get(), tcp_server_->get_descriptor());
    queue_.cancel_wakeup();
  }
}

bool ServingThread::take_records() {
  if (const FeedRole role = queued_role_; std::exchange(role_, role) != role) {
    store_->poll(std::chrono::steady_clock::now());  // It determines which messages are recent.
  }
  // The next publisher starts at its own position, so it does not send this thread's backlog.
  const auto relay_records = [this](Bytes records, bool was_publishing) {
    store_->relay_records(records, *publisher_, was_publishing || role_.should_sink_publish);
  };
  const bool has_records = queue_.pop_records(relay_records);
  relay_records({}, /*was_publishing=*/false);  // The role may have changed.
  publisher_->flush(std::chrono::steady_clock::now());
  return has_records;
}

bool ServingThread::answer_requests(MonotonicTime now) {
  for (int count = 0; count < kMaxInputCount; ++count) {
    std::array<std::byte, sizeof(MoldHeader) + 1> request{};  // So that a longer one shows.
    SocketAddress source;
    socklen_t source_size = sizeof(source.native);
    const ssize_t size = ::recvfrom(socket_.get(), request.data(), request.size(), 0,
                                    reinterpret_cast<sockaddr*>(&source.native), &source_size);
    if (size < 0) {
      return true;
    }
    const std::uint32_t address = ntohl(source.native.sin_addr.s_addr);
    if (!is_allowed(address) || source.get_port() < kMinSourcePort) {
      refused_count_.report("ignoring a feed request from {}; see feed.subscriber_networks",
                            format_socket_address(source));
      continue;
    }
    const Bytes reply =
        requests_->answer_request(Bytes{request}.first(size), address, role_.is_serving, now);
    if (!reply.empty()) {
      ::sendto(socket_.get(), reply.data(), reply.size(), 0, source.get_pointer(), source_size);
    }
  }
  return false;
}

bool ServingThread::is_allowed(std::uint32_t address) const {
  return std::ranges::any_of(
      networks_, [&](const AddressRange& network) { return network.has_address(address); });
}

}  // namespace kestrel::feed

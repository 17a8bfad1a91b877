#include "feed/publishing_thread.h"

#include <pthread.h>
#include <sys/prctl.h>

namespace kestrel::feed {
namespace {

constexpr std::size_t kMaxRecordSize = 32 << 10;
constexpr std::size_t kMaxBatchSize = 256 << 10;
constexpr std::size_t kMaxLoopbackPacketSize = 8900;  // A send costs about the same at any size.
constexpr Duration kStandbyPollInterval = 2ms;

/// Returns the whole blocks at the start of `records` that fit one ring record.
Bytes select_prefix(Bytes records) {
  if (records.size() <= kMaxRecordSize) [[likely]] {
    return records;
  }
  Bytes remainder = records.first(kMaxRecordSize);
  while (!consume_block(remainder).empty()) {
  }
  return records.first(kMaxRecordSize - remainder.size());
}

}  // namespace

Result<std::unique_ptr<PublishingThread>> PublishingThread::start(const NodeContext& context,
                                                                  const Deployment& deployment,
                                                                  ServingThread& server) {
  auto wakeup = WakeupEvent::open();
  KESTREL_RETURN_IF_ERROR(wakeup);
  std::unique_ptr<PublishingThread> result{
      new PublishingThread{context, deployment, server, std::move(*wakeup)}};
  KESTREL_RETURN_IF_ERROR(
      result->open_send_socket(deployment, *deployment.find_node(context.node_id)));
  result->thread_ = std::jthread{std::bind_front(&PublishingThread::run_thread, result.get())};
  ::pthread_setname_np(result->thread_.native_handle(), "feed-publish");
  return result;
}

PublishingThread::PublishingThread(const NodeContext& context, const Deployment& deployment,
                                   ServingThread& server, WakeupEvent wakeup)
    : config_{deployment.feed},
      can_sleep_{deployment.find_node(context.node_id)->idle_mode == IdleMode::kSleep},
      server_{server},
      wakeup_{std::move(wakeup)},
      ring_memory_{std::make_unique<decltype(ring_memory_)::element_type>()},
      producer_{ring_memory_->bytes},
      consumer_{ring_memory_->bytes, can_sleep_},
      publisher_{context, std::bind_front(&PublishingThread::send_packet, this),
                 config_.is_local() ? kMaxLoopbackPacketSize : kMaxFeedPacketSize},
      send_error_count_{context.metrics, "feed_send_errors_total", "Feed packets not sent"} {}

PublishingThread::~PublishingThread() {
  thread_.request_stop();
  wakeup_.signal();
}

Result<> PublishingThread::open_send_socket(const Deployment& deployment, const NodeConfig& node) {
  const auto destinations =
      list_feed_destinations(deployment, static_cast<EngineId>(node.id.index));
  KESTREL_RETURN_IF_ERROR(destinations);
  for (const auto& [address, port] : *destinations) {
    destinations_.push_back(parse_socket_address(address, port).value());
  }
  interface_address_ = get_feed_interface(deployment, node);
  const SocketAddress source = parse_socket_address(interface_address_, 0).value();
  auto socket = open_socket(SOCK_DGRAM);
  KESTREL_RETURN_IF_ERROR(socket);
  socket_ = std::move(*socket);
  KESTREL_RETURN_IF_ERROR(bind_socket(socket_, source));
  KESTREL_RETURN_IF_ERROR(
      set_socket_option(socket_, IPPROTO_IP, IP_MULTICAST_IF, source.native.sin_addr));
  return set_socket_option(socket_, IPPROTO_IP, IP_MULTICAST_TTL,
                           config_.is_local() ? 0 : int{config_.multicast_ttl});
}

std::size_t PublishingThread::write_records(Bytes records, ReplicaRole role) {
  if (role_.load(std::memory_order_relaxed) != role) [[unlikely]] {
    role_ = role;
    if (can_sleep_) {
      wakeup_.signal();
    }
  }
  std::size_t size = 0;
  while (size < records.size() && producer_.has_space(kMaxRecordSize)) {
    const Bytes prefix = select_prefix(records.subspan(size));
    if (!producer_.push(0, {}, prefix)) {
      break;
    }
    size += prefix.size();
  }
  if (can_sleep_ && producer_.take_wakeup_request()) {
    wakeup_.signal();
  }
  return size;
}

bool PublishingThread::is_publishing(ReplicaRole role) const {
  return config_.publisher == FeedPublisher::kAll ? role != ReplicaRole::kUnavailable
                                                  : role == ReplicaRole::kResponder;
}

void PublishingThread::run_thread(const std::stop_token& stop_token) {
  ::prctl(PR_SET_TIMERSLACK, 1);  // The default of 50 us would exceed the poll interval.
  while (true) {
    const bool is_stopping = stop_token.stop_requested();
    if (server_.is_full() && !is_stopping) {
      std::this_thread::sleep_for(kStandbyPollInterval);
    } else if (forward_records()) {
      if (is_stopping) {
        return;
      }
      wait_for_records();
    }
  }
}

bool PublishingThread::forward_records() {
  batch_.clear();
  while (batch_.size() < kMaxBatchSize && consumer_.has_record()) {
    append_bytes(batch_, consumer_.peek().value().payload);
    consumer_.pop();
  }
  const ReplicaRole role = role_;
  publisher_.add_records(batch_, is_publishing(role));
  publisher_.flush(std::chrono::steady_clock::now());
  server_.queue_records(batch_, role);
  return batch_.size() < kMaxBatchSize;
}

void PublishingThread::wait_for_records() {
  // After a batch more are likely, and the timer spares the event loop a system call for each.
  if (!can_sleep_ || !batch_.empty()) {
    std::this_thread::sleep_for(is_publishing(role_) ? config_.poll_interval
                                                     : kStandbyPollInterval);
    return;
  }
  if (consumer_.request_wakeup()) {
    wakeup_.wait_until(publisher_.get_deadline());
  }
  consumer_.cancel_wakeup();
}

void PublishingThread::send_packet(Bytes packet) {
  for (const SocketAddress& destination : destinations_) {
    if (::sendto(socket_.get(), packet.data(), packet.size(), 0, destination.get_pointer(),
                 sizeof(destination.native)) < 0) {
      const std::error_code error{errno, std::generic_category()};
      send_error_count_.report("cannot send the feed to {}: {}", format_socket_address(destination),
                               error.message());
    }
  }
}

}  // namespace kestrel::feed

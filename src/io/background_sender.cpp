#include "io/background_sender.h"

#include <pthread.h>

#include <algorithm>
#include <bit>

namespace kestrel {
namespace {

constexpr std::size_t kMaxBatchSize = 256;
constexpr Duration kMinPollInterval = 100us;
constexpr Duration kMaxPollInterval = 1ms;
constexpr Duration kMaxPollDuration = 100ms;  // An engine on rings normally sends nothing.
constexpr std::size_t kMaxTaskCount = 64;
constexpr MessageKind kTaskKind = kPathProbeKind;  // Only a UdpSender itself sends probes.

class TaskTransport final : public Transport {
 public:
  explicit TaskTransport(UdpSender& sender) : sender_{sender} {}

  void send(NodeId destination, MessageKind kind, Bytes header, Bytes body) override {
    sender_.send({destination, kind, header, body});
  }

 private:
  UdpSender& sender_;
};

}  // namespace

BackgroundSender::BackgroundSender(const FileDescriptor& bound_socket,
                                   const PacketIdentity& identity, Wakeup wakeup,
                                   const char* thread_name, Metrics& metrics)
    : wakeup_{wakeup},
      ring_memory_{std::make_unique<decltype(ring_memory_)::element_type>()},
      producer_{ring_memory_->bytes},
      consumer_{ring_memory_->bytes, /*can_sleep=*/true},
      sender_{bound_socket, identity, thread_metrics_},
      thread_{[this](const std::stop_token& stop_token) { run_thread(stop_token); }} {
  ::pthread_setname_np(thread_.native_handle(), thread_name);
  for (const auto& [name, metric] : thread_metrics_.get_metrics()) {
    counters_.push_back({metric, metrics.add_counter(name, metric.get_help())});
  }
}

BackgroundSender::~BackgroundSender() {
  thread_.request_stop();
  wake_thread();
}

Result<> BackgroundSender::load_routes(const Deployment& deployment) {
  const std::scoped_lock lock{mutex_};
  return sender_.load_routes(deployment);
}

void BackgroundSender::send(const OutboundDatagram& datagram, const SocketAddress* tool_address) {
  const RecordHeader header{datagram.destination,
                            tool_address != nullptr ? *tool_address : SocketAddress{}};
  header_buffer_.clear();
  append_bytes(header_buffer_, std::as_bytes(std::span{&header, 1}));
  append_bytes(header_buffer_, datagram.header);
  push_record(datagram.kind, header_buffer_, datagram.body);
  if (wakeup_ == Wakeup::kByTimer) {
    flush();
  }
}

void BackgroundSender::run_task(Transport::SendTask task) {
  for (destroy_finished_tasks(); tasks_.size() >= kMaxTaskCount; destroy_finished_tasks()) {
    wake_thread();
    std::this_thread::yield();
  }
  const Transport::SendTask* const address = &tasks_.emplace_back(std::move(task));
  push_record(kTaskKind, std::as_bytes(std::span{&address, 1}), {});
}

void BackgroundSender::destroy_finished_tasks() {
  for (const std::uint64_t count = finished_task_count_; destroyed_task_count_ < count;
       ++destroyed_task_count_) {
    tasks_.pop_front();
  }
}

void BackgroundSender::push_record(MessageKind kind, Bytes header, Bytes body) {
  while (!producer_.push(to_underlying(kind), header, body)) {
    wake_thread();
    std::this_thread::yield();
  }
  has_unflushed_records_ = true;
}

void BackgroundSender::publish_counters() {
  destroy_finished_tasks();
  for (auto& [source, destination, forwarded_value] : counters_) {
    const std::uint64_t value = source.get_value();
    destination.add(value - std::exchange(forwarded_value, value));
  }
}

void BackgroundSender::wake_thread() {
  ++wakeup_count_;
  wakeup_count_.notify_one();
}

void BackgroundSender::run_thread(const std::stop_token& stop_token) {
  MonotonicTime send_time;
  MonotonicTime probe_time;
  while (true) {
    const std::uint32_t wakeup_count = wakeup_count_;
    const bool is_stopping = stop_token.stop_requested();
    const MonotonicTime now = std::chrono::steady_clock::now();
    if (now - probe_time >= UdpSender::kProbeInterval) {
      const std::scoped_lock lock{mutex_};
      sender_.probe_next_route();
      probe_time = now;
    }
    if (consumer_.has_record()) {
      send_batch();
      send_time = now;
    } else if (is_stopping) {
      return;
    } else {
      wait_for_records(wakeup_count, now - send_time);
    }
  }
}

void BackgroundSender::wait_for_records(std::uint32_t wakeup_count, Duration idle_duration) {
  if (wakeup_ == Wakeup::kByTimer && idle_duration < kMaxPollDuration) {
    std::this_thread::sleep_for(std::clamp(idle_duration, kMinPollInterval, kMaxPollInterval));
    return;
  }
  if (consumer_.request_wakeup()) {
    wakeup_count_.wait(wakeup_count);
  }
  consumer_.cancel_wakeup();
}

void BackgroundSender::send_batch() {
  const std::scoped_lock lock{mutex_};
  for (std::size_t count = 0; count < kMaxBatchSize && consumer_.has_record(); ++count) {
    const auto [tag, record] = consumer_.peek().value();
    send_record(static_cast<MessageKind>(tag), record);
    consumer_.pop();
  }
  sender_.flush();
}

void BackgroundSender::send_record(MessageKind kind, Bytes record) {
  if (kind == kTaskKind) {
    TaskTransport transport{sender_};
    (*std::bit_cast<const Transport::SendTask*>(load_value<std::uintptr_t>(record)))(transport);
    ++finished_task_count_;
    return;
  }
  RecordHeader header;
  std::memcpy(&header, record.data(), sizeof(header));
  if (header.tool_address.get_port() != 0) {
    sender_.set_tool_address(header.destination, header.tool_address);
  }
  sender_.send({header.destination, kind, {}, record.subspan(sizeof(header))});
}

}  // namespace kestrel

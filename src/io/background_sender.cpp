#include "io/background_sender.h"

#include <pthread.h>

#include <algorithm>

namespace kestrel {
namespace {

constexpr std::size_t kRingBytes = 4 << 20;
constexpr std::size_t kRingMemoryBytes = PacketRing::kHeaderSize + kRingBytes;
constexpr std::size_t kRingAlignment = 128;
constexpr std::size_t kMaxBatchSize = 256;

MutableBytes align_ring(ByteBuffer& memory) {
  const auto address = reinterpret_cast<std::uintptr_t>(memory.data());
  return MutableBytes{memory}.subspan(kRingAlignment - address % kRingAlignment, kRingMemoryBytes);
}

}  // namespace

BackgroundSender::BackgroundSender(const Deployment& deployment, NodeId node_id,
                                   std::uint64_t fingerprint, const FileDescriptor& bound_socket,
                                   Metrics& metrics, const char* thread_name)
    : ring_memory_(kRingMemoryBytes + kRingAlignment),
      producer_{align_ring(ring_memory_)},
      consumer_{align_ring(ring_memory_)},
      codec_{deployment.cluster_key, node_id, fingerprint, thread_metrics_},
      sender_{bound_socket, codec_, deployment.cluster.get_max_payload_size(), thread_metrics_},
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

Result<> BackgroundSender::load_routes(const Deployment& deployment, NodeId node_id) {
  const std::scoped_lock lock{mutex_};
  return sender_.load_routes(deployment, node_id);
}

void BackgroundSender::send(const OutboundDatagram& datagram, const SocketAddress* tool_address) {
  const std::size_t size = sizeof(RecordHeader) + datagram.header.size() + datagram.body.size();
  MutableBytes record = producer_.reserve(size);
  while (record.empty()) {
    wake_thread();
    std::this_thread::yield();
    record = producer_.reserve(size);
  }
  new (record.data())
      RecordHeader{datagram.destination, datagram.kind,
                   tool_address != nullptr ? std::optional{*tool_address} : std::nullopt};
  std::byte* output = record.data() + sizeof(RecordHeader);
  for (const Bytes part : {datagram.header, datagram.body}) {
    output = std::copy_n(part.data(), part.size(), output);
  }
  producer_.publish();
  has_unflushed_records_ = true;
}

void BackgroundSender::flush() {
  if (!std::exchange(has_unflushed_records_, false)) {
    return;
  }
  if (producer_.take_wakeup_request()) {
    wake_thread();
  }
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
  while (true) {
    const std::uint32_t wakeup_count = wakeup_count_;
    const bool is_stopping = stop_token.stop_requested();
    consumer_.set_wakeup_request(true);
    if (!consumer_.is_empty()) {
      consumer_.set_wakeup_request(false);
      send_batch();
    } else if (is_stopping) {
      return;
    } else {
      wakeup_count_.wait(wakeup_count);
    }
  }
}

void BackgroundSender::send_batch() {
  const std::scoped_lock lock{mutex_};
  for (std::size_t count = 0; count < kMaxBatchSize && !consumer_.is_empty(); ++count) {
    const Bytes record = consumer_.peek();
    const auto& header = *reinterpret_cast<const RecordHeader*>(record.data());
    if (header.tool_address) {
      sender_.set_tool_address(header.destination, *header.tool_address);
    }
    sender_.send({header.destination, header.kind, {}, record.subspan(sizeof(header))});
    consumer_.pop();
  }
  sender_.flush();
}

}  // namespace kestrel

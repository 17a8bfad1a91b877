#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "io/packet_ring.h"
#include "io/udp_sender.h"

namespace kestrel {

/// A UdpSender on a thread of its own. The caller performs one copy, instead of the tag and the
/// system call. The destructor sends what is queued.
class BackgroundSender {
 public:
  /// `bound_socket` must outlive the sender.
  BackgroundSender(const Deployment& deployment, NodeId node_id, std::uint64_t fingerprint,
                   const FileDescriptor& bound_socket, Metrics& metrics, const char* thread_name);
  ~BackgroundSender();

  [[nodiscard]] Result<> load_routes(const Deployment& deployment, NodeId node_id);
  /// Waits for the thread if the queue is full. `tool_address` is null unless the destination is a
  /// tool.
  void send(const OutboundDatagram& datagram, const SocketAddress* tool_address);
  /// Wakes the thread. Call it after each batch of sends.
  void flush();

 private:
  struct RecordHeader {
    NodeId destination;
    MessageKind kind{};
    std::optional<SocketAddress> tool_address;
  };
  /// A Metric has one writer, so the thread counts separately and `flush` adds the increase.
  struct ForwardedCounter {
    const Metric& source;
    Metric& destination;
    std::uint64_t forwarded_value = 0;
  };

  void wake_thread();
  void run_thread(const std::stop_token& stop_token);
  void send_batch();

  ByteBuffer ring_memory_;
  PacketRing producer_;
  bool has_unflushed_records_ = false;
  std::vector<ForwardedCounter> counters_;
  alignas(128) PacketRing consumer_;
  std::atomic<std::uint32_t> wakeup_count_{0};
  Metrics thread_metrics_;
  PacketCodec codec_;
  std::mutex mutex_;  // Guards `sender_`.
  UdpSender sender_;
  std::jthread thread_;
};

}  // namespace kestrel

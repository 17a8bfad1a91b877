#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "core/shared_ring.h"
#include "io/udp_sender.h"

namespace kestrel {

/// A UdpSender on a thread of its own. The caller performs one copy, instead of the tag and the
/// system call. The destructor sends what is queued.
class BackgroundSender {
 public:
  enum class Wakeup : std::uint8_t {
    kByCaller,  // `flush` wakes the thread, with a system call.
    /// A datagram waits for up to 1 ms. The caller makes a system call only after 100 ms without
    /// one.
    kByTimer,
  };

  /// `bound_socket` must outlive the sender.
  BackgroundSender(const FileDescriptor& bound_socket, const PacketIdentity& identity,
                   Wakeup wakeup, const char* thread_name, Metrics& metrics);
  ~BackgroundSender();

  [[nodiscard]] Result<> load_routes(const Deployment& deployment);
  /// Waits for the thread if the queue is full. `tool_address` is null unless the destination is a
  /// tool.
  void send(const OutboundDatagram& datagram, const SocketAddress* tool_address);
  /// Queues `task` behind the datagrams. Waits for the thread if too many tasks are queued.
  void run_task(Transport::SendTask task);
  /// Call it after each batch of sends.
  void flush() {
    if (std::exchange(has_unflushed_records_, false) && producer_.take_wakeup_request()) {
      wake_thread();
    }
  }
  /// Adds the increase of the thread's counters to the node's, and destroys the finished tasks.
  void publish_counters();

 private:
  /// Shorter than a packet's overhead, so that the largest payload fits a record.
  struct RecordHeader {
    NodeId destination;
    SocketAddress tool_address;
  };
  /// A Metric has one writer, so the thread counts separately.
  struct ForwardedCounter {
    const Metric& source;
    Metric& destination;
    std::uint64_t forwarded_value = 0;
  };

  void push_record(MessageKind kind, Bytes header, Bytes body);
  void destroy_finished_tasks();
  void wake_thread();
  void run_thread(const std::stop_token& stop_token);
  void wait_for_records(std::uint32_t wakeup_count, Duration idle_duration);
  void send_batch();
  void send_record(MessageKind kind, Bytes record);

  Wakeup wakeup_;
  std::unique_ptr<RingMemory<4 << 20>> ring_memory_;
  RingProducer producer_;
  ByteBuffer header_buffer_;
  bool has_unflushed_records_ = false;
  std::vector<ForwardedCounter> counters_;
  std::deque<Transport::SendTask> tasks_;  // The ring has their addresses.
  std::uint64_t destroyed_task_count_ = 0;
  alignas(128) RingConsumer consumer_;
  std::atomic<std::uint64_t> finished_task_count_{0};
  std::atomic<std::uint32_t> wakeup_count_{0};
  Metrics thread_metrics_;
  std::mutex mutex_;  // Guards `sender_`.
  UdpSender sender_;
  std::jthread thread_;
};

}  // namespace kestrel

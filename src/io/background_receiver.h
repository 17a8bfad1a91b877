#pragma once

#include <memory>
#include <mutex>
#include <thread>

#include "core/shared_ring.h"
#include "io/udp_input.h"

namespace kestrel {

/// Drives a UdpInput on a thread of its own. The caller polls a ring, instead of making system
/// calls and checking tags.
class BackgroundReceiver {
 public:
  /// `input` must outlive the receiver. The caller uses it only through load_peers from then on.
  BackgroundReceiver(UdpInput& input, Metrics& metrics);

  [[nodiscard]] Result<> load_peers(const Deployment& deployment);

  [[nodiscard]] bool has_input() const { return consumer_.has_record(); }
  /// Passes one batch to `handler`. Its size grows with the backlog, because the caller may serve
  /// its clients between two batches for longer than the interval of the datagrams.
  BatchStatus receive(const UdpInput::Handler& handler);

 private:
  /// Shorter than a packet's overhead, so that the largest payload fits a record.
  struct RecordHeader {
    NodeId source;
    SocketAddress source_address;
  };

  void run_thread(const std::stop_token& stop_token);

  std::unique_ptr<RingMemory<8 << 20>> ring_memory_;
  RingConsumer consumer_;
  std::size_t backlog_count_ = 0;  // Datagrams delivered since the ring was last empty.
  alignas(128) RingProducer producer_;
  Metric& drop_count_;
  std::mutex mutex_;  // Guards `input_`.
  UdpInput& input_;
  std::jthread thread_;
};

}  // namespace kestrel

#pragma once

#include <map>
#include <optional>
#include <random>
#include <utility>

#include "io/fault_rules.h"
#include "io/packet_codec.h"

namespace kestrel {

/// Applies FaultRules to inbound packets. Equal seeds, packets and times give equal results.
class FaultInjector {
 public:
  /// A packet held for reordering is released after this long if no other follows it.
  static constexpr Duration kReorderTimeout = 20ms;
  /// Packets that would exceed this are dropped.
  static constexpr std::size_t kMaxQueuedBytes = 256 << 20;

  FaultInjector(PacketCodec& codec, Metrics& metrics);

  void set_rules(FaultRules rules);
  [[nodiscard]] bool has_rules() const { return !rules_.empty(); }
  [[nodiscard]] bool has_queued_packets() const { return !queue_.empty(); }

  /// Returns true if the caller should deliver `datagram`, which it decoded from `packet`, now.
  [[nodiscard]] bool admit_packet(Bytes packet, const Datagram& datagram, MonotonicTime now);

  /// Returns a queued packet whose time has come. It may be corrupt, so the caller verifies it.
  [[nodiscard]] std::optional<ByteBuffer> take_due_packet(MonotonicTime now);

 private:
  using Flow = std::pair<NodeId, MessageKind>;
  using QueueKey = std::pair<MonotonicTime, std::uint64_t>;  // Due time, then order of insertion.

  bool draw_outcome(double probability);
  std::optional<QueueKey> enqueue_copy(Bytes packet, MonotonicTime due_time);
  void enqueue_corrupt_copy(Bytes packet, MonotonicTime due_time);
  /// Queues what `rule` delays or duplicates. Returns true if the packet is also due at once.
  bool schedule_delivery(const FaultRule& rule, Bytes packet, MonotonicTime due_time);

  PacketCodec& codec_;
  std::vector<FaultRule> rules_;
  std::mt19937_64 random_;
  std::map<QueueKey, ByteBuffer> queue_;
  std::map<Flow, std::optional<QueueKey>> held_keys_;  // Each flow's last packet held to reorder.
  std::uint64_t insertion_count_ = 0;
  std::size_t queued_bytes_ = 0;
  Metric& drop_count_;
  Metric& duplicate_count_;
  Metric& reorder_count_;
  Metric& corruption_count_;
  Metric& delay_count_;
};

}  // namespace kestrel

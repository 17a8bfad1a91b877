#pragma once

#include <map>
#include <optional>
#include <random>
#include <utility>

#include "io/fault_rules.h"
#include "io/packet_codec.h"

namespace kestrel {

/// Applies FaultRules to inbound datagrams. Equal seeds, datagrams and times give equal results.
class FaultInjector {
 public:
  /// A packet held for reordering is released after this long if no other follows it.
  static constexpr Duration kReorderTimeout = 20ms;
  /// Packets that would exceed this are dropped.
  static constexpr std::size_t kMaxQueuedBytes = 256 << 20;

  struct QueuedDatagram {
    NodeId source;
    MessageKind kind{};
    ByteBuffer payload;
  };

  FaultInjector(const PacketIdentity& identity, Metrics& metrics);

  void set_rules(FaultRules rules);
  [[nodiscard]] bool has_rules() const { return !rules_.empty(); }
  [[nodiscard]] bool has_queued_packets() const { return !queue_.empty(); }

  /// Returns true if the caller should deliver `datagram` now.
  [[nodiscard]] bool admit_datagram(const Datagram& datagram, MonotonicTime now);

  /// Returns a queued datagram whose time has come.
  [[nodiscard]] std::optional<QueuedDatagram> take_due_datagram(MonotonicTime now);
  /// Requires has_queued_packets().
  [[nodiscard]] MonotonicTime get_next_due_time() const { return queue_.begin()->first.first; }

 private:
  using Flow = std::pair<NodeId, MessageKind>;
  using QueueKey = std::pair<MonotonicTime, std::uint64_t>;  // Due time, then order of insertion.

  bool draw_outcome(double probability);
  std::optional<QueueKey> enqueue_copy(const Datagram& datagram, MonotonicTime due_time);
  /// Flips a bit of the datagram's packet, and returns whether the decoder accepts it regardless.
  bool corrupt_packet(const Datagram& datagram);
  /// Queues what `rule` delays or duplicates. Returns true if the packet is also due at once.
  bool schedule_delivery(const FaultRule& rule, const Datagram& datagram, MonotonicTime due_time);

  PacketIdentity identity_;
  PacketEncoder encoder_;
  PacketDecoder decoder_;
  std::vector<FaultRule> rules_;
  std::mt19937_64 random_;
  std::map<QueueKey, QueuedDatagram> queue_;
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

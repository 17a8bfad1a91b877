#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <utility>
#include <vector>

#include "core/congestion_window.h"
#include "core/node_context.h"
#include "stream/client/refusal_tracker.h"
#include "stream/client/replica_selector.h"
#include "stream/client/retry_timer.h"
#include "stream/event_ring.h"
#include "wire/stream_messages.h"

namespace kestrel {

/// Delivers a range of the trade stream exactly once and in order, and fetches whatever is missing
/// from the sequencer's replicas. A tool calls extend_range, then on_datagram and on_poll until
/// has_gap is false. StreamReceiver adds the live packets.
class RangeFetcher {
 public:
  /// Receives the next events, which complete the stream through `last`. Only a partition or an
  /// account filter omits sequences. The handler must not call the fetcher's non-const methods.
  using EventHandler = std::function<void(EventSpan events, Sequence last)>;

  /// Out-of-order events beyond this count are discarded, and fetched when their turn comes.
  static constexpr std::size_t kMaxBufferedEventCount = 1 << 19;

  /// The first event delivered is `after` + 1.
  RangeFetcher(const NodeContext& context, Sequence after, EventHandler handler,
               AccountFilter accounts = {});

  /// Declares that the events through `last` exist, or soon will.
  void extend_range(Sequence last);
  /// Continues after `sequence`, if that is ahead. The next on_poll delivers what is buffered.
  void skip_through(Sequence sequence);
  /// Adds a live packet.
  void add_events(SequenceRange range, EventSpan events);

  /// Returns the header of a valid kRetransmitReply. Ignores every other datagram.
  std::optional<RangeHeader> on_datagram(const Datagram& datagram, MonotonicTime now);
  void on_poll(MonotonicTime now) {
    if (has_gap()) {
      deliver_buffered_events();
      send_requests(now);
    }
  }

  [[nodiscard]] Sequence get_delivered_sequence() const { return delivered_sequence_; }
  [[nodiscard]] Sequence get_last_sequence() const { return last_sequence_; }
  [[nodiscard]] std::uint64_t get_lag() const { return last_sequence_ - delivered_sequence_; }
  [[nodiscard]] std::size_t get_buffered_count() const { return buffered_count_; }
  [[nodiscard]] bool has_gap() const { return delivered_sequence_ < last_sequence_; }
  /// Returns whether every replica was asked twice for the next event, and at least one answered
  /// that it does not have it. Requests continue regardless.
  [[nodiscard]] bool is_gap_unfillable() const;
  /// Returns whether, in addition, no replica is left that may supply it; see RefusalTracker.
  [[nodiscard]] bool is_gap_final() const {
    return is_gap_unfillable() && refused_sequence_ == delivered_sequence_ + 1 &&
           refusals_.is_final();
  }
  /// Returns the newest sequence that some replica has reported as trimmed, or 0.
  [[nodiscard]] Sequence get_trimmed_sequence() const { return trimmed_sequence_; }
  /// Returns the undelivered part of a range that some replica has reported as lost, if the next
  /// event is in it.
  [[nodiscard]] std::optional<SequenceRange> find_lost_range() const {
    return lost_range_.contains(delivered_sequence_ + 1)
               ? std::optional{SequenceRange{delivered_sequence_, lost_range_.last}}
               : std::nullopt;
  }
  [[nodiscard]] ReplicaSelector& get_selector() { return selector_; }
  [[nodiscard]] const ReplicaSelector& get_selector() const { return selector_; }

 private:
  struct Gap {
    Sequence after{};
    MonotonicTime request_time;
    MonotonicTime deadline;
    std::uint32_t attempt_count = 0;
    bool was_refused = false;
    std::uint8_t replica_index = kReplicaCount;  // Of the last attempt, if there was one.
  };
  struct ReplicaState {
    /// The maximum of request time and last sequence over its replies with events.
    std::pair<MonotonicTime, Sequence> newest_reply;
    MonotonicTime reply_time;  // When the last of those arrived.
    // A service with a backlog avoids the replica until these times.
    MonotonicTime silence_end;
    MonotonicTime lag_end;
  };
  struct Packet {
    Sequence last{};
    std::vector<StreamEvent> events;
  };

  bool close_gaps(SequenceRange range);
  Packet take_first_packet();
  void deliver_events(EventSpan events, Sequence last);
  void deliver_buffered_events();
  void update_replica_state(ReplicaState& state, const RangeHeader& header,
                            MonotonicTime now) const;
  void on_refusal(NodeId replica, const RangeHeader& header, MonotonicTime now);
  [[nodiscard]] bool has_bulk_backlog() const {
    return is_bulk_reader_ && get_lag() > request_size_;
  }
  [[nodiscard]] bool has_later_reply(const Gap& gap, Sequence last) const {
    return replicas_[gap.replica_index].newest_reply > std::pair{gap.request_time, last};
  }
  [[nodiscard]] NodeId select_destination(const Gap& gap, MonotonicTime now) const;
  [[nodiscard]] bool is_request_due(const Gap& gap, Sequence last, MonotonicTime now) const;
  void send_requests(MonotonicTime now);
  void send_request(Gap& gap, Sequence last, MonotonicTime now);
  [[nodiscard]] Sequence get_repair_limit() const;

  Transport& transport_;
  EventHandler handler_;
  AccountFilter accounts_;
  bool is_bulk_reader_;  // An account service or a tool, which follows the stream by fetching.
  bool is_gateway_;
  std::uint64_t request_size_;  // In sequences.
  Sequence delivered_sequence_;
  Sequence last_sequence_;
  Sequence trimmed_sequence_{};
  SequenceRange lost_range_;
  Sequence refused_sequence_{};
  RefusalTracker refusals_;  // Of that event.
  // Each undelivered sequence through `last_sequence_` is in a gap or in a packet.
  std::map<Sequence, Gap> gaps_;             // By last sequence.
  std::multimap<Sequence, Packet> packets_;  // By SequenceRange::after.
  std::size_t buffered_count_ = 0;           // Events, plus one for each packet.
  std::vector<StreamEvent> reply_events_;
  ReplicaSelector selector_;
  RetryTimer timer_;
  CongestionWindow window_;
  MonotonicTime reduction_time_;  // A retry from then on reduces `window_`.
  std::array<ReplicaState, kReplicaCount> replicas_;
  Metric& request_count_;
  Metric& retry_count_;
  Metric& refusal_count_;
  Metric& duplicate_count_;
  Metric& overflow_count_;
  Metric& malformed_count_;
};

/// Returns the events of as many full datagrams as `max_count` fills, or else of one.
[[nodiscard]] std::size_t compute_burst_event_count(const ClusterConfig& config,
                                                    std::size_t max_count);

/// Returns the counter that every decoder of stream datagrams shares.
[[nodiscard]] Metric& add_malformed_counter(Metrics& metrics);

/// Returns whether `node_id` is sent only its partition, live and in retransmits.
[[nodiscard]] inline bool is_partitioned(const ClusterConfig& config, NodeId node_id) {
  return config.stream.fanout == StreamFanout::kPartitioned && node_id.role == Role::kGateway;
}

/// Returns the sequence before the first event of the generation.
[[nodiscard]] inline Sequence get_base_sequence(const Genesis& genesis) {
  return Sequence{get_generation_base(genesis.generation)};
}

}  // namespace kestrel

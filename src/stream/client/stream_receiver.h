#pragma once

#include <optional>
#include <vector>

#include "core/result.h"
#include "stream/client/range_fetcher.h"

namespace kestrel {

/// The stream's end, as a replica reported it in reply to a request.
struct StreamEnd {
  MonotonicTime request_time;
  Sequence last_sequence{};
  MonotonicTime deadline;  // Events that have not arrived by then are a gap.
};

/// Follows the live trade stream, repairs its gaps, and knows whether the result is current and
/// belongs to the history that it has followed so far.
class StreamReceiver {
 public:
  /// A gateway's orders wait for the end of a poll, so it applies a large packet of reports in
  /// steps of this many events.
  static constexpr std::size_t kStepEventCount = 32;

  /// Starts at the generation's first event; RangeFetcher::skip_through starts later.
  StreamReceiver(const NodeContext& context, RangeFetcher::EventHandler handler);

  /// Handles kStream, kRetransmitReply and kStatusReply.
  void on_datagram(const Datagram& datagram, MonotonicTime now);
  void on_poll(MonotonicTime now);
  /// As on_poll, but delivers and requests no event.
  void renew_subscription(MonotonicTime now);
  [[nodiscard]] bool has_deferred_work() const { return step_index_ < step_events_.size(); }
  /// Returns when on_poll has work without another datagram. It can be in the past.
  [[nodiscard]] MonotonicTime get_next_poll_time() const;

  /// Continues after the stored state of `sequence`, once the leader has confirmed that its
  /// history includes `position`.
  void resume_after(Sequence sequence, StreamPosition position);
  /// Tells the replicas that this node needs no event through `sequence` after a restart.
  void set_released_sequence(Sequence sequence) { released_sequence_ = sequence; }

  /// Returns true once each event through `end` has arrived or is in a gap.
  [[nodiscard]] bool expect_end(const StreamEnd& end, MonotonicTime now);

  /// Delayed packets look like live ones. So this returns false during silence, afterwards until
  /// the leader has confirmed its newest sequence, and whenever no reply to a request of the last
  /// silence_timeout has shown the stream's end.
  [[nodiscard]] bool is_live(MonotonicTime now) const {
    return !is_silent(now) && !is_probing_ && is_confirmed(now);
  }
  /// True from the start, and after silence, until the stream's end is confirmed.
  [[nodiscard]] bool is_probing() const { return is_probing_; }
  [[nodiscard]] bool is_in_generation(Sequence sequence) const {
    return sequence >= generation_range_.after && sequence <= generation_range_.last;
  }
  [[nodiscard]] bool is_silent(MonotonicTime now) const { return now >= silence_deadline_; }
  [[nodiscard]] bool has_received_from_leader() const {
    return silence_deadline_ != MonotonicTime::min();
  }
  /// Returns the newest applied position that a replica has confirmed.
  [[nodiscard]] StreamPosition get_position() const { return position_; }
  /// Set while the sequencer lacks events that this node has applied. It then applies no more.
  [[nodiscard]] const std::optional<Error>& get_error() const { return error_; }
  [[nodiscard]] RangeFetcher& get_fetcher() { return fetcher_; }
  [[nodiscard]] const RangeFetcher& get_fetcher() const { return fetcher_; }

 private:
  void on_live_packet(const Datagram& datagram, MonotonicTime now);
  void on_sign_of_life(NodeId leader, MonotonicTime now);
  void on_announcement(Sequence last_sequence, MonotonicTime now);
  void on_status_reply(const Datagram& datagram, MonotonicTime now);
  void on_unconfirmed_position(const StatusReply& reply, bool is_interrupted);
  void confirm_end(MonotonicTime now);
  // These require `pending_end_`.
  [[nodiscard]] bool is_leader_behind_end() const;
  void catch_up_with_backup(MonotonicTime now);
  void add_live_events(SequenceRange range, MonotonicTime now);
  void apply_step(std::size_t max_count);
  void send_status_request(NodeId replica, MonotonicTime now);
  /// An account service needs no confirmation, because a stale snapshot is still exact.
  [[nodiscard]] bool is_confirmed(MonotonicTime time) const {
    return !is_gateway_ || time < confirmation_deadline_;
  }
  [[nodiscard]] bool should_probe(MonotonicTime now) const;
  [[nodiscard]] NodeId get_probed_replica() const;
  [[nodiscard]] MonotonicTime get_probe_deadline() const;
  std::optional<SequenceRange> decode_live_packet(Bytes payload);
  [[nodiscard]] Sequence get_received_sequence() const {
    return has_deferred_work() ? step_range_.last : fetcher_.get_last_sequence();
  }

  MonotonicTime silence_deadline_ = MonotonicTime::min();
  MonotonicTime confirmation_deadline_ = MonotonicTime::min();
  bool is_probing_ = true;
  RangeFetcher fetcher_;
  Transport& transport_;
  const StreamConfig& config_;
  bool is_gateway_;
  bool is_pushed_;    // A backup sends the events, and the leader only announces them.
  bool is_filtered_;  // Live packets can omit sequences.
  SequenceRange generation_range_;
  std::vector<StreamEvent> events_;
  std::vector<StreamEvent> step_events_;  // Of consecutive live packets.
  std::size_t step_index_ = 0;
  SequenceRange step_range_;  // Not applied yet.
  MonotonicTime step_time_;
  Sequence published_sequence_{};  // The end of the newest live packet.
  StreamPosition position_;
  std::optional<StreamEnd> pending_end_;        // From a StatusReply.
  NodeId end_source_;                           // Of that reply.
  StreamEnd leader_end_;                        // From the leader's newest StatusReply.
  std::optional<MonotonicTime> catch_up_time_;  // Of the next part.
  Sequence released_sequence_{};
  std::optional<Error> error_;
  std::optional<MonotonicTime> ahead_time_;  // Since then, the leader has been behind this node.
  MonotonicTime subscription_time_ = MonotonicTime::min();
  MonotonicTime probe_start_time_ = MonotonicTime::min();
  Sequence live_sequence_{};                          // Applied when the stream was last live.
  std::optional<MonotonicTime> leader_contact_time_;  // Unset before the first poll.
  std::optional<NodeId> relay_source_;  // The backup that it polls while the leader is unreachable.
  MonotonicTime probe_time_ = MonotonicTime::min();
  Duration probe_round_trip_{};
  NodeId push_source_;
  Sequence announced_sequence_{};
  std::int64_t announcement_count_ = 0;  // Since that of `announced_sequence_`.
  Metric& gap_count_;
  Metric& silence_count_;
  Metric& malformed_count_;
  Metric& sequence_gauge_;
  Metric& lag_gauge_;
};

}  // namespace kestrel

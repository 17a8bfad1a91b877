#pragma once

#include <optional>
#include <vector>

#include "stream/client/range_fetcher.h"

namespace kestrel {

/// Follows the live trade stream, repairs its gaps, and knows whether the result is current.
class StreamReceiver {
 public:
  /// Starts at the generation's first event; RangeFetcher::skip_through starts later.
  StreamReceiver(const NodeContext& context, RangeFetcher::EventHandler handler);

  /// Handles kStream and kRetransmitReply.
  void on_datagram(const Datagram& datagram, MonotonicTime now);
  void on_poll(MonotonicTime now);

  /// Returns false during silence. At a gateway it stays false until the leader
  /// has confirmed its newest sequence, because packets that waited in a socket during a pause look
  /// like live ones.
  [[nodiscard]] bool is_live(MonotonicTime now) const { return !is_silent(now) && !is_probing_; }
  [[nodiscard]] bool is_silent(MonotonicTime now) const { return now >= silence_deadline_; }
  [[nodiscard]] bool has_received_from_leader() const {
    return silence_deadline_ != MonotonicTime::min();
  }
  [[nodiscard]] RangeFetcher& get_fetcher() { return fetcher_; }
  [[nodiscard]] const RangeFetcher& get_fetcher() const { return fetcher_; }

 private:
  void on_live_packet(const Datagram& datagram, MonotonicTime now);
  void on_reply(const Datagram& datagram, MonotonicTime now);
  void renew_subscription(MonotonicTime now);
  std::optional<SequenceRange> decode_live_packet(Bytes payload);

  MonotonicTime silence_deadline_ = MonotonicTime::min();
  bool is_probing_ = false;
  RangeFetcher fetcher_;
  const StreamConfig& config_;
  bool is_gateway_;
  SequenceRange generation_range_;
  MonotonicTime subscription_time_;
  MonotonicTime probe_start_time_;
  MonotonicTime probe_deadline_;
  std::vector<StreamEvent> events_;
  Metric& gap_count_;
  Metric& silence_count_;
  Metric& malformed_count_;
  Metric& sequence_gauge_;
  Metric& lag_gauge_;
};

}  // namespace kestrel

#pragma once

#include <map>
#include <vector>

#include "core/node.h"
#include "wire/stream_messages.h"

namespace kestrel::simulation {

/// Derives what a gateway process knows of the stream from the datagrams that it has received. It
/// reads none of the gateway's state.
class GapMonitor {
 public:
  /// The stream as it was known when a request arrived.
  struct Arrival {
    MonotonicTime time;
    Sequence known_sequence{};
    /// Set during silence, which hides the end of the stream. Indexes `resume_sequences_`.
    std::optional<std::size_t> silence_index;
  };

  explicit GapMonitor(Duration silence_timeout) : silence_timeout_{silence_timeout} {}

  void on_datagram(const Datagram& datagram, MonotonicTime now);

  [[nodiscard]] Arrival make_arrival(MonotonicTime now) const;
  /// Returns the sequence through which the stream must be complete before the request is approved.
  [[nodiscard]] Sequence get_required_sequence(const Arrival& arrival) const;
  [[nodiscard]] Sequence get_complete_sequence() const { return complete_sequence_; }
  [[nodiscard]] bool has_gap() const { return complete_sequence_ < known_sequence_; }
  [[nodiscard]] bool is_silent(MonotonicTime now) const { return now >= silence_deadline_; }
  /// Returns whether a replica has answered a request of the last silence timeout.
  [[nodiscard]] bool is_confirmed(MonotonicTime now) const { return now < confirmation_deadline_; }

 private:
  std::optional<SequenceRange> decode_range(Bytes payload);
  void on_status_reply(const StatusReply& reply, MonotonicTime now);
  void lower_resume_sequence(Sequence sequence);
  void add_range(SequenceRange range);

  Duration silence_timeout_;
  MonotonicTime silence_deadline_;
  MonotonicTime confirmation_deadline_;
  MonotonicTime leader_reply_time_;
  Sequence known_sequence_{};               // The highest in any live packet.
  std::vector<Sequence> resume_sequences_;  // Of the packet that ended each silence.
  Sequence complete_sequence_{};
  std::multimap<Sequence, Sequence> later_ranges_;
  std::vector<StreamEvent> events_;
};

}  // namespace kestrel::simulation

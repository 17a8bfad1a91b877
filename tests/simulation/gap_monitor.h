#pragma once

#include <map>
#include <set>
#include <vector>

#include "core/node.h"
#include "wire/stream_messages.h"

namespace kestrel::simulation {

/// Decides from the datagrams that a gateway process has received whether it has a stream gap. It
/// reads none of the gateway's state.
class GapMonitor {
 public:
  explicit GapMonitor(Duration silence_timeout) : silence_timeout_{silence_timeout} {}

  /// Returns whether the datagram completes the stream as the gateway knew it at some earlier time,
  /// while it is not silent.
  bool on_datagram(const Datagram& datagram, MonotonicTime now);

  /// Silence counts as a gap.
  [[nodiscard]] bool has_gap(MonotonicTime now) const {
    return contiguous_sequence_ < live_sequence_ || now >= silence_deadline_;
  }
  [[nodiscard]] SequenceRange get_gap() const { return {contiguous_sequence_, live_sequence_}; }

 private:
  std::optional<SequenceRange> decode_range(Bytes payload);
  void add_range(SequenceRange range);

  Duration silence_timeout_;
  MonotonicTime silence_deadline_;
  Sequence live_sequence_{};                 // The highest in any live packet.
  std::set<Sequence> incomplete_sequences_;  // Ends of the stream that the gateway has learned.
  Sequence contiguous_sequence_{};
  std::multimap<Sequence, Sequence> later_ranges_;
  std::vector<StreamEvent> events_;
};

}  // namespace kestrel::simulation

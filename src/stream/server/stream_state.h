#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "core/checkpoint_writer.h"
#include "stream/event_ring.h"
#include "stream/reference_data.h"
#include "stream/server/reference_event_map.h"
#include "stream/trading_day.h"
#include "wire/stream_messages.h"

namespace kestrel {

/// The stream's part of the sequencer's replicated state: its end, its histories, and the reference
/// events since genesis without those that a later event has replaced.
class StreamState {
 public:
  explicit StreamState(const Genesis& genesis);

  void append_events(EventSpan events) {
    for (const StreamEvent& event : events) {
      if (event.type != EventType::kTradeReport && is_reference_event(event)) [[unlikely]] {
        add_reference_event(event);
      }
    }
    last_event_ = events.empty() ? last_event_ : events.back();
  }
  /// The following events belong to `history_id`.
  void start_history(HistoryId history_id);

  void save_state(CheckpointWriter& checkpoint) const;
  /// Removes the result of save_state from the start of `checkpoint`.
  void load_state(Bytes& checkpoint);
  /// `checkpoint` ends with a state of either format.
  [[nodiscard]] static Sequence read_last_sequence(Bytes checkpoint) {
    return load_value<Sequence>(checkpoint.last(sizeof(Sequence)));
  }

  [[nodiscard]] Sequence get_last_sequence() const { return last_event_.sequence; }
  [[nodiscard]] Sequence get_last_reference_sequence() const {
    return reference_events_.get_last_sequence();
  }
  [[nodiscard]] const CredentialSequences& get_credential_sequences() const {
    return credential_sequences_;
  }
  /// Only its sequence is set until the first append, and in a migrated checkpoint.
  [[nodiscard]] const StreamEvent& get_last_event() const { return last_event_; }
  [[nodiscard]] const TradingDay& get_trading_day() const { return trading_day_; }
  /// Returns the first `max_count` reference events above `after`, in ascending order.
  [[nodiscard]] std::vector<StreamEvent> read_reference_events(Sequence after,
                                                               std::size_t max_count) const {
    return reference_events_.read_events(after, max_count);
  }
  /// `sequence` is at most the last.
  [[nodiscard]] StreamPosition get_position(Sequence sequence) const;
  [[nodiscard]] PositionCheck check_position(StreamPosition position) const;

 private:
  void add_reference_event(const StreamEvent& event);
  void load_reference_events(Bytes& checkpoint);

  const Genesis* genesis_;
  StreamEvent last_event_;
  std::vector<StreamPosition> history_starts_;  // Each history's first event, ascending.
  ReferenceEventMap reference_events_;
  std::map<ReferenceKey, Sequence> reference_sequences_;
  CredentialSequences credential_sequences_;
  TradingDay trading_day_;
};

}  // namespace kestrel

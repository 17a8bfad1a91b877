#include "stream/server/stream_state.h"

#include <algorithm>
#include <utility>

#include "core/serialization.h"

namespace kestrel {
namespace {

/// A day's open survives its close, because a subscriber needs its sequence.
ReferenceKey get_retention_key(const StreamEvent& event) {
  if (event.type == EventType::kMarketChanged) {
    return {event.type, {}, event.get_body<MarketState>().phase == MarketPhase::kOpen};
  }
  return get_reference_key(event);
}

}  // namespace

StreamState::StreamState(const Genesis& genesis)
    : genesis_{&genesis},
      last_event_{.sequence = get_generation_range(genesis.generation).after},
      trading_day_{genesis} {}

void StreamState::start_history(HistoryId history_id) {
  const Sequence first = get_last_sequence() + 1;
  if (!history_starts_.empty() && history_starts_.back().sequence == first) {
    history_starts_.pop_back();
  }
  history_starts_.push_back({history_id, first});
}

void StreamState::save_state(CheckpointWriter& checkpoint) const {
  reference_events_.save_state(checkpoint);
  save_fields(checkpoint, history_starts_, last_event_, get_last_sequence());
}

void StreamState::load_state(Bytes& checkpoint) {
  load_reference_events(checkpoint);
  load_fields(checkpoint, history_starts_, last_event_, last_event_.sequence);
}

StreamPosition StreamState::get_position(Sequence sequence) const {
  const auto next =
      std::ranges::upper_bound(history_starts_, sequence, {}, &StreamPosition::sequence);
  return {next == history_starts_.begin() ? HistoryId{} : std::prev(next)->history_id, sequence};
}

/// The ids of earlier generations are not kept, but their valid events are in every history of this
/// one.
PositionCheck StreamState::check_position(StreamPosition position) const {
  if (position.sequence > get_last_sequence()) {
    return PositionCheck::kAhead;
  }
  const std::uint8_t generation = get_generation(position.sequence);
  const bool is_contained =
      generation == genesis_->generation
          ? position == get_position(position.sequence)
          : position.sequence == Sequence{} ||
                std::ranges::any_of(genesis_->previous_last_sequences, [&](Sequence last) {
                  return get_generation(last) == generation && position.sequence <= last;
                });
  return is_contained ? PositionCheck::kContained : PositionCheck::kForeign;
}

void StreamState::add_reference_event(const StreamEvent& event) {
  reference_events_.remove_event(
      std::exchange(reference_sequences_[get_retention_key(event)], event.sequence));
  reference_events_.add_event(event);
  if (event.type == EventType::kCredentialChanged) {
    credential_sequences_.add_event(event);
  }
  trading_day_.apply_event(event);
}

void StreamState::load_reference_events(Bytes& checkpoint) {
  KESTREL_ASSERT(!reference_events_.has_incomplete_snapshot(), "a snapshot is incomplete");
  std::vector<StreamEvent> events;
  load_field(checkpoint, events);
  *this = StreamState{*genesis_};
  for (const StreamEvent& event : events) {
    add_reference_event(event);
  }
}

}  // namespace kestrel

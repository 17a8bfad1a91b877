#pragma once

#include <map>
#include <vector>

#include "core/checkpoint_writer.h"
#include "wire/stream_messages.h"

namespace kestrel {

/// Stream events by sequence. There can be millions, so a checkpoint copies them in parts.
class ReferenceEventMap final : private SnapshotSource {
 public:
  /// The sequence of `event` exceeds that of each earlier one.
  void add_event(const StreamEvent& event) {
    events_.emplace_hint(events_.end(), event.sequence, event);
  }
  /// Does nothing if there is no such event.
  void remove_event(Sequence sequence);

  /// Returns 0 if there is no event.
  [[nodiscard]] Sequence get_last_sequence() const {
    return events_.empty() ? Sequence{} : events_.rbegin()->first;
  }
  /// Returns the first `max_count` events above `after`, in ascending order.
  [[nodiscard]] std::vector<StreamEvent> read_events(Sequence after, std::size_t max_count) const;
  [[nodiscard]] bool has_incomplete_snapshot() const { return snapshot_.remaining_count > 0; }

  /// Starts a snapshot, in the format of an ascending std::vector.
  void save_state(CheckpointWriter& checkpoint) const;

 private:
  using EventMap = std::map<Sequence, StreamEvent>;

  struct Snapshot {
    CheckpointWriter* writer = nullptr;
    std::size_t offset = 0;  // Of the next event in the checkpoint.
    std::size_t remaining_count = 0;
    SequenceRange range;      // Of the events that are not copied yet.
    EventMap removed_events;  // Those of them that `events_` no longer has.
  };

  bool copy_snapshot_part(std::size_t max_size) const override;

  EventMap events_;
  mutable Snapshot snapshot_;
};

}  // namespace kestrel

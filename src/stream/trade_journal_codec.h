#pragma once

#include <cstdint>
#include <vector>

#include "core/result.h"
#include "storage/journal_record.h"
#include "stream/event_ring.h"

namespace kestrel {

/// Frame-of-reference encoding of trade journal records; see docs/storage.md. All events of a
/// record have the same encoded size, so any one can be decoded without the others.
class TradeJournalCodec {
 public:
  /// Returns the payload for `events`, valid until the next call and as long as `events`.
  [[nodiscard]] Bytes encode_events(EventSpan events);
  /// Returns at most `max_count` events of `record` from `first`, which it spans. They are valid
  /// until the next call.
  [[nodiscard]] Result<EventSpan> decode_events(const JournalRecord& record, Sequence first,
                                                std::size_t max_count = SIZE_MAX);

 private:
  ByteBuffer payload_;
  ByteBuffer padded_rows_;
  std::vector<StreamEvent> events_;
};

}  // namespace kestrel

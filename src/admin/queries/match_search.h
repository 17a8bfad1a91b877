#pragma once

#include <functional>
#include <optional>

#include "admin/api/api_result.h"
#include "stream/event_ring.h"
#include "stream/positions.h"

namespace kestrel::admin {

/// As ClusterReader::visit_range.
using RangeVisitor =
    std::function<ApiResult<>(SequenceRange range, const std::function<void(EventSpan)>& visit)>;

struct FoundMatch {
  BreakOrder terms;     // Without `day_number`.
  Sequence sequence{};  // Of its first report.
};

/// Returns a match in `range`, which is of one generation.
///
/// An engine's match numbers rise along the stream, so this is a binary search. It is linear only
/// in the distances between that engine's trades.
[[nodiscard]] ApiResult<std::optional<FoundMatch>> find_match(MatchNumber match_number,
                                                              SequenceRange range,
                                                              const RangeVisitor& visit_range);

/// Returns the newest match of `instrument_id` in `range`, which is of one generation and splits no
/// match. It reads the range backward, as far as that match.
[[nodiscard]] ApiResult<std::optional<FoundMatch>> find_last_match(InstrumentId instrument_id,
                                                                   SequenceRange range,
                                                                   const RangeVisitor& visit_range);

}  // namespace kestrel::admin

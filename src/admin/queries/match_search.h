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

/// Returns the terms of a match in `range`, which is of one generation, without `day_number`.
///
/// An engine's match numbers rise along the stream, so this is a binary search. It is linear only
/// in the distances between that engine's trades.
[[nodiscard]] ApiResult<std::optional<BreakOrder>> find_match(MatchNumber match_number,
                                                              SequenceRange range,
                                                              const RangeVisitor& visit_range);

}  // namespace kestrel::admin

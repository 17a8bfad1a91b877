#pragma once

#include <functional>
#include <optional>

#include "admin/api/call.h"
#include "admin/event_json.h"

namespace kestrel::admin {

/// Visits the account's valid events in `range`, in order. Requires Call::begin_read.
[[nodiscard]] ApiResult<> visit_account_events(
    Call& call, AccountId account_id, SequenceRange range,
    const std::function<void(const StreamEvent&)>& visit_event);

/// `filled` is the account's at `sequence`. It saturates at kMaxFilled, and this then returns what
/// it lacks, from the trade journal, or std::nullopt if that no longer has the day. Requires
/// Call::begin_read.
[[nodiscard]] std::optional<MoneySum> fetch_excess_filled(Call& call, AccountId account_id,
                                                          Money filled, Sequence sequence);

[[nodiscard]] inline std::optional<MoneySum> add_excess(Money amount,
                                                        std::optional<MoneySum> excess) {
  return excess ? std::optional{amount.units + *excess} : std::nullopt;
}

}  // namespace kestrel::admin

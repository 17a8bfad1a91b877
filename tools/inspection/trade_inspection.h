#pragma once

#include "inspection/journal_inspection.h"

namespace kestrel {

/// Returns an entry of summarize_journals for each generation's trade journal, oldest first.
[[nodiscard]] Result<Json> summarize_trade_journals(DiskReader& disk, bool should_verify);

}  // namespace kestrel

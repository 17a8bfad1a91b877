#pragma once

#include <filesystem>

#include "core/result.h"
#include "history/check_result.h"
#include "history/checker_config.h"

namespace kestrel::history {

/// Runs the checker over a recorded history. The result equals that of the run that recorded it.
/// Fails if a file is missing, truncated, damaged or of another version.
[[nodiscard]] Result<CheckResult> verify_history(
    const std::filesystem::path& directory,
    std::size_t retained_trade_count = kDefaultRetainedTradeCount);

}  // namespace kestrel::history

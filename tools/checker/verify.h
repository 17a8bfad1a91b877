#pragma once

#include <filesystem>

#include "checker/check_result.h"
#include "checker/checker_config.h"
#include "core/result.h"

namespace kestrel::history {

/// Runs the checker over a recorded history. The result equals that of the run that recorded it.
/// Fails if a file is missing, truncated, damaged or of another version.
[[nodiscard]] Result<CheckResult> verify_history(
    const std::filesystem::path& directory,
    std::size_t retained_trade_count = kDefaultRetainedTradeCount);

}  // namespace kestrel::history

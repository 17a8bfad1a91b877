#pragma once

#include <iosfwd>

#include "bench/load_statistics.h"
#include "checker/check_result.h"
#include "core/result.h"

namespace kestrel::bench {

struct LoadResult {
  LoadStatistics statistics;
  history::CheckResult check;
  std::size_t unrecovered_account_count = 0;  // Accounts that reported no final balance.
};

// These pass a result from a load process to its parent, which runs the same executable.
void write_load_result(std::ostream& output, const LoadResult& result);
[[nodiscard]] Result<LoadResult> read_load_result(std::istream& input);

}  // namespace kestrel::bench

#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <vector>

#include "bench/request_source.h"
#include "core/reference_data.h"
#include "core/result.h"

namespace kestrel::bench {

struct Trace {
  std::vector<std::unique_ptr<RequestSource>> sources;  // One for each load thread.
  RunTime end_time{};                                   // Just after the last request.
  std::uint64_t request_count = 0;
};

/// Validates orders.csv and converts it to one unlinked temporary file for each load thread, so
/// that replay needs constant memory and parses no text. The first row has RunTime 0.
/// `thread_account_ids` is indexed by thread and AccountSlot; rows of other `accounts` are skipped.
[[nodiscard]] Result<Trace> load_trace(const std::filesystem::path& path,
                                       std::span<const GenesisAccount> accounts,
                                       std::span<const std::vector<AccountId>> thread_account_ids);

}  // namespace kestrel::bench

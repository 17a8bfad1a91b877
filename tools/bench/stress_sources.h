#pragma once

#include <memory>
#include <span>
#include <vector>

#include "bench/request_source.h"
#include "bench/workload_shape.h"

namespace kestrel::bench {

/// An account that causes a workload's particular load. All other accounts are bystanders.
struct StressAccount {
  AccountSlot slot = 0;
  std::size_t index = 0;  // Among the accounts of its kind, on all threads.
  Money balance;
  double traffic_share = 0;
};

// What the first accounts of kLargeBooks do once their books are full.
inline constexpr std::size_t kMassCancelingAccountIndex = 0;
inline constexpr std::size_t kMovingAccountIndex = 1;
inline constexpr std::size_t kKilledAccountIndex = 2;  // The caller kills it.

/// Returns the time at which the large book of account `index` is canceled, moved or killed.
[[nodiscard]] RunTime get_large_book_event_time(const WorkloadConfig& config, std::size_t index);

/// Returns the requests of `accounts`, which are not empty and belong to one load thread.
[[nodiscard]] std::unique_ptr<RequestSource> make_stress_source(
    StressKind kind, const WorkloadConfig& config, std::span<const Instrument> instruments,
    std::vector<StressAccount> accounts);

/// Returns the requests of all `sources` in time order. They use disjoint accounts.
[[nodiscard]] std::unique_ptr<RequestSource> merge_sources(
    std::vector<std::unique_ptr<RequestSource>> sources);

}  // namespace kestrel::bench

#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "bench/arrival_schedule.h"
#include "core/reference_data.h"
#include "core/result.h"

namespace kestrel::bench {

enum class StressKind : std::uint8_t { kNone, kQuotes, kLargeBooks, kSweeps, kFlood };

/// Accounts that behave differently from the rest. See stress_sources.cpp.
struct StressShape {
  StressKind kind{};
  std::size_t account_count = 0;  // At most half of the logins have one.
  double traffic_share = 0;       // Of all of them, while they send.
};

/// Requests that are neither IOC orders nor replaces are day orders and cancels, in the proportion
/// that keeps the depth of the books constant.
struct WorkloadShape {
  std::string_view name;
  double ioc_share = 0.17;
  double replace_share = 0.08;
  double top_account_share = 0;      // 0 keeps the Zipf share.
  double top_instrument_share = 0;   // 0 keeps the Zipf share.
  std::size_t orders_per_book = 80;  // Upper bound of the mean over all instruments.
  StressShape stress;
  ExposureMode exposure_mode = ExposureMode::kGross;  // Of every account.
};

[[nodiscard]] Result<WorkloadShape> find_workload_shape(std::string_view name);

struct WorkloadConfig {
  WorkloadShape shape;
  RateProfile rates;
  RunTime end_time{};
  std::uint64_t seed = 0;
};

/// Orders have a quantity from 1 to this value.
inline constexpr Quantity kMaxWorkloadQuantity = 2;

/// Returns the multiple of the tick size in the middle of the price band.
[[nodiscard]] Price get_middle_price(const Instrument& instrument);

/// Returns whether `sweeps` keeps the engine of `instrument` for its sweeps: one engine in three.
[[nodiscard]] bool is_swept(const Instrument& instrument);

[[nodiscard]] std::vector<Instrument> generate_instruments(std::size_t count, std::uint64_t seed);

/// Accounts with about 2% of the traffic get a balance that they exhaust at a random time of the
/// run. The others cannot reach theirs.
[[nodiscard]] std::vector<GenesisAccount> generate_accounts(
    const WorkloadConfig& config, std::size_t count, std::span<const Instrument> instruments);

/// Returns each instrument's share of the orders.
[[nodiscard]] std::vector<double> draw_instrument_shares(const WorkloadConfig& config,
                                                         std::size_t count);

/// Returns each account's share of the orders. If accounts with more than 3% of the traffic would
/// exhaust their `balances`, the shares of the excess ones are lowered to what they can afford.
[[nodiscard]] std::vector<double> draw_account_shares(const WorkloadConfig& config,
                                                      std::span<const Money> balances,
                                                      std::span<const Instrument> instruments);

}  // namespace kestrel::bench

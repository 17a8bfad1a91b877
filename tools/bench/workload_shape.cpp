#include "bench/workload_shape.h"

#include <algorithm>
#include <cmath>

#include "config/reference_csv.h"

namespace kestrel::bench {
namespace {

constexpr std::array<WorkloadShape, 10> kShapes{{
    {.name = "standard"},
    {.name = "hot-account", .top_account_share = 1.0 / 3},
    {.name = "hot-instrument", .top_instrument_share = 1.0 / 3},
    {.name = "cancel-heavy", .ioc_share = 0.0125, .replace_share = 0},
    {.name = "deep-book", .orders_per_book = 2'500},
    {.name = "net", .exposure_mode = ExposureMode::kNet},
    {.name = "at-limit", .stress = {StressKind::kQuotes, 50, 1.0 / 3}},
    {.name = "large-books", .stress = {StressKind::kLargeBooks, 10, 1.0 / 3}},
    {.name = "huge-books", .stress = {StressKind::kLargeBooks, 3, 0.5}},
    {.name = "sweeps", .stress = {StressKind::kSweeps, 16, 0.36}},  // One report for each order.
}};

constexpr double kLimitedTrafficShare = 0.02;
constexpr double kMaxLimitedTrafficShare = 0.03;
constexpr double kTypicalNotional = 400.0 * kUnitsPerCurrency;  // Of a generated order.
constexpr Money kQuotingBalance{10'000'000 * kUnitsPerCurrency};
constexpr Money kUnreachableBalance{kMaxBalance.units / 10};

// Indexes of independent random sequences. Lower ones belong to load threads and burst periods.
constexpr std::uint64_t kPriceStream = UINT64_MAX;
constexpr std::uint64_t kInstrumentStream = UINT64_MAX - 1;
constexpr std::uint64_t kAccountStream = UINT64_MAX - 2;
constexpr std::uint64_t kBalanceStream = UINT64_MAX - 3;

std::vector<double> draw_unlimited_shares(const WorkloadConfig& config, std::size_t count) {
  return draw_zipf_shares(count, config.shape.top_account_share,
                          Random{config.seed, kAccountStream});
}

/// Returns the Money units that all accounts together fill during the run.
double estimate_filled_units(const WorkloadConfig& config,
                             std::span<const Instrument> instruments) {
  const std::vector<double> shares = draw_instrument_shares(config, instruments.size());
  double mean_price = 0;
  for (std::size_t index = 0; index < instruments.size(); ++index) {
    mean_price += shares[index] * to_underlying(get_middle_price(instruments[index]));
  }
  const double ioc_count =
      config.rates.estimate_request_count(config.end_time) * config.shape.ioc_share;
  const double mean_quantity = (1 + kMaxWorkloadQuantity) / 2.0;
  return 2 * ioc_count * mean_quantity * mean_price;  // A match fills two accounts.
}

}  // namespace

Result<WorkloadShape> find_workload_shape(std::string_view name) {
  std::string names;
  for (const WorkloadShape& shape : kShapes) {
    if (shape.name == name) {
      return shape;
    }
    names += fmt::format(" {}", shape.name);
  }
  return make_error("unknown workload \"{}\"; expected one of:{}", name, names);
}

Price get_middle_price(const Instrument& instrument) {
  const std::uint32_t price =
      (to_underlying(instrument.lower_band) + to_underlying(instrument.upper_band)) / 2;
  return Price{price - price % to_underlying(instrument.tick_size)};
}

bool is_swept(const Instrument& instrument) { return to_underlying(instrument.engine_id) % 3 == 0; }

std::vector<Instrument> generate_instruments(std::size_t count, std::uint64_t seed) {
  constexpr std::uint32_t kCent = kUnitsPerCurrency / 100;
  Random random{seed, kPriceStream};
  std::vector<Instrument> instruments;
  for (std::size_t index = 0; index < count; ++index) {
    const Symbol symbol = pad_text<Symbol>(fmt::format("SYM{:03}", index)).value();
    const Price reference_price{kCent * (1'000 + random.draw_index(49'000))};
    instruments.push_back(make_banded_instrument(symbol, Price{kCent}, reference_price));
    instruments.back().id = static_cast<InstrumentId>(index);
  }
  return instruments;
}

std::vector<GenesisAccount> generate_accounts(const WorkloadConfig& config, std::size_t count,
                                              std::span<const Instrument> instruments) {
  const std::vector<double> shares = draw_unlimited_shares(config, count);
  const double filled_units = estimate_filled_units(config, instruments);
  Random random{config.seed, kBalanceStream};
  std::vector<GenesisAccount> accounts;
  double limited_share = 0;
  for (std::uint32_t index = 0; index < count; ++index) {
    Money balance = kUnreachableBalance;
    const double share = shares[index];
    if (index < config.shape.stress.account_count) {
      balance = config.shape.stress.kind == StressKind::kQuotes ? kQuotingBalance : balance;
    } else if (share < kLimitedTrafficShare / 3 && limited_share + share <= kLimitedTrafficShare) {
      limited_share += share;
      balance.units = static_cast<std::int64_t>(share * filled_units * random.draw_fraction());
      if (config.shape.exposure_mode == ExposureMode::kNet) {
        // A position is a random walk, so it grows with the square root of the fills.
        balance.units = static_cast<std::int64_t>(std::sqrt(kTypicalNotional * balance.units));
      }
    }
    accounts.push_back({.id = AccountId{index + 1},
                        .balance = balance,
                        .limits = {.exposure_mode = config.shape.exposure_mode}});
  }
  return accounts;
}

std::vector<double> draw_instrument_shares(const WorkloadConfig& config, std::size_t count) {
  return draw_zipf_shares(count, config.shape.top_instrument_share,
                          Random{config.seed, kInstrumentStream});
}

std::vector<double> draw_account_shares(const WorkloadConfig& config,
                                        std::span<const Money> balances,
                                        std::span<const Instrument> instruments) {
  constexpr double kMinShare = 1e-12;
  std::vector<double> shares = draw_unlimited_shares(config, balances.size());
  const double filled_units = estimate_filled_units(config, instruments);
  double limited_share = 0;
  for (std::size_t index = 0; index < shares.size(); ++index) {
    const double affordable_share = static_cast<double>(balances[index].units) / filled_units;
    if (shares[index] <= affordable_share) {
      continue;
    }
    if (limited_share + shares[index] <= kMaxLimitedTrafficShare) {
      limited_share += shares[index];
    } else {
      shares[index] = std::max(affordable_share / 2, kMinShare);  // Normalization raises it again.
    }
  }
  normalize_weights(shares);
  return shares;
}

}  // namespace kestrel::bench

#pragma once

#include <filesystem>
#include <vector>

#include "config/csv_reader.h"
#include "core/instrument_listing.h"
#include "core/result.h"

namespace kestrel {

inline constexpr std::size_t kMaxGenesisAccountCount = 999'999;

/// Indexed by SelfTradePrevention.
inline constexpr std::array<std::string_view, 3> kSelfTradeModes{"off", "cancel_newest",
                                                                 "cancel_oldest"};

inline constexpr std::array<std::string_view, 2> kExposureModeNames{"gross", "net"};

/// Reads accounts.csv, in file order. docs/configuration.md lists the columns.
/// A file without a row is an error, as for instruments.
[[nodiscard]] Result<std::vector<GenesisAccount>> load_accounts(const CsvSource& source);

/// A row of `account import`. An empty cell leaves its value unset.
struct AccountRow {
  struct Binding {
    Username username{};
    std::optional<std::uint8_t> user_ref_index;  // Orders the login's new accounts.
    std::optional<bool> cancel_on_disconnect;
  };

  std::uint64_t row_number = 0;
  AccountId id{};
  std::optional<Money> balance;
  AccountLimits limits;
  std::uint8_t limit_mask =
      0;  // The limits with a value, in the order of AccountLimits from bit 0.
  std::optional<ExposureMode> mode;
  std::optional<FirmName> firm;
  std::optional<Money> firm_limit;
  std::vector<Binding> logins;
  std::optional<EngineMask> engines;
  // An import cannot set these controls.
  const char* kill_column = nullptr;  // The name of one that is true.
  std::string restricted_symbols;
  bool is_firm_blocked = false;
};

/// Returns the valid rows. `source` has an `on_invalid_row`.
[[nodiscard]] Result<std::vector<AccountRow>> load_account_rows(const CsvSource& source,
                                                                bool requires_balance);

/// Reads instruments.csv. Ids follow file order; rows without an engine are assigned round-robin.
/// A row can name an engine below `engine_limit`, which defaults to `engine_count`. The error
/// has a line for each invalid row.
[[nodiscard]] Result<std::vector<InstrumentListing>> load_instruments(
    const CsvSource& source, std::size_t engine_count, const CsvRowHandler& on_valid_row = {},
    std::optional<std::size_t> engine_limit = {});

[[nodiscard]] Result<Symbol> parse_symbol(std::string_view text);

/// Returns an instrument with id 0 on engine 0 and bands 10% each way from `reference_price`.
[[nodiscard]] Instrument make_banded_instrument(Symbol symbol, Price tick_size,
                                                Price reference_price);

}  // namespace kestrel

#pragma once

#include <filesystem>
#include <vector>

#include "config/csv_reader.h"
#include "core/reference_data.h"
#include "core/result.h"

namespace kestrel {

inline constexpr std::size_t kMaxGenesisAccountCount = 999'999;

/// Indexed by SelfTradePrevention.
inline constexpr std::array<std::string_view, 3> kSelfTradeModes{"off", "cancel_newest",
                                                                 "cancel_oldest"};

/// Reads accounts.csv, in file order. docs/configuration.md lists the columns. `on_valid_row`, if
/// set, is called once for each account. A file without a row is an error, as for instruments.
[[nodiscard]] Result<std::vector<GenesisAccount>> load_accounts(
    const CsvSource& source, const CsvRowHandler& on_valid_row = {});

/// Reads instruments.csv. Ids follow file order; rows without an engine are assigned round-robin.
/// A row can name an engine below `engine_limit`, which defaults to `engine_count`.
[[nodiscard]] Result<std::vector<Instrument>> load_instruments(
    const CsvSource& source, std::size_t engine_count, const CsvRowHandler& on_valid_row = {},
    std::optional<std::size_t> engine_limit = {});

[[nodiscard]] Result<Symbol> parse_symbol(std::string_view text);

/// Returns an instrument with id 0 on engine 0 and bands 10% each way from `reference_price`.
[[nodiscard]] Instrument make_banded_instrument(Symbol symbol, Price tick_size,
                                                Price reference_price);

}  // namespace kestrel

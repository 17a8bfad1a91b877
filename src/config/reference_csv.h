#pragma once

#include <filesystem>
#include <vector>

#include "core/reference_data.h"
#include "core/result.h"

namespace kestrel {

inline constexpr std::size_t kMaxGenesisAccountCount = 999'999;

/// Reads accounts.csv, in file order. docs/configuration.md lists the columns.
[[nodiscard]] Result<std::vector<GenesisAccount>> load_accounts(const std::filesystem::path& path);

/// Reads instruments.csv. Ids follow file order; rows without an engine are assigned round-robin.
[[nodiscard]] Result<std::vector<Instrument>> load_instruments(const std::filesystem::path& path,
                                                               std::size_t engine_count);

/// Returns an instrument with id 0 on engine 0 and bands 10% each way from `reference_price`.
[[nodiscard]] Instrument make_banded_instrument(Symbol symbol, Price tick_size,
                                                Price reference_price);

}  // namespace kestrel

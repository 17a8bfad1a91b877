#include "config/reference_csv.h"

#include <fmt/format.h>

#include <boost/container_hash/hash.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <charconv>
#include <sstream>

#include "config/csv_reader.h"
#include "config/engine_set.h"
#include "config/names.h"
#include "core/decimal.h"

namespace kestrel {
namespace {

enum AccountColumn : std::uint8_t {
  kAccountId,
  kBalance,
  kMaxOrderNotional,
  kMaxOrderQuantity,
  kMaxOpenOrders,
  kMaxMessagesPerSecond,
  kSelfTradePrevention,
  kKilled,
  kKillPending,
  kRestrictedSymbols,
  kMode,  // This and the rest are kImportColumns.
  kFirm,
  kFirmLimit,
  kLogins,
  kCancelOnDisconnect,
  kEngines,
  kFirmState,
};
constexpr std::array<CsvColumn, 10> kAccountColumns{{
    {"account_id"},
    {"balance", true, SplitCheck::kMoney},
    {"max_order_notional", false, SplitCheck::kMoney},
    {"max_order_quantity", false, SplitCheck::kAnywhere},
    {"max_open_orders", false, SplitCheck::kAnywhere},
    {"max_messages_per_second", false, SplitCheck::kAnywhere},
    {"self_trade_prevention", false},
    {.name = "killed", .is_required = false, .may_be_misnamed = false},
    {.name = "kill_pending", .is_required = false, .may_be_misnamed = false},
    {.name = "restricted_symbols", .is_required = false, .may_be_misnamed = false},
}};

constexpr std::array<CsvColumn, 7> kImportColumns{{
    {.name = "mode", .is_required = false, .may_be_misnamed = false},
    {.name = "firm", .is_required = false, .may_be_misnamed = false, .accepts_any_word = true},
    {"firm_limit", false, SplitCheck::kMoney, /*may_be_misnamed=*/false},
    {.name = "logins",
     .is_required = false,
     .may_be_misnamed = false,
     .alias = "login",
     .accepts_any_word = true},
    {.name = "cancel_on_disconnect", .is_required = false, .may_be_misnamed = false},
    {.name = "engines", .is_required = false, .may_be_misnamed = false},
    {.name = "firm_state", .is_required = false, .may_be_misnamed = false},
}};

std::vector<CsvColumn> list_account_columns() {
  std::vector columns(kAccountColumns.begin(), kAccountColumns.end());
  columns.insert(columns.end(), kImportColumns.begin(), kImportColumns.end());
  return columns;
}

enum InstrumentColumn : std::uint8_t {
  kSymbol,
  kTickSize,
  kReferencePrice,
  kLowerBand,
  kUpperBand,
  kEngine,
  kHalted,
};
constexpr std::array<CsvColumn, 7> kInstrumentColumns{{
    {"symbol"},
    {"tick_size"},
    // With both bands after it, as in 150,135,165, the price is a cell of its own.
    {"reference_price", true, SplitCheck::kAtRowEnd},
    {"lower_band", false},
    {"upper_band", false},
    {"engine", false},
    {.name = "halted", .is_required = false, .may_be_misnamed = false},
}};

template <typename Key>
using RowNumbers = boost::unordered_flat_map<Key, std::uint64_t>;

template <typename Key>
Result<> check_unique(const CsvRow& row, std::size_t column, Key key, RowNumbers<Key>& rows) {
  const auto [entry, is_new] = rows.emplace(key, row.get_row_number());
  if (!is_new) {
    return row.make_cell_error(
        column, fmt::format("\"{}\" is also in row {}", row.get_text(column), entry->second));
  }
  return {};
}

Result<> read_amount(const CsvRow& row, std::size_t column, Money& amount) {
  const auto parsed_amount = row.parse_money(column);
  KESTREL_RETURN_IF_ERROR(parsed_amount);
  if (*parsed_amount < Money{}) {
    return row.make_cell_error(column, fmt::format("\"{}\" is negative", row.get_text(column)));
  }
  amount = *parsed_amount;
  return {};
}

Result<> read_price(const CsvRow& row, std::size_t column, Price& price) {
  const auto parsed_price = row.parse_price(column);
  KESTREL_RETURN_IF_ERROR(parsed_price);
  if (*parsed_price == Price{}) {
    return row.make_cell_error(column, "the value must be above 0");
  }
  price = *parsed_price;
  return {};
}

/// Leaves `value` unchanged if the cell is empty.
template <typename Integer>
Result<> read_optional_integer(const CsvRow& row, std::size_t column, std::uint64_t max_value,
                               Integer& value) {
  if (row.is_empty(column)) {
    return {};
  }
  return row.parse_integer(column, max_value).map([&](std::uint64_t number) {
    value = static_cast<Integer>(number);
  });
}

Result<> read_limits(const CsvRow& row, AccountLimits& limits) {
  if (!row.is_empty(kMaxOrderNotional)) {
    KESTREL_RETURN_IF_ERROR(read_amount(row, kMaxOrderNotional, limits.max_order_notional));
  }
  KESTREL_RETURN_IF_ERROR(
      read_optional_integer(row, kMaxOrderQuantity, UINT32_MAX, limits.max_order_quantity));
  KESTREL_RETURN_IF_ERROR(
      read_optional_integer(row, kMaxOpenOrders, UINT32_MAX, limits.max_open_orders));
  KESTREL_RETURN_IF_ERROR(read_optional_integer(row, kMaxMessagesPerSecond, UINT32_MAX,
                                                limits.max_messages_per_second));
  if (row.is_empty(kSelfTradePrevention)) {
    return {};
  }
  return row.parse_choice(kSelfTradePrevention, kSelfTradeModes).map([&](std::size_t index) {
    limits.self_trade_prevention = static_cast<SelfTradePrevention>(index);
  });
}

/// A genesis cannot take these controls of `account show`, and must not drop them.
Result<> check_no_controls(const CsvRow& row) {
  const auto make_control_error = [&](std::size_t column, const char* command) {
    return row.make_cell_error(
        column, fmt::format("a file cannot set this control; clear the cell, and run `kestrel "
                            "account {}` before the account gets a login",
                            command));
  };
  for (const std::size_t column : {kKilled, kKillPending}) {
    const auto is_killed = row.parse_flag(column);
    KESTREL_RETURN_IF_ERROR(is_killed);
    if (*is_killed) {
      return make_control_error(column, "kill");
    }
  }
  if (!row.is_empty(kRestrictedSymbols) && row.get_text(kRestrictedSymbols) != "[]") {
    return make_control_error(kRestrictedSymbols, "restrict");
  }
  return {};
}

/// A genesis cannot take the settings of kImportColumns, and must not drop them.
Result<> check_no_import_cells(const CsvRow& row) {
  for (std::size_t column = kMode; column < kMode + kImportColumns.size(); ++column) {
    if (!row.is_empty(column)) {
      return row.make_cell_error(
          column,
          "only `kestrel account import` sets this; run it after `cluster "
          "init --account-count 0`, or start the header with # to ignore it");
    }
  }
  return {};
}

/// Leaves `value` unset if the cell is empty.
template <typename Value>
Result<> read_optional_cell(const CsvRow& row, std::size_t column, std::optional<Value>& value,
                            auto parse_cell) {
  return row.is_empty(column) ? Result<>{} : parse_cell(column).map([&](auto parsed_value) {
    value = static_cast<Value>(parsed_value);
  });
}

/// The cell has entries such as NORTH or BROKER:3, separated by spaces.
Result<> read_logins(const CsvRow& row, std::vector<AccountRow::Binding>& logins) {
  std::istringstream stream{std::string{row.get_text(kLogins)}};
  for (std::string entry; stream >> entry;) {
    const std::size_t separator = entry.find(':');
    const auto username = parse_username(entry.substr(0, separator));
    if (!username) {
      return row.make_cell_error(kLogins, username.error().message + "; separate logins by spaces");
    }
    AccountRow::Binding& binding = logins.emplace_back(*username);
    if (separator != std::string::npos) {
      const char* const end = entry.data() + entry.size();
      const auto result =
          std::from_chars(entry.data() + separator + 1, end, binding.user_ref_index.emplace());
      if (result.ec != std::errc{} || result.ptr != end) {
        return row.make_cell_error(
            kLogins, fmt::format("\"{}\" has no index from 0 to 255 after its colon", entry));
      }
    }
  }
  return {};
}

/// The cell has one flag for all `logins`, or one for each.
Result<> read_disconnect_flags(const CsvRow& row, std::span<AccountRow::Binding> logins) {
  const auto flags = row.parse_flags(kCancelOnDisconnect);
  KESTREL_RETURN_IF_ERROR(flags);
  if (flags->size() > 1 && flags->size() != logins.size()) {
    return row.make_cell_error(kCancelOnDisconnect,
                               fmt::format("{} flags for {} logins", flags->size(), logins.size()));
  }
  if (logins.empty() && *flags == std::vector{true}) {
    return row.make_cell_error(kCancelOnDisconnect, "the row has no login");
  }
  for (std::size_t index = 0; index < logins.size() && !flags->empty(); ++index) {
    logins[index].cancel_on_disconnect = (*flags)[std::min(index, flags->size() - 1)];
  }
  return {};
}

Result<> read_import_cells(const CsvRow& row, AccountRow& account) {
  const auto parse_amount = [&](std::size_t column) {
    Money amount;
    return read_amount(row, column, amount).map([&] { return amount; });
  };
  const auto parse_mode = [&](std::size_t column) {
    return row.parse_choice(column, kExposureModeNames);
  };
  const auto parse_firm = [&](std::size_t column) {
    const std::string_view text = row.get_text(column);  // An export writes -X as '-X.
    return parse_firm_name(text.substr(text.starts_with("'-") ? 1 : 0))
        .map_error(
            [&](const Error& error) { return row.make_cell_error(column, error.message).value(); });
  };
  const auto parse_engines = [&](std::size_t column) {
    return parse_engine_set(row.get_text(column)).map_error([&](const Error& error) {
      return row.make_cell_error(column, error.message).value();
    });
  };
  const auto parse_flag = [&](std::size_t column) { return row.parse_flag(column); };
  KESTREL_RETURN_IF_ERROR(read_optional_cell(row, kBalance, account.balance, parse_amount));
  KESTREL_RETURN_IF_ERROR(read_limits(row, account.limits));
  for (std::size_t column = kMaxOrderNotional; column <= kSelfTradePrevention; ++column) {
    account.limit_mask |= row.is_empty(column) ? 0 : 1 << (column - kMaxOrderNotional);
  }
  KESTREL_RETURN_IF_ERROR(read_optional_cell(row, kMode, account.mode, parse_mode));
  KESTREL_RETURN_IF_ERROR(read_optional_cell(row, kFirm, account.firm, parse_firm));
  KESTREL_RETURN_IF_ERROR(read_optional_cell(row, kFirmLimit, account.firm_limit, parse_amount));
  KESTREL_RETURN_IF_ERROR(read_logins(row, account.logins));
  KESTREL_RETURN_IF_ERROR(read_disconnect_flags(row, account.logins));
  KESTREL_RETURN_IF_ERROR(read_optional_cell(row, kEngines, account.engines, parse_engines));
  if (account.firm_limit && !account.firm) {
    return row.make_cell_error(kFirmLimit, "the row has no firm");
  }
  if (!row.is_empty(kFirmState)) {
    constexpr std::array<std::string_view, 4> kStates{"active", "suspended", "kill_pending",
                                                      "killed"};
    const auto index = row.parse_choice(kFirmState, kStates);
    KESTREL_RETURN_IF_ERROR(index);
    account.is_firm_blocked = *index != 0;
  }
  for (const std::size_t column : {kKilled, kKillPending}) {
    KESTREL_RETURN_IF_ERROR(parse_flag(column).map([&](bool flag) {
      account.kill_column = flag ? kAccountColumns[column].name.data() : account.kill_column;
    }));
  }
  if (row.get_text(kRestrictedSymbols) != "[]") {
    account.restricted_symbols = row.get_text(kRestrictedSymbols);
  }
  return {};
}

Result<Symbol> read_symbol(const CsvRow& row) {
  const std::string_view text = row.get_text(kSymbol);
  const auto symbol = parse_symbol(text);
  if (!symbol) {
    return row.make_cell_error(kSymbol, symbol.error().message);
  }
  constexpr std::array<std::string_view, 5> kSummaryLabels{"Total", "Totals", "Subtotal", "Sum",
                                                           "Average"};
  if (std::ranges::count(kSummaryLabels, text) > 0) {
    return row.make_cell_error(
        kSymbol,
        fmt::format(
            "\"{}\" labels a summary row; delete the row, or write the symbol in upper case",
            text));
  }
  return *symbol;
}

Result<> read_bands(const CsvRow& row, Price reference_price, Instrument& instrument) {
  if (!row.is_empty(kLowerBand)) {
    KESTREL_RETURN_IF_ERROR(read_price(row, kLowerBand, instrument.lower_band));
  }
  if (!row.is_empty(kUpperBand)) {
    KESTREL_RETURN_IF_ERROR(read_price(row, kUpperBand, instrument.upper_band));
  }
  instrument.highest_upper_band = instrument.upper_band;
  const auto make_band_error = [&](std::size_t column, const char* problem) {
    return row.make_cell_error(
        column, fmt::format("{} the band {} to {}", problem, format_price(instrument.lower_band),
                            format_price(instrument.upper_band)));
  };
  if (reference_price < instrument.lower_band || reference_price > instrument.upper_band) {
    return make_band_error(kReferencePrice, "the price is outside");
  }
  const auto upper_band = to_underlying(instrument.upper_band);
  if (Price{upper_band - upper_band % to_underlying(instrument.tick_size)} <
      instrument.lower_band) {
    return make_band_error(kTickSize, "no multiple of the tick size is in");
  }
  return {};
}

Result<InstrumentListing> read_instrument(const CsvRow& row, std::size_t index,
                                          std::size_t engine_count, std::size_t engine_limit) {
  const auto symbol = read_symbol(row);
  KESTREL_RETURN_IF_ERROR(symbol);
  if (index == to_underlying(kNoInstrument)) {
    return row.make_cell_error(kSymbol, fmt::format("the limit is {} instruments", index));
  }
  if (symbol->front() == '#') {
    return row.make_cell_error(kSymbol,
                               "a symbol that starts with # could be a comment or a formula error; "
                               "remove the row, or use `kestrel instrument add`");
  }
  Price tick_size{};
  Price reference_price{};
  KESTREL_RETURN_IF_ERROR(read_price(row, kTickSize, tick_size));
  KESTREL_RETURN_IF_ERROR(read_price(row, kReferencePrice, reference_price));
  Instrument instrument = make_banded_instrument(*symbol, tick_size, reference_price);
  instrument.id = static_cast<InstrumentId>(index);
  instrument.engine_id = static_cast<EngineId>(index % engine_count);
  KESTREL_RETURN_IF_ERROR(read_bands(row, reference_price, instrument));
  KESTREL_RETURN_IF_ERROR(
      read_optional_integer(row, kEngine, engine_limit - 1, instrument.engine_id));
  const auto is_halted = row.parse_flag(kHalted);
  KESTREL_RETURN_IF_ERROR(is_halted);
  instrument.is_halted = *is_halted;
  return InstrumentListing{instrument, reference_price};
}

}  // namespace

Result<std::vector<GenesisAccount>> load_accounts(const CsvSource& source) {
  std::vector<GenesisAccount> accounts;
  RowNumbers<AccountId> rows_by_id;
  const auto read_row = [&](const CsvRow& row) -> Result<> {
    if (accounts.size() == kMaxGenesisAccountCount) {
      return row.make_cell_error(kAccountId,
                                 fmt::format("the limit is {} accounts", accounts.size()));
    }
    const auto id = row.parse_integer(kAccountId, to_underlying(kNoAccount) - 1);
    KESTREL_RETURN_IF_ERROR(id);
    GenesisAccount& account = accounts.emplace_back();
    account.id = static_cast<AccountId>(*id);
    KESTREL_RETURN_IF_ERROR(check_unique(row, kAccountId, account.id, rows_by_id));
    KESTREL_RETURN_IF_ERROR(read_amount(row, kBalance, account.balance));
    KESTREL_RETURN_IF_ERROR(read_limits(row, account.limits));
    KESTREL_RETURN_IF_ERROR(check_no_import_cells(row));
    return check_no_controls(row);
  };
  KESTREL_RETURN_IF_ERROR(read_csv(source, list_account_columns(), read_row));
  if (accounts.empty()) {
    return make_error("{} contains no accounts", source.path.native());
  }
  return accounts;
}

Result<std::vector<AccountRow>> load_account_rows(const CsvSource& source, bool requires_balance) {
  std::vector columns = list_account_columns();
  columns[kBalance].is_required = requires_balance;
  std::vector<AccountRow> accounts;
  RowNumbers<AccountId> rows_by_id;
  const auto read_row = [&](const CsvRow& row) -> Result<> {
    const auto id = row.parse_integer(kAccountId, to_underlying(kNoAccount) - 1);
    KESTREL_RETURN_IF_ERROR(id);
    AccountRow account{row.get_row_number(), static_cast<AccountId>(*id)};
    KESTREL_RETURN_IF_ERROR(check_unique(row, kAccountId, account.id, rows_by_id));
    if (requires_balance && row.is_empty(kBalance)) {
      return row.make_cell_error(kBalance, "the cell is empty");
    }
    return read_import_cells(row, account).map([&] { accounts.push_back(std::move(account)); });
  };
  // The reader can refuse a row after its handler.
  CsvSource checked_source = source;
  checked_source.on_invalid_row = [&](std::uint64_t row_number, Error error) {
    if (!accounts.empty() && accounts.back().row_number == row_number) {
      accounts.pop_back();
    }
    source.on_invalid_row(row_number, std::move(error));
  };
  KESTREL_RETURN_IF_ERROR(read_csv(checked_source, columns, read_row));
  return accounts;
}

Result<std::vector<InstrumentListing>> load_instruments(const CsvSource& source,
                                                        std::size_t engine_count,
                                                        const CsvRowHandler& on_valid_row,
                                                        std::optional<std::size_t> engine_limit) {
  std::vector<InstrumentListing> instruments;
  RowNumbers<Symbol> rows_by_symbol;
  const auto read_row = [&](const CsvRow& row) -> Result<> {
    const auto instrument =
        read_instrument(row, instruments.size(), engine_count, engine_limit.value_or(engine_count));
    KESTREL_RETURN_IF_ERROR(instrument);
    instruments.push_back(*instrument);
    KESTREL_RETURN_IF_ERROR(check_unique(row, kSymbol, instrument->symbol, rows_by_symbol));
    return on_valid_row ? on_valid_row(row) : Result<>{};
  };
  constexpr std::size_t kMaxErrorCount = 65'535;  // As many as the exchange can have instruments.
  std::vector<std::string> errors;
  CsvSource listing_source = source;
  listing_source.on_invalid_row = [&](std::uint64_t, const Error& error) {
    if (errors.size() < kMaxErrorCount) {
      errors.push_back(error.message);
    }
  };
  if (const auto result = read_csv(listing_source, kInstrumentColumns, read_row); !result) {
    errors.push_back(result.error().message);
  }
  if (!errors.empty()) {
    return make_error("{}", fmt::join(errors, "\n"));
  }
  if (instruments.empty()) {
    return make_error("{} contains no instruments", source.path.native());
  }
  return instruments;
}

Result<Symbol> parse_symbol(std::string_view text) {
  const auto symbol = pad_text<Symbol>(text);
  const auto is_visible = [](char character) { return character > ' ' && character <= '~'; };
  if (!symbol || text.empty() || !std::ranges::all_of(text, is_visible)) {
    return make_error("\"{}\" is not 1 to 8 ASCII characters without spaces", text);
  }
  return *symbol;
}

Instrument make_banded_instrument(Symbol symbol, Price tick_size, Price reference_price) {
  const std::uint32_t reference = to_underlying(reference_price);
  const Price upper_band = std::min(Price{reference + reference / 10}, kMaxPrice);
  return {.symbol = symbol,
          .tick_size = tick_size,
          .lower_band = Price{reference - reference / 10},
          .upper_band = upper_band,
          .highest_upper_band = upper_band};
}

}  // namespace kestrel

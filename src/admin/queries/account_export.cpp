#include "admin/queries/account_export.h"

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "admin/api/handlers.h"
#include "admin/event_json.h"
#include "admin/queries/account_usage.h"
#include "config/engine_set.h"
#include "core/decimal.h"

namespace kestrel::admin {
namespace {

// A word follows the amounts, which shows a reader that no number has a comma.
constexpr const char* kHeader =
    "account_id,balance,max_order_notional,max_order_quantity,max_open_orders,"
    "max_messages_per_second,self_trade_prevention,firm,firm_limit,mode,logins,"
    "cancel_on_disconnect,killed,restricted_symbols,engines,firm_state\n";

struct LoginCells {
  std::vector<std::string> entries;
  std::vector<bool> cancel_on_disconnect;  // For each entry, or one for all.
};

/// Keeps a spreadsheet from taking `text` for a formula.
std::string escape_formula(std::string_view text) {
  return fmt::format("{}{}", text.find_first_of("=+-@") == 0 ? "'" : "", text);
}

boost::unordered_flat_map<AccountId, LoginCells> collect_logins(const ReferenceData& data) {
  boost::unordered_flat_map<AccountId, LoginCells> result;
  for (const auto& [username, login] : data.get_logins()) {
    const bool cancels = login.credential.cancel_on_disconnect;
    for (std::size_t index = 0; index < login.account_ids.size(); ++index) {
      LoginCells& cells = result[login.account_ids[index]];
      if (cells.cancel_on_disconnect != std::vector{cancels}) {
        cells.cancel_on_disconnect.resize(cells.entries.size(), !cancels);
        cells.cancel_on_disconnect.push_back(cancels);
      }
      cells.entries.push_back(login.account_ids.size() == 1
                                  ? std::string{trim_text(username)}
                                  : fmt::format("{}:{}", trim_text(username), index));
    }
  }
  return result;
}

void append_row(const AccountLedger& ledger, const LoginCells& logins, const ReferenceData& data,
                std::string& text) {
  const AccountLimits& limits = ledger.limits;
  const Firm& firm = data.get_risk_settings().get_firm(ledger.firm_id);
  const std::string symbols = format_restricted_symbols(ledger, data);
  fmt::format_to(
      std::back_inserter(text), "{},{},{},{},{},{},{},{},{},{},{},{},{},{},{},{}\n",
      ledger.account_id, format_money(ledger.balance), format_money(limits.max_order_notional),
      limits.max_order_quantity, limits.max_open_orders, limits.max_messages_per_second,
      kSelfTradeModes.at(to_underlying(limits.self_trade_prevention)),
      escape_formula(trim_text(firm.name)), format_money(firm.limit),
      get_mode_name(limits.exposure_mode), fmt::join(logins.entries, " "),
      fmt::join(logins.cancel_on_disconnect, " "), bool{ledger.is_killed},
      symbols.empty() ? "" : fmt::format("\"{}\"", boost::replace_all_copy(symbols, "\"", "\"\"")),
      format_engine_set(data.get_risk_settings().get_engine_set(ledger.account_id).next_engines),
      describe_firm(firm)["state"].get<std::string>());
}

}  // namespace

bool is_relisted(InstrumentId instrument_id, const ReferenceData& data) {
  const Instrument* const instrument = data.find_instrument(instrument_id);
  return instrument != nullptr && instrument->is_delisted() &&
         data.find_instrument(instrument->symbol) != nullptr;
}

std::string format_restricted_symbols(const AccountLedger& ledger, const ReferenceData& data) {
  std::set<std::string_view> symbols;
  for (const auto id : std::span{ledger.restricted_instruments}.first(ledger.restricted_count)) {
    if (!is_relisted(id, data)) {
      symbols.insert(trim_text(data.find_instrument(id)->symbol));
    }
  }
  return escape_formula(fmt::to_string(fmt::join(symbols, " ")));
}

ApiResult<CsvFile> export_accounts(Call& call) {
  auto copy = fetch_open_ledgers(call);
  KESTREL_RETURN_IF_ERROR(copy);
  std::ranges::sort(copy->ledgers, {}, &AccountLedger::account_id);
  CsvFile file{kHeader};
  KESTREL_RETURN_IF_ERROR(call.get_cluster().visit_reference_data(
      call.get_reader(), copy->last_sequence, [&](const ReferenceData& data) {
        auto logins = collect_logins(data);
        for (const AccountLedger& ledger : copy->ledgers) {
          append_row(ledger, logins[ledger.account_id], data, file.text);
        }
      }));
  return file;
}

}  // namespace kestrel::admin

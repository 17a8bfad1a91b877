#include "admin/access/operator_token.h"
#include "admin/actions/issue_time.h"
#include "admin/actions/request_id.h"
#include "config/credentials.h"
#include "config/engine_set.h"
#include "config/names.h"
#include "config/reference_csv.h"
#include "config/spreadsheet_number.h"
#include "core/decimal.h"
#include "fuzz/fuzz_target.h"
#include "io/fault_rules.h"
#include "wire/numbered_login.h"
#include "wire/order_label.h"

namespace kestrel::fuzz {
namespace {

void run_decimal(Bytes input) {
  const std::string_view text = to_text(input);
  if (const auto amount = parse_money(text)) {
    KESTREL_ASSERT(parse_money(format_money(*amount)).value() == *amount, "text is {}", text);
  }
  if (const auto price = parse_price(text)) {
    KESTREL_ASSERT(parse_price(format_price(*price)).value() == *price, "text is {}", text);
  }
  for (const bool may_group_with_point : {false, true}) {
    std::ignore = normalize_number(text, may_group_with_point).and_then(parse_money);
  }
}

Seeds make_decimal_seeds() {
  return {to_buffer("-12.50000"), to_buffer("$1,234.50"), to_buffer("1.234,50"),
          to_buffer("99999999999999.9999")};
}

void run_csv(Bytes input) {
  constexpr std::size_t kEngineCount = 2;
  const CsvSource source{get_scratch_directory() / "input.csv", to_text(input)};
  for (const auto& account : load_accounts(source).value_or(std::vector<GenesisAccount>{})) {
    KESTREL_ASSERT(account.balance >= Money{}, "balance is {}", account.balance.units);
  }
  for (const auto& instrument :
       load_instruments(source, kEngineCount).value_or(std::vector<InstrumentListing>{})) {
    KESTREL_ASSERT(to_underlying(instrument.engine_id) < kEngineCount &&
                       instrument.tick_size > Price{} &&
                       instrument.lower_band <= instrument.upper_band,
                   "instrument {} is invalid", instrument.id);
  }
  CsvSource import_source = source;
  import_source.on_invalid_row = [](const auto&...) {};
  for (const auto& row : load_account_rows(import_source, /*requires_balance=*/false)
                             .value_or(std::vector<AccountRow>{})) {
    KESTREL_ASSERT(
        row.balance.value_or(Money{}) >= Money{} && row.firm_limit.value_or(Money{}) >= Money{},
        "row {} has a negative amount", row.row_number);
  }
  write_file(source.path, input);
  std::ignore = load_credentials(source.path);
}

Seeds make_csv_seeds() {
  return {to_buffer("\xEF\xBB\xBFTitle\r\nAccount ID;Balance\r\n1;\"1.234,50\"\r\n"),
          to_buffer("account_id,balance,max_order_notional,max_order_quantity,max_open_orders,"
                    "max_messages_per_second,self_trade_prevention\n1,5,6,7,8,9,cancel_oldest\n"),
          to_buffer("symbol\ttick_size\treference_price\tlower_band\tupper_band\tengine\n"
                    "AAA\t0.01\t10\t9\t11\t1\nBBB\t0.01\t10\t\t\t\n"),
          to_buffer("account_id,balance,mode,firm,firm_limit,logins,cancel_on_disconnect,killed,"
                    "restricted_symbols,engines\n1,5,net,F,9,A:0 B,true,false,AAA,0 1\n"),
          to_buffer("username,password,account_ids\nA,SECRET,1 2\n")};
}

void run_fault_rules(Bytes input) {
  if (const auto rules = parse_fault_rules(to_text(input))) {
    KESTREL_ASSERT(parse_fault_rules(format_fault_rules(*rules)).value() == *rules, "input is {}",
                   to_text(input));
  }
}

Seeds make_fault_rule_seeds() {
  return {to_buffer(format_fault_rules({1, {{{MessageKind::kStream}, {"sequencer"}, 0.5}}}))};
}

/// The texts in the debug packets of a session.
void run_session_texts(Bytes input) {
  const std::string_view text = to_text(input);
  if (const auto label = soup::decode_label(text)) {
    KESTREL_ASSERT(soup::decode_label(soup::encode_label(*label)) == label, "text is {}", text);
  }
  if (const auto grant = soup::decode_grant(text)) {
    KESTREL_ASSERT(soup::decode_grant(soup::encode_grant(*grant)) == grant, "text is {}", text);
  }
}

Seeds make_session_text_seeds() {
  return {to_buffer(soup::encode_label({true, 1, OrderId{2}, "A,B"})),
          to_buffer(soup::encode_grant({1, Epoch{3}, Epoch{2}}))};
}

/// The parameters of an HTTP request that have a syntax of their own.
void run_admin_texts(Bytes input) {
  const std::string text{to_text(input)};
  if (const auto time = admin::parse_issue_time(text)) {
    const auto reparsed = admin::parse_issue_time(admin::format_issue_time(*time)).value();
    KESTREL_ASSERT(reparsed.generation == time->generation && reparsed.time == time->time &&
                       reparsed.uncertainty_ms == time->uncertainty_ms,
                   "text is {}", text);
  }
  KESTREL_ASSERT(!admin::has_valid_mac({}, text), "accepted the token {} of another key", text);
  if (admin::check_request_id_encoding(text)) {
    std::ignore = admin::has_random_form(text);
    std::ignore = admin::make_request_key(text, "FIRM");
  }
  if (const auto engines = parse_engine_set(text)) {
    KESTREL_ASSERT(parse_engine_set(format_engine_set(*engines)).value() == *engines, "text is {}",
                   text);
  }
  std::ignore = parse_username(text);
  std::ignore = parse_firm_name(text);
}

Seeds make_admin_text_seeds() {
  SecretKey other_key{};
  std::memset(other_key.data(), 1, other_key.size());
  return {to_buffer(admin::format_issue_time({1, LogTime{2h}, 3})),
          to_buffer(admin::derive_operator_token(other_key, {}, "id")),
          to_buffer("auto-20270108-" + std::string(32, 'a')), to_buffer("Firm-1"),
          to_buffer("0, 2 31")};
}

}  // namespace

std::vector<Target> list_text_targets() {
  return {{"admin_texts", run_admin_texts, make_admin_text_seeds},
          {"session_texts", run_session_texts, make_session_text_seeds},
          {"csv", run_csv, make_csv_seeds},
          {"decimal", run_decimal, make_decimal_seeds},
          {"fault_rules", run_fault_rules, make_fault_rule_seeds}};
}

}  // namespace kestrel::fuzz

#include "config/credentials.h"
#include "config/reference_csv.h"
#include "config/spreadsheet_number.h"
#include "core/decimal.h"
#include "fuzz/fuzz_target.h"
#include "io/fault_rules.h"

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
       load_instruments(source, kEngineCount).value_or(std::vector<Instrument>{})) {
    KESTREL_ASSERT(to_underlying(instrument.engine_id) < kEngineCount &&
                       instrument.tick_size > Price{} &&
                       instrument.lower_band <= instrument.upper_band,
                   "instrument {} is invalid", instrument.id);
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

}  // namespace

std::vector<Target> list_text_targets() {
  return {{"csv", run_csv, make_csv_seeds},
          {"decimal", run_decimal, make_decimal_seeds},
          {"fault_rules", run_fault_rules, make_fault_rule_seeds}};
}

}  // namespace kestrel::fuzz

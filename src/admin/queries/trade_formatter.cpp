#include "admin/queries/trade_formatter.h"

#include <fmt/compile.h>

#include <iomanip>
#include <sstream>

#include "admin/event_json.h"

namespace kestrel::admin {
namespace {

constexpr std::size_t kMaxRowSize = 512;  // The fields' widest values need about 300 bytes.

std::string escape_csv_cell(std::string text) {
  // The apostrophe keeps a spreadsheet from evaluating the cell. Readers remove a leading one.
  if (text.find_first_of("=+-@'") == 0) {
    text.insert(0, 1, '\'');
  }
  if (text.find_first_of("\",;") == std::string::npos) {
    return text;
  }
  return (std::ostringstream{} << std::quoted(text, '"', '"')).str();
}

}  // namespace

TradeFormatter::TradeFormatter(TradeFormat format, std::span<const Instrument> instruments)
    : format_{format} {
  for (const Instrument& instrument : instruments) {
    const std::string symbol{trim_text(instrument.symbol)};
    escaped_symbols_.push_back(format == TradeFormat::kCsv ? escape_csv_cell(symbol)
                                                           : format_json(symbol));
  }
}

void TradeFormatter::append_row(const StreamEvent& event, std::string& rows) {
  const auto report = event.get_body<TradeReport>();
  const auto second = std::chrono::floor<std::chrono::seconds>(report.time);
  const auto price = to_underlying(report.price);
  const auto append_fields = [&](const auto& pattern) {
    std::array<char, kMaxRowSize> row;
    const char* end =
        fmt::format_to(row.data(), pattern, to_underlying(event.sequence), format_second(second),
                       (report.time - second).count(), to_underlying(event.account_id),
                       to_underlying(report.order_id),
                       std::string_view{escaped_symbols_.at(to_underlying(report.instrument_id))},
                       get_side_name(report.side), report.quantity, price / kUnitsPerCurrency,
                       price % kUnitsPerCurrency, get_liquidity_name(report.liquidity),
                       to_underlying(report.match_number));
    rows.append(row.data(), end - row.data());
  };
  if (format_ == TradeFormat::kCsv) {
    append_fields(FMT_COMPILE("{},{}.{:09}Z,{},{},{},{},{},{}.{:04},{},{}\n"));
  } else {
    append_fields(FMT_COMPILE(R"({{"sequence":{},"time":"{}.{:09}Z","account_id":{},"order_id":{},)"
                              R"("symbol":{},"side":"{}","quantity":{},"price":"{}.{:04}",)"
                              R"("liquidity":"{}","match_number":"{}"}})"
                              "\n"));
  }
}

std::string_view TradeFormatter::format_second(std::chrono::sys_seconds second) {
  if (second != cached_second_) {
    cached_second_ = second;
    cached_second_text_ = format_time(second);
    cached_second_text_.resize(cached_second_text_.find('.'));
  }
  return cached_second_text_;
}

}  // namespace kestrel::admin

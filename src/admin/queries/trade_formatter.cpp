#include "admin/queries/trade_formatter.h"

#include <fmt/compile.h>

#include <boost/algorithm/string/replace.hpp>
#include <boost/locale/utf.hpp>
#include <utility>

#include "admin/event_json.h"

namespace kestrel::admin {
namespace {

constexpr std::size_t kMaxRowSize = 512;  // The fields' widest values need about 300 bytes.

/// Writes \xHH for each byte of a control character or of invalid UTF-8, and for a backslash that
/// precedes an `x`.
std::string escape_unprintable_bytes(std::string_view text) {
  namespace utf = boost::locale::utf;
  std::string result;
  while (!text.empty()) {
    const char* end = text.begin();
    const utf::code_point code = utf::utf_traits<char>::decode(end, text.end());
    const bool is_control = code < 0x20 || (code >= 0x7F && code < 0xA0);
    if (is_control || !utf::is_valid_codepoint(code) || text.starts_with("\\x")) {
      result += fmt::format("\\x{:02x}", static_cast<unsigned char>(text.front()));
      end = text.begin() + 1;
    } else {
      result.append(text.begin(), end);
    }
    text = {end, text.end()};
  }
  return result;
}

}  // namespace

std::string escape_csv_cell(std::string_view raw_text) {
  std::string text = escape_unprintable_bytes(raw_text);
  // The apostrophe keeps a spreadsheet from evaluating the cell. Readers remove a leading one.
  if (text.substr(0, 1).find_first_of("=+-@'") == 0) {
    text.insert(0, 1, '\'');
  }
  if (text.find_first_of("\",;") == std::string::npos) {
    return text;
  }
  boost::replace_all(text, "\"", "\"\"");
  return '"' + text + '"';
}

std::string_view TimeFormatter::format_time(WallTime time) {
  constexpr std::size_t kFractionSize = 10;  // Nine digits and "Z".
  const auto second = std::chrono::floor<std::chrono::seconds>(time);
  if (std::exchange(second_, second) != second) {
    text_ = kestrel::format_time(second);
  }
  fmt::format_to(text_.data() + text_.size() - kFractionSize, FMT_COMPILE("{:09}"),
                 (time - second).count());
  return text_;
}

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
  const bool is_break = event.type == EventType::kTradeBroken;
  const MatchNumber match_number =
      is_break ? event.get_body<TradeBreak>().get_match_number() : report.match_number;
  const std::int64_t quantity = is_break ? -std::int64_t{report.quantity} : report.quantity;
  const auto price = to_underlying(report.price);
  const auto append_fields = [&](const auto& pattern) {
    std::array<char, kMaxRowSize> row;
    const char* end = fmt::format_to(
        row.data(), pattern, to_underlying(event.sequence), times_.format_time(report.time),
        to_underlying(event.account_id), to_underlying(report.order_id),
        std::string_view{escaped_symbols_.at(to_underlying(report.instrument_id))},
        get_side_name(report.side), quantity, price / kUnitsPerCurrency, price % kUnitsPerCurrency,
        is_break ? "broken" : get_liquidity_name(report.liquidity), to_underlying(match_number));
    rows.append(row.data(), end - row.data());
  };
  if (format_ == TradeFormat::kCsv) {
    append_fields(FMT_COMPILE("{},{},{},{},{},{},{},{}.{:04},{},{}\n"));
  } else {
    append_fields(FMT_COMPILE(R"({{"sequence":{},"time":"{}","account_id":{},"order_id":{},)"
                              R"("symbol":{},"side":"{}","quantity":{},"price":"{}.{:04}",)"
                              R"("liquidity":"{}","match_number":"{}"}})"
                              "\n"));
  }
}

}  // namespace kestrel::admin

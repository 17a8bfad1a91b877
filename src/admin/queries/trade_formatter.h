#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "wire/stream_event.h"

namespace kestrel::admin {

enum class TradeFormat : std::uint8_t { kCsv, kJsonLines };
inline constexpr std::array<std::string_view, 2> kTradeFormatNames{"csv", "jsonl"};

inline constexpr std::string_view kTradeCsvHeader =
    "sequence,time,account_id,order_id,symbol,side,quantity,price,liquidity,match_number\n";
/// Precedes the sequence in each JSON row.
inline constexpr std::string_view kTradeJsonPrefix = R"({"sequence":)";

/// Quotes `raw_text` if necessary, and keeps a spreadsheet or terminal from evaluating it. The
/// result is valid UTF-8, and different for each `raw_text`.
[[nodiscard]] std::string escape_csv_cell(std::string_view raw_text);

/// As format_time, but faster for times in the same second.
class TimeFormatter {
 public:
  /// The result is valid until the next call.
  [[nodiscard]] std::string_view format_time(WallTime time);

 private:
  std::chrono::sys_seconds second_ = std::chrono::sys_seconds::min();
  std::string text_;
};

/// Writes trade reports as text, faster than the exchange can produce them.
class TradeFormatter {
 public:
  TradeFormatter(TradeFormat format, std::span<const Instrument> instruments);

  /// `event` is a kTradeReport or a kTradeBroken, whose quantity is negative.
  void append_row(const StreamEvent& event, std::string& rows);

 private:
  TradeFormat format_;
  std::vector<std::string> escaped_symbols_;  // Indexed by InstrumentId.
  TimeFormatter times_;
};

}  // namespace kestrel::admin

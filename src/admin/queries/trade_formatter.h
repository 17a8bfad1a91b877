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

/// Writes trade reports as text, faster than the exchange can produce them.
class TradeFormatter {
 public:
  TradeFormatter(TradeFormat format, std::span<const Instrument> instruments);

  /// `event` is a kTradeReport.
  void append_row(const StreamEvent& event, std::string& rows);

 private:
  std::string_view format_second(std::chrono::sys_seconds second);

  TradeFormat format_;
  std::vector<std::string> escaped_symbols_;  // Indexed by InstrumentId.
  std::chrono::sys_seconds cached_second_ = std::chrono::sys_seconds::min();
  std::string cached_second_text_;
};

}  // namespace kestrel::admin

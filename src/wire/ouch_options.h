#pragma once

#include "core/bytes.h"
#include "wire/ouch_layout.h"

/// The options of an OUCH appendage. A message supports the options for which it has a member.
namespace kestrel::ouch::detail {

/// Calls `visitor(tag, member)` for each option that `message` supports.
void visit_options(auto& message, auto&& visitor) {
  if constexpr (requires { message.account_index; }) {
    visitor(OptionTag::kUserRefIndex, message.account_index);
  }
  if constexpr (requires { message.side_filter; }) {
    visitor(OptionTag::kSide, message.side_filter);
  }
  if constexpr (requires { message.unchanged_side; }) {
    visitor(OptionTag::kSide, message.unchanged_side);
  }
  if constexpr (requires { message.is_restated; }) {
    visitor(OptionTag::kRestated, message.is_restated);
  }
  if constexpr (requires { message.is_of_current_day; }) {
    visitor(OptionTag::kCurrentDay, message.is_of_current_day);
  }
  if constexpr (requires { message.order_side; }) {
    visitor(OptionTag::kSide, message.order_side);
    visitor(OptionTag::kSymbol, message.order_symbol);
    visitor(OptionTag::kTradingDay, message.execution_day);
    visitor(OptionTag::kExecutionTime, message.execution_time);
    visitor(OptionTag::kCursorGeneration, message.cursor_generation);
  }
  if constexpr (requires { message.broken_quantity; }) {
    visitor(OptionTag::kSide, message.side);
    visitor(OptionTag::kSymbol, message.symbol);
    visitor(OptionTag::kBrokenQuantity, message.broken_quantity);
    visitor(OptionTag::kBrokenPrice, message.broken_price);
    visitor(OptionTag::kBrokenLiquidity, message.sided_liquidity);
    visitor(OptionTag::kCursorGeneration, message.cursor_generation);
  }
  if constexpr (requires { message.is_auction_buy; }) {
    visitor(OptionTag::kAuctionBuy, message.is_auction_buy);
  }
  if constexpr (requires { message.post_only; }) {
    visitor(OptionTag::kPostOnly, message.post_only);
    visitor(OptionTag::kMinQuantity, message.minimum_quantity);
  }
  if constexpr (requires { message.executed_quantity; }) {
    visitor(OptionTag::kExecutedQuantity, message.executed_quantity);
  }
  if constexpr (requires { message.requests_commit_time; }) {
    visitor(OptionTag::kCommitTime, message.requests_commit_time);
  }
  if constexpr (requires { message.expected_day; }) {
    visitor(OptionTag::kTradingDay, message.expected_day);
  }
  if constexpr (requires { message.commit_time; }) {
    visitor(OptionTag::kCommitTime, message.commit_time);
  }
  if constexpr (requires { message.execution_cursor; }) {
    visitor(OptionTag::kExecutionCursor, message.execution_cursor);
  }
  if constexpr (requires { message.is_history_unavailable; }) {
    visitor(OptionTag::kHistoryUnavailable, message.is_history_unavailable);
  }
  if constexpr (requires { message.is_balance_query; }) {
    visitor(OptionTag::kBalanceQuery, message.is_balance_query);
    visitor(OptionTag::kPositionQuery, message.position_symbol);
    visitor(OptionTag::kBrokenTrades, message.reports_breaks);
  }
  if constexpr (requires { message.balance; }) {
    visitor(OptionTag::kBalance, message.balance);
    visitor(OptionTag::kReserved, message.reserved);
    visitor(OptionTag::kFilled, message.filled);
    visitor(OptionTag::kBuyExposure, message.buy_exposure);
    visitor(OptionTag::kSellExposure, message.sell_exposure);
    visitor(OptionTag::kBoughtQuantity, message.bought_quantity);
    visitor(OptionTag::kSoldQuantity, message.sold_quantity);
  }
  if constexpr (requires { message.stream_sequence; }) {
    visitor(OptionTag::kStreamSequence, message.stream_sequence);
  }
  if constexpr (requires { message.epoch; }) {
    visitor(OptionTag::kEpoch, message.epoch);
  }
  if constexpr (requires { message.account_epoch; }) {
    visitor(OptionTag::kAccountEpoch, message.account_epoch);
  }
  if constexpr (requires { message.trading_day; }) {
    visitor(OptionTag::kTradingDay, message.trading_day);
    visitor(OptionTag::kCancelOnDisconnect, message.has_cancel_on_disconnect);
    visitor(OptionTag::kMarketClosing, message.is_market_closing);
    visitor(OptionTag::kDayStartTime, message.day_start_time);
    visitor(OptionTag::kCloseDuration, message.close_duration);
    visitor(OptionTag::kExpiryChecksum, message.expiry_checksum);
    visitor(OptionTag::kDayStartSequence, message.day_start_sequence);
    visitor(OptionTag::kAccountId, message.account_id);
    visitor(OptionTag::kPriorEpoch, message.prior_epoch);
  }
}

void write_tagged_fields(std::byte*& output, OptionTag tag, auto... fields) {
  write_field(output, std::uint8_t{(1 + ... + sizeof(fields))});
  write_field(output, tag);
  (write_field(output, fields), ...);
}

// write_option omits a member that is false, 0 or std::nullopt.

inline void write_option(std::byte*& output, OptionTag tag, bool is_set) {
  if (is_set) {
    write_tagged_fields(output, tag);
  }
}

void write_option(std::byte*& output, OptionTag tag, std::unsigned_integral auto value) {
  if (value != 0) {
    write_tagged_fields(output, tag, value);
  }
}

/// A value without an "absent" state is always written.
template <typename Value>
  requires std::is_enum_v<Value> || std::same_as<Value, Symbol>
void write_option(std::byte*& output, OptionTag tag, const Value& value) {
  write_tagged_fields(output, tag, value);
}

template <typename Value>
void write_option(std::byte*& output, OptionTag tag, const std::optional<Value>& value) {
  if (value) {
    write_tagged_fields(output, tag, *value);
  }
}

/// Always writes engine 0, so that an all-zero cursor differs from an absent one.
inline void write_option(std::byte*& output, OptionTag tag,
                         const std::optional<ExecutionCursor>& cursor) {
  for (std::size_t index = 0; cursor && index < cursor->size(); ++index) {
    if (index == 0 || (*cursor)[index] != 0) {
      write_tagged_fields(output, tag, static_cast<EngineId>(index), (*cursor)[index]);
    }
  }
}

// read_option returns false if `value` is invalid for the member.

inline bool read_option(Bytes value, bool& is_set) {
  is_set = true;
  return value.empty();
}

template <typename Value>
bool read_option(Bytes value, Value& member) {
  if (value.size() != sizeof(Value)) {
    return false;
  }
  const std::byte* input = value.data();
  read_field(input, member);
  return true;
}

template <typename Value>
bool read_option(Bytes value, std::optional<Value>& member) {
  return read_option(value, member.emplace());
}

inline bool read_option(Bytes value, std::optional<ExecutionCursor>& cursor) {
  const auto engine_index = consume_value<std::uint8_t>(value);
  if (!engine_index || *engine_index >= kMaxEngineCount) {
    return false;
  }
  if (!cursor) {
    cursor.emplace();
  }
  return read_option(value, (*cursor)[*engine_index]);
}

/// Returns whether a standard option has a value with which a request means the same as without it.
[[nodiscard]] bool is_neutral_option(OptionTag tag, Bytes value);

/// Stores one option in `message`. Returns false if `value` is invalid for a supported `tag`.
[[gnu::flatten]] inline bool apply_option(auto& message, OptionTag tag, Bytes value) {
  bool is_supported = false;
  bool is_valid = true;
  visit_options(message, [&](OptionTag member_tag, auto& member) {
    if (member_tag == tag) {
      is_supported = true;
      is_valid = read_option(value, member);
    }
  });
  if constexpr (requires { message.unsupported_option; }) {
    if (!is_supported && !message.unsupported_option && !is_neutral_option(tag, value)) {
      message.unsupported_option = tag;
    }
  }
  return is_valid;
}

}  // namespace kestrel::ouch::detail

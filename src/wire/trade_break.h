#pragma once

#include <cstddef>
#include <cstdint>

#include "wire/stream_event.h"

// The bodies of the stream events about a trade break. See journal/trade-breaks.md.

namespace kestrel {

/// Orders the engine of `match_number` to break that match. No group keeps past trades, so the
/// admin node supplies the terms from the trade journal.
struct BreakOrder {
  struct Party {
    AccountId account_id{};
    OrderId order_id{};
  };

  /// As `day_number`: an earlier generation has broken the match.
  static constexpr std::uint32_t kBrokenEarlier = UINT32_MAX;

  MatchNumber match_number{};
  Party buyer;
  Party seller;
  Quantity quantity = 0;  // 0 if the day has no such match.
  Price price{};
  std::uint32_t day_number = 0;
  InstrumentId instrument_id{};
  Side sell_side{};
  Liquidity buy_liquidity{};
};

/// Takes the two reports of a match. The result has no `day_number`.
[[nodiscard]] inline BreakOrder make_break_order(const StreamEvent& maker,
                                                 const StreamEvent& taker) {
  const bool is_maker_buy = is_buy(maker.get_body<TradeReport>().side);
  const StreamEvent& buy_event = is_maker_buy ? maker : taker;
  const StreamEvent& sell_event = is_maker_buy ? taker : maker;
  const auto buy = buy_event.get_body<TradeReport>();
  const auto sell = sell_event.get_body<TradeReport>();
  return {.match_number = buy.match_number,
          .buyer = {buy_event.account_id, buy.order_id},
          .seller = {sell_event.account_id, sell.order_id},
          .quantity = buy.quantity,
          .price = buy.price,
          .instrument_id = buy.instrument_id,
          .sell_side = sell.side,
          .buy_liquidity = buy.liquidity};
}

/// Reverses one TradeReport. A break has a match number of its own, and counts as an execution in
/// each cursor. So the fields that locate an execution have the offsets of TradeReport's.
struct TradeBreak {
  MatchNumber break_number{};
  WallTime time;  // Of the break.
  OrderId order_id{};
  Quantity quantity = 0;
  Price price{};
  std::uint32_t match_number_low = 0;
  InstrumentId instrument_id{};
  Side side{};
  Liquidity liquidity{};
  std::uint32_t match_number_high = 0;

  /// Returns the number of the broken match.
  [[nodiscard]] MatchNumber get_match_number() const {
    return MatchNumber{std::uint64_t{match_number_high} << 32 | match_number_low};
  }
  void set_match_number(MatchNumber match_number) {
    match_number_low = static_cast<std::uint32_t>(match_number);
    match_number_high = static_cast<std::uint32_t>(to_underlying(match_number) >> 32);
  }
  [[nodiscard]] Money get_value() const { return compute_notional(price, quantity); }
};
static_assert(offsetof(TradeBreak, break_number) == offsetof(TradeReport, match_number) &&
              offsetof(TradeBreak, order_id) == offsetof(TradeReport, order_id) &&
              offsetof(TradeBreak, price) == offsetof(TradeReport, price) &&
              offsetof(TradeBreak, instrument_id) == offsetof(TradeReport, instrument_id) &&
              offsetof(TradeBreak, liquidity) == offsetof(TradeReport, liquidity));

/// Returns whether `event` counts in an execution cursor. Its body then reads as a TradeReport,
/// except for a break's `reserve_price` and `chain_quantity`.
[[nodiscard]] inline bool is_execution(const StreamEvent& event) {
  return event.type == EventType::kTradeReport || event.type == EventType::kTradeBroken;
}

}  // namespace kestrel

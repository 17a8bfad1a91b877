#include "engine/matcher.h"

#include <algorithm>

#include "wire/sequencer_messages.h"

namespace kestrel {

Matcher::Matcher(const NodeContext& context, EngineAccountTable& accounts, OrderStore& orders,
                 AuctionBook& book, LastTrades& last_trades, ResponseWriter& responses,
                 FeedWriter& feed, ChannelTable& channels, StepQueue& steps)
    : accounts_{accounts},
      orders_{orders},
      book_{book},
      last_trades_{last_trades},
      responses_{responses},
      feed_{feed},
      channels_{channels},
      steps_{steps},
      match_count_{context.metrics.add_counter("engine_matches_total", "Matches executed")},
      last_match_number_{get_engine_base(context)} {}

[[gnu::flatten]] void Matcher::take_liquidity(const Taker& taker) {
  if (!has_maker(taker)) {
    return finish_order(taker, std::nullopt);
  }
  while (!advance_sweep(taker)) {
    if (!steps_.try_spend_unit()) [[unlikely]] {
      return steps_.add_step([this, taker] { return advance_sweep(taker); });
    }
  }
}

bool Matcher::advance_sweep(const Taker& taker) {
  const std::optional<CancelReason> cancel_reason = match_best_order(taker);
  if (!cancel_reason && has_maker(taker)) {
    return false;
  }
  finish_order(taker, cancel_reason);
  return true;
}

std::optional<CancelReason> Matcher::match_best_order(const Taker& taker) {
  const OrderIndex maker_index =
      orders_.get_levels().find_best_order(taker.key.get_opposite().book_index);
  Order& maker = orders_.get_order(maker_index);
  if (maker.account_index == taker.order.account_index &&
      taker.self_trade_prevention != SelfTradePrevention::kOff) {
    if (taker.self_trade_prevention == SelfTradePrevention::kCancelNewest) {
      return CancelReason::kSelfTrade;
    }
    reduce_order(taker.account, maker_index, 0, CancelReason::kSelfTrade);
    return std::nullopt;
  }
  // P1 and the notional limit: the gateway approved no more than `reserve_price` for each share.
  if (maker.price > taker.reserve_price) {
    return CancelReason::kReservePrice;
  }
  execute_match(maker, taker);
  if (maker.open_quantity == 0) {
    orders_.erase_order(maker, maker_index);
  }
  return std::nullopt;
}

void Matcher::finish_order(const Taker& taker, std::optional<CancelReason> cancel_reason) {
  Order& order = taker.order;
  if (order.open_quantity == 0) {
    orders_.free_slot(order, taker.index);
  } else if (cancel_reason || !taker.policy.can_rest()) {
    write_canceled(taker.account, order, order.open_quantity, taker.reserve_price,
                   cancel_reason.value_or(CancelReason::kImmediateOrCancel));
    orders_.free_slot(order, taker.index);
  } else {
    rest_order(taker);
  }
  responses_.complete_request(taker.request_type);
}

void Matcher::hide_order(const Taker& taker) {
  book_.add_order(taker.order, taker.index, taker.reserve_price);
  report_reservation(taker.index);
  responses_.complete_request(taker.request_type);
}

void Matcher::report_reservation(OrderIndex index) {
  const Order& order = orders_.read_order(index);
  if (const Price reserve_price = book_.get_reserve_price(order, index);
      reserve_price > order.price) {
    responses_.write_change(
        accounts_[order.account_index], order,
        {.outcome = Outcome::kReserved, .operand = to_underlying(reserve_price)});
  }
}

void Matcher::display_order(OrderIndex index) {
  Order& order = orders_.get_order(index);
  if (const Price reserve_price = book_.get_reserve_price(order, index);
      reserve_price > order.price) {
    responses_.write_change(
        accounts_[order.account_index], order,
        {.outcome = Outcome::kReserved,
         .operand = to_underlying(order.price),
         .released = compute_surplus(reserve_price, order.price, order.open_quantity)});
  }
  book_.display_order(order, index);
  feed_.add_order(order);
}

void Matcher::execute_cross(OrderIndex sell_index, OrderIndex buy_index, const MatchTerms& terms) {
  const Order& sell = orders_.read_order(sell_index);
  const Order& buy = orders_.read_order(buy_index);
  write_trade(accounts_.read_account(sell.account_index), sell,
              accounts_.read_account(buy.account_index), buy, terms);
  for (const OrderIndex index : {sell_index, buy_index}) {
    Order& order = orders_.get_order(index);
    book_.on_reduction(order, index, order.open_quantity - terms.quantity);
    record_execution(accounts_[order.account_index], order, book_.get_reserve_price(order, index),
                     terms.quantity, terms.price,
                     select_liquidity(terms.cross, index == sell_index));
    if (!order.flags.is_waiting()) {
      feed_.write_message(order.instrument_id,
                          itch::OrderExecutedWithPrice{.order_reference = order.order_reference,
                                                       .quantity = terms.quantity,
                                                       .match_number = last_match_number_,
                                                       .price = to_underlying(terms.price)});
    }
    if (order.open_quantity == 0) {
      orders_.erase_order(order, index);
    }
  }
}

void Matcher::execute_match(Order& maker, const Taker& taker) {
  EngineAccount& maker_account = accounts_[maker.account_index];
  const Quantity quantity = std::min(maker.open_quantity, taker.order.open_quantity);
  const Price price = maker.price;
  write_trade(maker_account, maker, taker.account, taker.order,
              {quantity, price, CrossType::kNone, taker.time});
  record_execution(maker_account, maker, price, quantity, price, Liquidity::kAdded);
  record_execution(taker.account, taker.order, taker.reserve_price, quantity, price,
                   Liquidity::kRemoved);
  feed_.execute_order(maker, quantity, MatchNumber{last_match_number_});
}

[[gnu::always_inline]] inline void Matcher::write_trade(const EngineAccount& maker_account,
                                                        const Order& maker,
                                                        const EngineAccount& taker_account,
                                                        const Order& taker,
                                                        const MatchTerms& terms) {
  MessageQueue& trades = *channels_.prepare_queue(make_sequencer_node());  // A group's is open.
  const auto make_party = [&](const EngineAccount& account, const Order& order) {
    return TradeParty{account.account_id, order.order_id,
                      order.flags.reports_chain() ? Price{order.executed_quantity + terms.quantity}
                                                  : terms.price};
  };
  new (trades.allocate_message<Trade>()) Trade{.maker_side = maker.side,
                                               .taker_side = taker.side,
                                               .has_maker_chain = maker.flags.reports_chain(),
                                               .has_taker_chain = taker.flags.reports_chain(),
                                               .cross = terms.cross,
                                               .instrument_id = maker.instrument_id,
                                               .match_number = MatchNumber{++last_match_number_},
                                               .time = terms.time,
                                               .quantity = terms.quantity,
                                               .price = terms.price,
                                               .maker = make_party(maker_account, maker),
                                               .taker = make_party(taker_account, taker)};
  last_trades_.record_trade(maker.instrument_id, terms.price);
  match_count_.add();
  if (!position_changes_.is_empty()) [[unlikely]] {
    const std::int64_t quantity = terms.quantity;
    position_changes_.add_match(maker.instrument_id, maker_account.account_id,
                                taker_account.account_id,
                                is_buy(maker.side) ? quantity : -quantity);
  }
}

// The response releases the price improvement, so the trade report never changes the exposure.
void Matcher::record_execution(EngineAccount& account, Order& order, Price reserve_price,
                               Quantity quantity, Price price, Liquidity liquidity) {
  order.open_quantity -= quantity;
  order.executed_quantity += quantity;
  account.record_execution(is_buy(order.side), compute_notional(price, quantity),
                           MatchNumber{last_match_number_});
  responses_.write_change(account, order,
                          {.outcome = Outcome::kExecuted,
                           .code = static_cast<std::uint16_t>(liquidity),
                           .quantity = quantity,
                           .operand = to_underlying(price),
                           .released = compute_surplus(reserve_price, price, quantity),
                           .reference = last_match_number_});
}

}  // namespace kestrel

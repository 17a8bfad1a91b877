#include "engine/matcher.h"

#include <algorithm>

#include "wire/sequencer_messages.h"

namespace kestrel {

Matcher::Matcher(const NodeContext& context, EngineAccountTable& accounts, OrderStore& orders,
                 ResponseWriter& responses, ChannelTable& channels)
    : accounts_{accounts},
      orders_{orders},
      responses_{responses},
      channels_{channels},
      match_count_{context.metrics.add_counter("engine_matches_total", "Matches executed")},
      last_match_number_{get_engine_base(context)} {}

void Matcher::match_order(Order& taker, const TakerTerms& terms) {
  const std::optional<CancelReason> cancel_reason = take_liquidity(taker, terms);
  if (taker.open_quantity == 0) {
    return;
  }
  if (cancel_reason) {
    write_canceled(taker, taker.open_quantity, terms.reserve_price, *cancel_reason);
    return;
  }
  // A resting order executes at its own price, so a sell no longer needs its surplus.
  responses_.add_release(compute_notional(terms.reserve_price, taker.open_quantity) -
                         compute_notional(taker.price, taker.open_quantity));
  orders_.insert_order(taker);
}

void Matcher::reduce_order(OrderIndex index, Quantity remaining_quantity, CancelReason reason) {
  Order& order = orders_.get_order(index);
  write_canceled(order, order.open_quantity - remaining_quantity, order.price, reason);
  order.open_quantity = remaining_quantity;
  if (remaining_quantity == 0) {
    orders_.erase_order(index);
  }
}

void Matcher::cancel_orders(AccountIndex account_index, CancelReason reason,
                            InstrumentId instrument_id, Side side) {
  orders_.visit_account_orders(account_index, [&](OrderIndex index) {
    const Order& order = orders_.get_order(index);
    if ((instrument_id == kNoInstrument || instrument_id == order.instrument_id) &&
        (side == Side{} || side == order.side)) {
      reduce_order(index, 0, reason);
    }
  });
}

[[gnu::always_inline]] inline std::optional<CancelReason> Matcher::take_liquidity(
    Order& taker, const TakerTerms& terms) {
  while (taker.open_quantity > 0) {
    const OrderIndex maker_index = orders_.find_match(taker.instrument_id, taker.side, taker.price);
    if (maker_index == kNoOrder) {
      break;
    }
    Order& maker = orders_.get_order(maker_index);
    if (maker.account_index == taker.account_index &&
        terms.self_trade_prevention != SelfTradePrevention::kOff) {
      if (terms.self_trade_prevention == SelfTradePrevention::kCancelNewest) {
        return CancelReason::kSelfTrade;
      }
      reduce_order(maker_index, 0, CancelReason::kSelfTrade);
      continue;
    }
    // P1: the gateway reserved no more than `reserve_price` for each share.
    if (maker.price > terms.reserve_price) {
      return CancelReason::kReservePrice;
    }
    execute_match(maker, taker, terms);
    if (maker.open_quantity == 0) {
      orders_.erase_order(maker_index);
    }
  }
  if (terms.time_in_force == TimeInForce::kImmediateOrCancel) {
    return CancelReason::kImmediateOrCancel;
  }
  return std::nullopt;
}

void Matcher::execute_match(Order& maker, Order& taker, const TakerTerms& terms) {
  const Quantity quantity = std::min(maker.open_quantity, taker.open_quantity);
  MessageQueue& trades = *channels_.prepare_queue(make_sequencer_node());  // A group's is open.
  new (trades.allocate_message<Trade>()) Trade{
      .maker_side = maker.side,
      .taker_side = taker.side,
      .instrument_id = maker.instrument_id,
      .match_number = MatchNumber{++last_match_number_},
      .time = terms.time,
      .quantity = quantity,
      .price = maker.price,
      .maker = {accounts_[maker.account_index].account_id, maker.order_id, maker.price},
      .taker = {accounts_[taker.account_index].account_id, taker.order_id, terms.reserve_price}};
  record_execution(maker, quantity, maker.price, Liquidity::kAdded);
  record_execution(taker, quantity, maker.price, Liquidity::kRemoved);
  match_count_.add();
}

void Matcher::record_execution(Order& order, Quantity quantity, Price price, Liquidity liquidity) {
  order.open_quantity -= quantity;
  order.executed_quantity += quantity;
  EngineAccount& account = accounts_[order.account_index];
  ++account.execution_count;
  account.last_match_number = MatchNumber{last_match_number_};
  responses_.write_response(account, {.outcome = Outcome::kExecuted,
                                      .code = static_cast<std::uint16_t>(liquidity),
                                      .order_id = order.order_id,
                                      .quantity = quantity,
                                      .price = price,
                                      .reference = last_match_number_});
}

void Matcher::write_canceled(const Order& order, Quantity quantity, Price reserve_price,
                             CancelReason reason) {
  responses_.write_response(accounts_[order.account_index],
                            {.outcome = Outcome::kCanceled,
                             .code = static_cast<std::uint16_t>(reason),
                             .order_id = order.order_id,
                             .quantity = quantity,
                             .released = compute_notional(reserve_price, quantity)});
}

}  // namespace kestrel

#include "migrate/v1/matcher.h"

#include <algorithm>

#include "migrate/v1/sequencer_messages.h"

namespace kestrel::v1 {

Matcher::Matcher(const Context& context, EngineAccountTable& accounts, OrderStore& orders,
                 ResponseWriter& responses, ChannelTable& channels)
    : accounts_{accounts},
      orders_{orders},
      responses_{responses},
      channels_{channels},
      last_match_number_{get_engine_base(context)} {}

[[gnu::flatten]] bool Matcher::take_liquidity(EngineAccount& account, Order& taker,
                                              PriceLevels::Key limit, const TakerTerms& terms) {
  const std::optional<CancelReason> cancel_reason = execute_matches(account, taker, limit, terms);
  if (taker.open_quantity > 0 && cancel_reason) {
    write_canceled(account, taker, taker.open_quantity, terms.reserve_price, *cancel_reason);
  }
  return taker.open_quantity > 0 && !cancel_reason;
}

void Matcher::cancel_orders(AccountIndex account_index, CancelReason reason,
                            InstrumentId instrument_id, Side side) {
  orders_.visit_account_orders(account_index, [&](OrderIndex index) {
    const Order& order = orders_.read_order(index);
    if ((instrument_id == kNoInstrument || instrument_id == order.instrument_id) &&
        (side == Side{} || side == order.side)) {
      reduce_order(accounts_[account_index], index, 0, reason);
    }
  });
}

std::optional<CancelReason> Matcher::execute_matches(EngineAccount& account, Order& taker,
                                                     PriceLevels::Key limit,
                                                     const TakerTerms& terms) {
  const PriceLevels& levels = orders_.get_levels();
  while (taker.open_quantity > 0 && levels.has_order_within(limit)) {
    const OrderIndex maker_index = levels.find_best_order(limit.book_index);
    Order& maker = orders_.get_order(maker_index);
    if (maker.account_index == taker.account_index &&
        terms.self_trade_prevention != SelfTradePrevention::kOff) {
      if (terms.self_trade_prevention == SelfTradePrevention::kCancelNewest) {
        return CancelReason::kSelfTrade;
      }
      reduce_order(account, maker_index, 0, CancelReason::kSelfTrade);
      continue;
    }
    // P1: the gateway reserved no more than `reserve_price` for each share.
    if (maker.price > terms.reserve_price) {
      return CancelReason::kReservePrice;
    }
    execute_match(maker, account, taker, terms);
    if (maker.open_quantity == 0) {
      orders_.erase_order(maker, maker_index);
    }
  }
  if (terms.time_in_force == TimeInForce::kImmediateOrCancel) {
    return CancelReason::kImmediateOrCancel;
  }
  return std::nullopt;
}

void Matcher::execute_match(Order& maker, EngineAccount& taker_account, Order& taker,
                            const TakerTerms& terms) {
  EngineAccount& maker_account = accounts_[maker.account_index];
  const Quantity quantity = std::min(maker.open_quantity, taker.open_quantity);
  MessageQueue& trades = *channels_.prepare_queue(make_sequencer_node());  // A group's is open.
  new (trades.allocate_message<Trade>())
      Trade{.maker_side = maker.side,
            .taker_side = taker.side,
            .instrument_id = maker.instrument_id,
            .match_number = MatchNumber{++last_match_number_},
            .time = terms.time,
            .quantity = quantity,
            .price = maker.price,
            .maker = {maker_account.account_id, maker.order_id, maker.price},
            .taker = {taker_account.account_id, taker.order_id, terms.reserve_price}};
  record_execution(maker_account, maker, quantity, maker.price, Liquidity::kAdded);
  record_execution(taker_account, taker, quantity, maker.price, Liquidity::kRemoved);
}

void Matcher::record_execution(EngineAccount& account, Order& order, Quantity quantity, Price price,
                               Liquidity liquidity) {
  order.open_quantity -= quantity;
  order.executed_quantity += quantity;
  ++account.execution_count;
  account.last_match_number = MatchNumber{last_match_number_};
  responses_.write_response(account, {.outcome = Outcome::kExecuted,
                                      .code = static_cast<std::uint16_t>(liquidity),
                                      .order_id = order.order_id,
                                      .quantity = quantity,
                                      .price = price,
                                      .reference = last_match_number_});
}

}  // namespace kestrel::v1

#pragma once

#include "migrate/v1/account_table.h"
#include "migrate/v1/order_store.h"
#include "migrate/v1/response_writer.h"

namespace kestrel::v1 {

/// The terms that apply to an order only while it takes liquidity.
struct TakerTerms {
  Price reserve_price{};
  TimeInForce time_in_force{};
  SelfTradePrevention self_trade_prevention{};
  WallTime time;
};

/// Price-time matching and cancellation, with the responses and trades that they cause.
class Matcher {
 public:
  Matcher(const Context& context, EngineAccountTable& accounts, OrderStore& orders,
          ResponseWriter& responses, ChannelTable& channels);

  /// Executes the accepted order `taker`, which is in slot `index`, then rests or cancels its
  /// remainder.
  void match_order(EngineAccount& account, Order& taker, OrderIndex index,
                   const TakerTerms& terms) {
    const PriceLevels::Key key = orders_.make_key(taker);
    const bool can_rest_at_once = terms.time_in_force == TimeInForce::kDay &&
                                  taker.open_quantity > 0 &&
                                  !orders_.get_levels().has_order_within(key.get_opposite());
    if (!can_rest_at_once && !take_liquidity(account, taker, key.get_opposite(), terms)) {
      return orders_.free_slot(taker, index);
    }
    // A resting order executes at its own price, so a sell no longer needs its surplus.
    responses_.add_release(account, compute_notional(terms.reserve_price, taker.open_quantity) -
                                        compute_notional(taker.price, taker.open_quantity));
    orders_.link_order(taker, index, key);
  }

  /// Cancels all but `remaining_quantity`, which is less than the order's open quantity.
  void reduce_order(EngineAccount& account, OrderIndex index, Quantity remaining_quantity,
                    CancelReason reason) {
    Order& order = orders_.get_order(index);
    write_canceled(account, order, order.open_quantity - remaining_quantity, order.price, reason);
    order.open_quantity = remaining_quantity;
    if (remaining_quantity == 0) {
      orders_.erase_order(order, index);
    }
  }

  /// Cancels the account's orders. kNoInstrument and Side{} select all.
  void cancel_orders(AccountIndex account_index, CancelReason reason,
                     InstrumentId instrument_id = kNoInstrument, Side side = {});

  void save_state(CheckpointWriter& checkpoint) const {
    save_field(checkpoint, last_match_number_);
  }
  void load_state(Bytes& checkpoint) { load_field(checkpoint, last_match_number_); }

 private:
  /// Executes `taker` against the orders within `limit`, and cancels a remainder that must not
  /// rest. Returns whether a remainder is left.
  bool take_liquidity(EngineAccount& account, Order& taker, PriceLevels::Key limit,
                      const TakerTerms& terms);
  /// Returns the reason for which the remainder must not rest, if there is one.
  std::optional<CancelReason> execute_matches(EngineAccount& account, Order& taker,
                                              PriceLevels::Key limit, const TakerTerms& terms);
  void execute_match(Order& maker, EngineAccount& taker_account, Order& taker,
                     const TakerTerms& terms);
  void record_execution(EngineAccount& account, Order& order, Quantity quantity, Price price,
                        Liquidity liquidity);

  void write_canceled(EngineAccount& account, const Order& order, Quantity quantity,
                      Price reserve_price, CancelReason reason) {
    responses_.write_response(account, {.outcome = Outcome::kCanceled,
                                        .code = static_cast<std::uint16_t>(reason),
                                        .order_id = order.order_id,
                                        .quantity = quantity,
                                        .released = compute_notional(reserve_price, quantity)});
  }

  EngineAccountTable& accounts_;
  OrderStore& orders_;
  ResponseWriter& responses_;
  ChannelTable& channels_;
  std::uint64_t last_match_number_;
};

/// Returns the value above which this engine's match numbers and order references start.
[[nodiscard]] inline std::uint64_t get_engine_base(const Context& context) {
  return kestrel::get_engine_base(static_cast<EngineId>(context.node_id.index),
                                  context.genesis.generation);
}

}  // namespace kestrel::v1

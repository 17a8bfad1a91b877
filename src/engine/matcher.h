#pragma once

#include "engine/account_table.h"
#include "engine/order_store.h"
#include "engine/response_writer.h"

namespace kestrel {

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
  Matcher(const NodeContext& context, EngineAccountTable& accounts, OrderStore& orders,
          ResponseWriter& responses, ChannelTable& channels);

  /// Executes an accepted order, then rests or cancels its remainder.
  void match_order(Order& taker, const TakerTerms& terms);

  /// Cancels all but `remaining_quantity`, which is less than the order's open quantity.
  void reduce_order(OrderIndex index, Quantity remaining_quantity, CancelReason reason);

  /// Cancels the account's orders. kNoInstrument and Side{} select all.
  void cancel_orders(AccountIndex account_index, CancelReason reason,
                     InstrumentId instrument_id = kNoInstrument, Side side = {});

  void save_state(CheckpointWriter& checkpoint) const {
    save_field(checkpoint, last_match_number_);
  }
  void load_state(Bytes& checkpoint) { load_field(checkpoint, last_match_number_); }

 private:
  /// Returns the reason for which the remainder must not rest, if there is one.
  std::optional<CancelReason> take_liquidity(Order& taker, const TakerTerms& terms);
  void execute_match(Order& maker, Order& taker, const TakerTerms& terms);
  void record_execution(Order& order, Quantity quantity, Price price, Liquidity liquidity);
  void write_canceled(const Order& order, Quantity quantity, Price reserve_price,
                      CancelReason reason);

  EngineAccountTable& accounts_;
  OrderStore& orders_;
  ResponseWriter& responses_;
  ChannelTable& channels_;
  Metric& match_count_;
  std::uint64_t last_match_number_;
};

/// Returns the value above which this engine's match numbers and order references start.
[[nodiscard]] inline std::uint64_t get_engine_base(const NodeContext& context) {
  return get_engine_base(static_cast<EngineId>(context.node_id.index), context.genesis.generation);
}

}  // namespace kestrel

#pragma once

#include <optional>

#include "core/position_changes.h"
#include "engine/account_table.h"
#include "engine/auction_book.h"
#include "engine/feed_writer.h"
#include "engine/last_trades.h"
#include "engine/order_store.h"
#include "engine/response_writer.h"
#include "engine/step_queue.h"

namespace kestrel {

/// An accepted order that does not rest yet, with the terms that apply only until it does.
struct Taker {
  EngineAccount& account;
  Order& order;
  OrderIndex index = kNoOrder;  // Of `order`.
  PriceLevels::Key key;
  Price reserve_price{};
  ExecutionPolicy policy;
  SelfTradePrevention self_trade_prevention{};
  MessageType request_type{};
  WallTime time;
};

struct MatchTerms {
  Quantity quantity = 0;
  Price price{};
  CrossType cross{};
  WallTime time;
};

/// Price-time matching and cancellation, with the responses and trades that they cause.
class Matcher {
 public:
  Matcher(const NodeContext& context, EngineAccountTable& accounts, OrderStore& orders,
          AuctionBook& book, LastTrades& last_trades, ResponseWriter& responses, FeedWriter& feed,
          ChannelTable& channels, StepQueue& steps);

  /// Executes the order, rests or cancels its remainder, and completes its request. A sweep that
  /// exceeds the slice continues as a step.
  void match_order(const Taker& taker) {
    if (!taker.policy.can_rest() || taker.order.open_quantity == 0 || has_maker(taker)) {
      return take_liquidity(
          Taker{taker});  // The copy keeps `taker` in registers on the other path.
    }
    rest_order(taker);
    responses_.complete_request(taker.request_type);
  }

  // The parts of match_order. No slice may end between an order's last response and finish_order.

  [[nodiscard]] bool has_maker(const Taker& taker) const {
    return taker.order.open_quantity > 0 &&
           orders_.get_levels().has_order_within(taker.key.get_opposite());
  }
  /// Meets the best maker, which exists. Returns the reason for which the taker's remainder is
  /// canceled, if there is one.
  std::optional<CancelReason> match_best_order(const Taker& taker);
  /// Rests or cancels the remainder, and completes the request.
  void finish_order(const Taker& taker, std::optional<CancelReason> cancel_reason);

  /// Cancels all but `remaining_quantity`, which is less than the order's open quantity. The order
  /// keeps its priority.
  void reduce_order(EngineAccount& account, OrderIndex index, Quantity remaining_quantity,
                    CancelReason reason) {
    Order& order = orders_.get_order(index);
    write_canceled(account, order, order.open_quantity - remaining_quantity,
                   book_.get_reserve_price(order, index), reason);
    set_open_quantity(order, index, remaining_quantity);
  }
  void cancel_order(OrderIndex index, CancelReason reason) {
    const Order& order = orders_.read_order(index);
    EngineAccount& account = accounts_[order.account_index];
    if (reason == CancelReason::kExpired) {
      responses_.record_expiry(account, last_trades_.get_day_number(), order.order_id);
    }
    reduce_order(account, index, 0, reason);
  }
  /// Lowers it in the books and on the feed. The caller releases the difference.
  void set_open_quantity(Order& order, OrderIndex index, Quantity remaining_quantity) {
    book_.on_reduction(order, index, remaining_quantity);
    if (!order.flags.is_waiting()) [[likely]] {
      feed_.reduce_order(order, remaining_quantity);
    }
    orders_.reduce_order(order, index, remaining_quantity);
  }

  /// Makes the remainder wait for an auction with its whole reservation, and completes the request.
  void hide_order(const Taker& taker);
  /// Displays a waiting order, and releases what it has reserved above its limit.
  void display_order(OrderIndex index);
  /// Executes two resting orders in an auction. Both have reserved at least `terms.price`.
  void execute_cross(OrderIndex sell_index, OrderIndex buy_index, const MatchTerms& terms);
  /// Tells the owner what a waiting order reserves, if that exceeds its limit.
  void report_reservation(OrderIndex index);

  [[nodiscard]] MatchNumber allocate_match_number() { return MatchNumber{++last_match_number_}; }
  [[nodiscard]] MatchNumber get_last_match_number() const {
    return MatchNumber{last_match_number_};
  }

  /// They have a checkpoint section of their own.
  [[nodiscard]] PositionChanges& get_position_changes() { return position_changes_; }
  [[nodiscard]] const PositionChanges& get_position_changes() const { return position_changes_; }

  void save_state(CheckpointWriter& checkpoint) const {
    save_field(checkpoint, last_match_number_);
  }
  void load_state(Bytes& checkpoint) { load_field(checkpoint, last_match_number_); }

 private:
  void rest_order(const Taker& taker) {
    // A resting order executes at its own price, so a sell no longer needs its surplus.
    responses_.release_surplus(
        taker.account,
        compute_surplus(taker.reserve_price, taker.order.price, taker.order.open_quantity));
    orders_.link_order(taker.order, taker.index, taker.key);
    feed_.add_order(taker.order);
  }

  void take_liquidity(const Taker& taker);
  /// Meets the best maker, which exists. Returns true once it has completed the request.
  bool advance_sweep(const Taker& taker);
  void execute_match(Order& maker, const Taker& taker);
  void write_trade(const EngineAccount& maker_account, const Order& maker,
                   const EngineAccount& taker_account, const Order& taker, const MatchTerms& terms);
  void record_execution(EngineAccount& account, Order& order, Price reserve_price,
                        Quantity quantity, Price price, Liquidity liquidity);

  [[nodiscard]] static Money compute_surplus(Price reserve_price, Price price, Quantity quantity) {
    return Money{(std::int64_t{to_underlying(reserve_price)} - to_underlying(price)) * quantity};
  }

  void write_canceled(EngineAccount& account, const Order& order, Quantity quantity,
                      Price reserve_price, CancelReason reason) {
    responses_.write_change(account, order,
                            {.outcome = Outcome::kCanceled,
                             .code = static_cast<std::uint16_t>(reason),
                             .quantity = quantity,
                             .operand = to_underlying(reserve_price),
                             .released = compute_notional(reserve_price, quantity)});
  }

  EngineAccountTable& accounts_;
  OrderStore& orders_;
  AuctionBook& book_;
  LastTrades& last_trades_;
  ResponseWriter& responses_;
  FeedWriter& feed_;
  ChannelTable& channels_;
  StepQueue& steps_;
  Metric& match_count_;
  std::uint64_t last_match_number_;
  PositionChanges position_changes_;
};

/// Returns the value above which this engine's match numbers and order references start.
[[nodiscard]] inline std::uint64_t get_engine_base(const NodeContext& context) {
  return get_engine_base(static_cast<EngineId>(context.node_id.index), context.genesis.generation);
}

}  // namespace kestrel

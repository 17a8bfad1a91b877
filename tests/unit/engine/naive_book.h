#pragma once

#include <algorithm>
#include <list>
#include <string>
#include <utility>
#include <vector>

#include "wire/order_messages.h"

namespace kestrel {

/// The reference for property tests: one list in arrival order, searched linearly. It reports each
/// execution and cancel as text, and keeps no reservations.
class NaiveBook {
 public:
  struct NaiveOrder {
    EnterRequest terms;  // `quantity` is the open quantity.
    Quantity executed_quantity = 0;
  };

  void on_request(const EnterRequest& request) { match_order({request}); }

  void on_request(const ReplaceRequest& request) {
    const auto original = find_order(request.account_id, request.original_order_id);
    if (original == orders_.end()) {
      return;
    }
    NaiveOrder order = *original;
    orders_.erase(original);
    order.terms.order_id = request.order_id;
    order.terms.quantity =
        std::max(request.quantity, order.executed_quantity) - order.executed_quantity;
    order.terms.price = request.price;
    order.terms.reserve_price = request.reserve_price;
    order.terms.self_trade_prevention = request.self_trade_prevention;
    match_order(order);
  }

  void on_request(const CancelRequest& request) {
    const auto order = find_order(request.account_id, request.order_id);
    if (order != orders_.end() && order->terms.quantity > request.quantity) {
      cancel_quantity(*order, order->terms.quantity - request.quantity);
    }
    erase_closed_orders();
  }

  void on_request(const ModifyRequest& request) {
    EnterRequest& terms = find_order(request.account_id, request.order_id)->terms;
    if (is_buy(unpack_side(terms.side)) == is_buy(request.side)) {
      terms.side = pack_side(request.side);
      terms.quantity = std::min<Quantity>(terms.quantity, request.quantity);
    }
    erase_closed_orders();
  }

  void on_request(const MassCancelRequest& request) {
    for (NaiveOrder& order : orders_) {
      if (order.terms.account_id == request.account_id &&
          (request.instrument_id == kNoInstrument ||
           order.terms.instrument_id == request.instrument_id) &&
          (request.side == Side{} || unpack_side(order.terms.side) == request.side)) {
        cancel_quantity(order, order.terms.quantity);
      }
    }
    erase_closed_orders();
  }

  std::vector<std::string> take_reports() { return std::exchange(reports_, {}); }
  [[nodiscard]] const std::list<NaiveOrder>& get_orders() const { return orders_; }

  /// A cancel has price 0.
  static std::string format_report(AccountId account_id, OrderId order_id, Quantity quantity,
                                   Price price) {
    return fmt::format("{}/{} {}@{}", account_id, order_id, quantity, price);
  }

 private:
  std::list<NaiveOrder>::iterator find_order(AccountId account_id, OrderId order_id) {
    return std::ranges::find_if(orders_, [&](const NaiveOrder& order) {
      return order.terms.account_id == account_id && order.terms.order_id == order_id;
    });
  }

  NaiveOrder* find_best_maker(const EnterRequest& taker) {
    const auto is_better = [&](Price left, Price right) {
      return is_buy(unpack_side(taker.side)) ? left < right : left > right;
    };
    NaiveOrder* best = nullptr;
    for (NaiveOrder& order : orders_) {
      const EnterRequest& maker = order.terms;
      if (maker.instrument_id == taker.instrument_id &&
          is_buy(unpack_side(maker.side)) != is_buy(unpack_side(taker.side)) &&
          !is_better(taker.price, maker.price) &&
          (best == nullptr || is_better(maker.price, best->terms.price))) {
        best = &order;
      }
    }
    return best;
  }

  void match_order(NaiveOrder taker) {
    while (taker.terms.quantity > 0) {
      NaiveOrder* maker = find_best_maker(taker.terms);
      if (maker == nullptr && taker.terms.policy == ExecutionPolicy{}) {
        orders_.push_back(taker);
        return;
      }
      const bool is_self_trade =
          maker != nullptr && maker->terms.account_id == taker.terms.account_id;
      const auto prevention =
          is_self_trade ? taker.terms.self_trade_prevention : SelfTradePrevention::kOff;
      if (prevention == SelfTradePrevention::kCancelOldest) {
        cancel_quantity(*maker, maker->terms.quantity);
      } else if (maker == nullptr || prevention == SelfTradePrevention::kCancelNewest ||
                 maker->terms.price > taker.terms.reserve_price) {
        cancel_quantity(taker, taker.terms.quantity);
      } else {
        execute_match(*maker, taker);
      }
      erase_closed_orders();
    }
  }

  void execute_match(NaiveOrder& maker, NaiveOrder& taker) {
    const Quantity quantity = std::min(maker.terms.quantity, taker.terms.quantity);
    for (NaiveOrder* order : {&maker, &taker}) {
      order->terms.quantity -= quantity;
      order->executed_quantity += quantity;
      reports_.push_back(format_report(order->terms.account_id, order->terms.order_id, quantity,
                                       maker.terms.price));
    }
  }

  void cancel_quantity(NaiveOrder& order, Quantity quantity) {
    order.terms.quantity -= quantity;
    reports_.push_back(format_report(order.terms.account_id, order.terms.order_id, quantity, {}));
  }

  void erase_closed_orders() {
    orders_.remove_if([](const NaiveOrder& order) { return order.terms.quantity == 0; });
  }

  std::list<NaiveOrder> orders_;
  std::vector<std::string> reports_;
};

}  // namespace kestrel

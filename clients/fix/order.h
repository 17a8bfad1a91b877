#pragma once

#include <string>

#include "wire/ouch_messages.h"

namespace kestrel::fix {

/// Values of OrdStatus (39).
enum class OrderStatus : char {
  kNew = '0',
  kPartiallyFilled = '1',
  kFilled = '2',
  kDoneForDay = '3',
  kCanceled = '4',
  kPendingCancel = '6',
  kRejected = '8',
  kPendingNew = 'A',
  kExpired = 'C',
  kPendingReplace = 'E',
};

/// The fields that a replace changes.
struct OrderTerms {
  OrderId order_id{};  // The OUCH UserRefNum.
  std::string client_order_id;
  Quantity quantity = 0;  // Includes executions, in both FIX and OUCH.
  Price price{};
  TimeInForce time_in_force = TimeInForce::kDay;
};

/// An order and its replacements. At most one cancel or replace is pending.
struct Order {
  OrderId chain_id{};                             // The first UserRefNum, and the FIX OrderID.
  OrderStatus status = OrderStatus::kPendingNew;  // Never kPendingCancel or kPendingReplace.
  std::string symbol;
  Side side = Side::kBuy;
  Quantity open_quantity = 0;
  Quantity executed_quantity = 0;
  // The executions behind AvgPx. They are all executions unless history was unavailable.
  Quantity reported_quantity = 0;
  Money reported_notional;
  std::string cancel_client_order_id;  // Empty unless a cancel is pending.
  OrderTerms terms;
  OrderTerms new_terms;  // Its order_id is 0 unless a replace is pending.

  [[nodiscard]] bool is_open() const { return open_quantity > 0; }
  [[nodiscard]] bool has_pending_cancel() const { return !cancel_client_order_id.empty(); }
  [[nodiscard]] bool has_pending_replace() const { return new_terms.order_id != OrderId{}; }

  /// Also derives the status, so set `executed_quantity` and `terms` first.
  void set_open_quantity(Quantity quantity) {
    open_quantity = quantity;
    if (is_open()) {
      status = executed_quantity > 0 ? OrderStatus::kPartiallyFilled : OrderStatus::kNew;
    } else {
      status = executed_quantity >= terms.quantity ? OrderStatus::kFilled : OrderStatus::kCanceled;
    }
  }
};

[[nodiscard]] inline OrderTerms make_terms(const ouch::EnterOrder& entry,
                                           const std::string& client_order_id) {
  return {entry.order_id, client_order_id, entry.quantity, static_cast<Price>(entry.price),
          entry.time_in_force};
}

[[nodiscard]] inline Order make_order(const ouch::EnterOrder& entry,
                                      const std::string& client_order_id) {
  return {.chain_id = entry.order_id,
          .symbol = std::string{trim_text(entry.symbol)},
          .side = entry.side,
          .open_quantity = entry.quantity,
          .terms = make_terms(entry, client_order_id)};
}

}  // namespace kestrel::fix

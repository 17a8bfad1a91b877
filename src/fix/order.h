#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>

#include "fix/engine/message.h"
#include "fix/order_identity.h"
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

/// Values of TimeInForce (59).
enum class OrderDuration : char {
  kDay = '0',
  kAtTheOpening = '2',
  kImmediateOrCancel = '3',
  kFillOrKill = '4',
  kAtTheClose = '7',
};

inline constexpr const char* kParticipateDoNotInitiate = "6";  // The ExecInst (18) for post-only.

[[nodiscard]] constexpr Quantity subtract_saturating(Quantity left, Quantity right) {
  return left - std::min(left, right);
}

/// The fields that a replace changes.
struct OrderTerms {
  OrderId order_id{};  // The OUCH UserRefNum.
  std::string client_order_id;
  Quantity quantity = 0;  // Includes executions, in both FIX and OUCH.
  Price price{};          // ouch::kMarketPrice for a market order.
  OrderDuration time_in_force = OrderDuration::kDay;
  Message echoed_fields;  // Every report of the order has these. They include ExecInst and MinQty.
  WallTime request_time;  // When the adapter sent the request; WallTime{} if unknown.

  bool operator==(const OrderTerms&) const = default;

  [[nodiscard]] bool is_market() const { return ouch::is_market_price(to_underlying(price)); }
  [[nodiscard]] bool is_auction_only() const {
    return time_in_force == OrderDuration::kAtTheOpening ||
           time_in_force == OrderDuration::kAtTheClose;
  }
  [[nodiscard]] bool is_post_only() const { return echoed_fields.contains(Tag::kExecInst); }
  [[nodiscard]] std::optional<WallTime> get_request_time() const {
    return request_time == WallTime{} ? std::nullopt : std::optional{request_time};
  }
};

inline constexpr int kUnknownGeneration = -1;

/// An order and its replacements. At most one OrderCancelRequest or replace is pending.
struct Order {
  std::uint64_t key = 0;          // Rises through a login's orders, and is never reused.
  std::int64_t day_index = 0;     // LoginStore::get_day_index when it was last known to be live.
  std::uint32_t trading_day = 0;  // The exchange's number of that day; 0 if unknown.
  int generation = kUnknownGeneration;  // Of the cluster. A new one forgets all UserRefNums.
  std::string fix_order_id;
  std::string ouch_client_order_id;  // Padded. Empty for an order from database version 1 or 2.
  /// The order reference with which another client's order was restated. 0 for an order of this
  /// adapter, and for one from database version 5 or earlier.
  std::uint64_t imported_reference = 0;
  OrderStatus status = OrderStatus::kPendingNew;  // Never kPendingCancel or kPendingReplace.
  std::string symbol;
  Side side = Side::kBuy;
  char capacity = 0;  // 0 for an order from database version 1.
  Quantity open_quantity = 0;
  Quantity executed_quantity = 0;
  // The executions whose prices are known.
  Quantity reported_quantity = 0;
  Money reported_notional;
  std::string cancel_client_order_id;  // Empty unless an OrderCancelRequest is pending.
  bool is_mass_canceled = false;
  bool has_ambiguous_execution = false;  // It may be that of another client's order.
  OrderTerms terms;
  OrderTerms new_terms;  // Its order_id is 0 unless a replace is pending.

  bool operator==(const Order&) const = default;

  [[nodiscard]] bool is_open() const { return open_quantity > 0; }
  [[nodiscard]] bool has_pending_cancel() const { return !cancel_client_order_id.empty(); }
  [[nodiscard]] bool has_pending_replace() const { return new_terms.order_id != OrderId{}; }
  /// A replace that only lowers the quantity is an OUCH Cancel, which keeps the order's priority.
  [[nodiscard]] bool has_pending_reduction() const { return new_terms.order_id == terms.order_id; }

  /// Returns whether the order is already within the OrderQty of a pending reduction.
  [[nodiscard]] bool has_pending_rename() const {
    return has_pending_reduction() && executed_quantity + open_quantity <= new_terms.quantity;
  }

  /// Returns the open quantity that the pending requests allow, if any of them limits it.
  [[nodiscard]] std::optional<Quantity> get_open_quantity_limit() const {
    if (has_pending_cancel() || is_mass_canceled) {
      return 0;
    }
    if (has_pending_reduction()) {
      return subtract_saturating(new_terms.quantity, executed_quantity);
    }
    return std::nullopt;
  }

  /// Returns whether no other order can match this one, on any day.
  [[nodiscard]] bool has_unique_identity() const {
    return imported_reference != 0 || ouch_client_order_id == make_ouch_client_order_id(key);
  }

  /// Returns the ClOrdID of this adapter's OUCH requests for the order.
  [[nodiscard]] std::string get_request_client_order_id() const {
    return has_unique_identity() ? make_ouch_client_order_id(key) : ouch_client_order_id;
  }

  /// Returns whether the OUCH order with `entry` and `reference` may be this one, with
  /// `candidate_terms`. Another client of the account may have used the same UserRefNum.
  [[nodiscard]] bool matches_entry(const OrderTerms& candidate_terms, const ouch::EnterOrder& entry,
                                   std::uint64_t reference) const {
    if (imported_reference != 0 && imported_reference == reference) {
      return true;
    }
    const std::string expected_id = get_request_client_order_id();
    const std::string_view entry_id{entry.client_order_id.data(), entry.client_order_id.size()};
    return symbol == trim_text(entry.symbol) && is_buy(side) == is_buy(entry.side) &&
           ouch::is_same_price(to_underlying(candidate_terms.price), entry.price) &&
           (expected_id.empty() || expected_id == entry_id);
  }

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
  OrderTerms terms{entry.order_id, client_order_id, entry.quantity, static_cast<Price>(entry.price),
                   static_cast<OrderDuration>(entry.time_in_force)};
  if (entry.cross != 'N') {
    terms.time_in_force =
        entry.cross == 'C' ? OrderDuration::kAtTheClose : OrderDuration::kAtTheOpening;
  }
  if (entry.post_only == ouch::kPostOnly) {
    terms.echoed_fields.emplace(Tag::kExecInst, kParticipateDoNotInitiate);
  }
  return terms;
}

/// An accepted OrderMassCancelRequest, which is applied to the open orders in slices.
struct MassCancel {
  Message report;  // Also holds the filter: Symbol and Side.
  std::uint64_t last_order_key = 0;
  std::uint64_t order_count = 0;

  bool operator==(const MassCancel&) const = default;
};

}  // namespace kestrel::fix

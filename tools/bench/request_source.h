#pragma once

#include "bench/run_time.h"
#include "client/lookup_step.h"
#include "core/money.h"
#include "core/order.h"
#include "core/padded_text.h"

namespace kestrel::bench {

/// The first three are orders. kMove makes the account's session log in at another gateway.
enum class Action : std::uint8_t { kNew, kCancel, kReplace, kMassCancel, kMove };

/// Numbers the accounts of one load thread from 0, in the order of its logins.
using AccountSlot = std::uint32_t;

struct ScheduledRequest {
  RunTime time{};
  Symbol symbol{};
  AccountSlot account_slot = 0;
  OrderId order_id{};
  OrderId original_order_id{};  // Of a replace.
  Price price{};
  Quantity quantity = 0;
  Action action = Action::kNew;
  Side side = Side::kBuy;
  TimeInForce time_in_force = TimeInForce::kDay;
};

/// What the clients of a load thread know about their orders.
class OrderView {
 public:
  virtual ~OrderView() = default;

  [[nodiscard]] virtual OrderId get_next_order_id(AccountSlot slot) const = 0;
  /// False while the order is queued, unanswered or open.
  [[nodiscard]] virtual bool is_order_closed(AccountSlot slot, OrderId order_id) const = 0;
  /// Returns whether requests wait because a connection takes no more.
  [[nodiscard]] virtual bool has_backlog() const { return false; }
  [[nodiscard]] virtual RunTime get_run_time() const { return {}; }
  /// Precedes the steps of prefetch_order.
  virtual void prefetch_slot(AccountSlot /*slot*/) const {}
  /// Announces a likely request for the order, which need not exist yet. Affects only speed.
  virtual void prefetch_order(AccountSlot /*slot*/, OrderId /*order_id*/,
                              LookupStep /*step*/) const {}
};

/// The requests of one load thread, in time order.
class RequestSource {
 public:
  virtual ~RequestSource() = default;

  /// Called once, after all accounts have logged in.
  virtual void on_start(const OrderView& /*orders*/) {}
  /// Returns the time of the next request, or kNever after the last one.
  [[nodiscard]] virtual RunTime get_next_time() const = 0;
  virtual ScheduledRequest take_request(const OrderView& orders) = 0;
};

}  // namespace kestrel::bench

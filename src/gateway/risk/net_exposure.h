#pragma once

#include <array>

#include "stream/account_ledger.h"
#include "wire/order_messages.h"

namespace kestrel {

/// The counters of FenceReply for one account under one epoch, summed over the engines.
///
/// Approvals raise them, and engine responses only lower them, so lag can only overstate a side's
/// exposure. The day's trade reports are not read, only its breaks. See journal/net-limits.md.
class NetExposure {
 public:
  void add_fence_reply(const FenceReply& reply) {
    counters_[1] += reply.buy_counter;
    counters_[0] += reply.sell_counter;
  }

  void reserve_amount(bool is_buy, Money amount) { counters_[is_buy] += amount; }

  /// `is_buy` is the side of the response's order or, for a refusal, of its request.
  void apply_response(const OrderResponse& response, bool is_buy) {
    Money released = response.released;
    if (response.outcome == Outcome::kExecuted) {
      counters_[!is_buy] -= compute_notional(response.get_price(), response.quantity);
    } else if (response.outcome == Outcome::kCanceled && is_buy) {
      released = compute_notional(response.get_price(), response.quantity);
      counters_[0] -= response.released - released;  // The surplus of the sell that caused it.
    }
    counters_[is_buy] -= released;
  }

  /// A break is a control, so its stream event may raise a counter.
  void apply_break(bool is_buy, Money value) {
    counters_[is_buy] -= value;
    counters_[!is_buy] += value;
  }

  /// Returns the side's open orders plus its fills of the day, less the other side's. Valid once
  /// every engine's fence reply has been added.
  [[nodiscard]] Money get_exposure(const AccountLedger& ledger, bool is_buy) const {
    const MoneyCounter carried = ledger.carried_position;
    return counters_[is_buy] - (is_buy ? carried : MoneyCounter{-carried.units});
  }

 private:
  std::array<MoneyCounter, 2> counters_;  // For sells, and for buys.
};

}  // namespace kestrel

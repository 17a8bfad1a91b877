#include "gateway/risk/risk_check.h"

#include <algorithm>

namespace kestrel::gateway {

std::optional<RejectReason> RiskCheck::check_shortfall(Usage required, bool is_buy,
                                                       const OrderTracker& orders) const {
  const std::optional<Usage> releasable = orders.get_releasable();
  const std::int64_t max_count = required.order_count > 0 ? ledger_.limits.max_open_orders : 0;
  const std::int64_t order_count = get_order_count_in_order(orders);
  if (max_count != 0 && order_count >= max_count) {
    // A taker may also fill the account's own orders.
    const bool may_fit = !releasable || orders.has_pending_takers() ||
                         order_count - releasable->order_count < max_count;
    return may_fit ? std::nullopt : std::optional{RejectReason::kOpenOrderLimit};
  }
  // In net mode, an unanswered order of the other side can credit at most what it may release.
  const Money available = get_available_in_order(is_buy, orders);
  if ((!ledger_.is_net() && required.amount > (ledger_.balance - ledger_.filled).units) ||
      (releasable && required.amount > available.units + releasable->amount)) {
    return RejectReason::kInsufficientBalance;
  }
  return std::nullopt;
}

void RiskCheck::apply_to_sides(const EngineResponse& response) {
  const OrderResponse& message = response.message;
  if (message.outcome != Outcome::kRejected && message.outcome != Outcome::kIgnored) {
    net_exposure_.apply_response(message, message.is_buy);
  } else if (response.request) {
    net_exposure_.apply_response(message, response.request->is_buy);
  }
}

Money RiskCheck::get_exposure(bool is_buy) const {
  return ledger_.is_net() && !are_side_counters_invalid_
             ? net_exposure_.get_exposure(ledger_, is_buy) + exposure_.get_pending_withdrawals()
             : ledger_.filled + get_reserved();
}

bool RiskCheck::reserve_withdrawal(const Transfer& withdrawal, const OrderTracker& orders) {
  if (withdrawal.amount >
      std::min(get_available_in_order(true, orders), get_available_in_order(false, orders))) {
    return false;
  }
  exposure_.reserve_withdrawal(withdrawal.amount);
  withdrawals_.push_back(withdrawal);
  return true;
}

void RiskCheck::release_withdrawal(RequestId request_id) {
  const auto withdrawal = std::ranges::find(withdrawals_, request_id, &Transfer::request_id);
  if (withdrawal != withdrawals_.end()) {
    exposure_.release_withdrawal(withdrawal->amount);
    withdrawals_.erase(withdrawal);
  }
}

void RiskCheck::reset_exposure() {
  exposure_ = {};
  net_exposure_ = {};
  are_side_counters_invalid_ = false;
  withdrawals_.clear();
}

}  // namespace kestrel::gateway

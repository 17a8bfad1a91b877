#include "gateway/risk/risk_check.h"

#include <algorithm>

namespace kestrel::gateway {

std::optional<RejectReason> RiskCheck::check_shortfall(Usage required,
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
  const Money available = get_available_in_order(orders);
  if (required.amount > (ledger_.balance - ledger_.filled).units ||
      (releasable && required.amount > available.units + releasable->amount)) {
    return RejectReason::kInsufficientBalance;
  }
  return std::nullopt;
}

bool RiskCheck::reserve_withdrawal(const Transfer& withdrawal, const OrderTracker& orders) {
  if (withdrawal.amount > get_available_in_order(orders)) {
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
  withdrawals_.clear();
}

}  // namespace kestrel::gateway

#include "checker/refusal_check.h"

#include "core/decimal.h"

namespace kestrel::history {
namespace {

constexpr std::size_t kMinPruneSize = 8;
constexpr std::size_t kMaxRefusalCount = 1 << 16;

/// Returns the least that a gateway has to reserve for `order`, if the history shows it.
std::optional<Money> compute_required_amount(OrderTable& orders, const Order& order) {
  if (order.is_ambiguous || order.quantity > kMaxQuantity || order.is_market()) {
    return std::nullopt;
  }
  if (order.original_id == OrderId{}) {
    return compute_notional(order.price, order.quantity);
  }
  const Order* original = orders.find_order(order.original_id);
  if (original == nullptr || original->state != OrderState::kOpen) {
    return std::nullopt;
  }
  const Quantity open_quantity =
      order.quantity - std::min(order.quantity, original->executed_quantity);
  const Quantity kept_quantity = std::min(original->open_quantity, original->cancel_quantity);
  return compute_notional(order.price, open_quantity) -
         compute_notional(original->price, kept_quantity);
}

/// A Replace has the side of its original.
Side get_side(OrderTable& orders, const Order& order) {
  const Order* const original =
      order.original_id == OrderId{} ? nullptr : orders.find_order(order.original_id);
  return original == nullptr ? order.side : original->side;
}

/// Returns the index of the oldest request that may yet change the exposure.
RequestIndex find_oldest_pending_request(OrderTable& orders) {
  RequestIndex oldest_index = UINT32_MAX;
  for (const Order& order : orders.get_orders()) {
    if (orders.is_awaiting_answer(order) || (order.is_immediate && order.open_quantity > 0)) {
      oldest_index = std::min(oldest_index, order.request_index);
    } else if (order.has_pending_cancel()) {
      oldest_index = std::min(oldest_index, order.cancel_request_index);
    }
  }
  return oldest_index;
}

Money clamp_to_balance(WithdrawalSum sum) {
  return Money{static_cast<std::int64_t>(std::clamp<WithdrawalSum>(sum, 0, kMaxBalance.units))};
}

bool is_replayed(const AccountState& account, Sequence sequence) {
  return account.shard.has_stream() && sequence <= account.shard.stream_sequence &&
         account.replay.has_baseline();
}

}  // namespace

void RefusalCheck::on_balance_reject(AccountState& account, const Order& order, Sequence sequence) {
  const auto required_amount = compute_required_amount(account.orders, order);
  if (!required_amount || !account.shard.has_stream()) {
    account.skip_check();
    return;
  }
  if (refusals_.size() >= prune_size_) {
    prune_refusals(account);
  }
  refusals_.push_back({.order_id = order.id,
                       .request_index = order.request_index,
                       .sequence = sequence,
                       .exposure = account.get_exposure() - sum_later_cancels(order.request_index),
                       .required_amount = *required_amount,
                       .is_buy = is_buy(get_side(account.orders, order))});
}

void RefusalCheck::on_cancel(AccountState& account, RequestIndex cause_index,
                             const Exposure& amount) {
  on_exposure_change(cause_index, amount);
  if (cancels_.size() >= cancel_prune_size_) {
    const RequestIndex oldest_pending_index = find_oldest_pending_request(account.orders);
    std::erase_if(cancels_, [&](const Cancel& cancel) {
      return cancel.request_index < oldest_pending_index;
    });
    cancel_prune_size_ =
        kMinPruneSize + 2 * cancels_.size() + account.orders.get_orders().size() / 2;
  }
  cancels_.push_back({cause_index, amount});
}

Exposure RefusalCheck::sum_later_cancels(RequestIndex request_index) const {
  Exposure sum;
  for (const Cancel& cancel : cancels_) {
    sum += cancel.request_index > request_index ? cancel.exposure_change : Exposure{};
  }
  return sum;
}

void RefusalCheck::on_request_in_doubt(const AccountState& account, RequestIndex request_index) {
  while (!refusals_.empty() && refusals_.back().request_index > request_index) {
    refusals_.pop_back();
    account.skip_check();
  }
}

void RefusalCheck::on_withdrawal_request(Money amount) {
  requested_withdrawals_ += std::clamp(amount, Money{}, kMaxBalance).units;
}

void RefusalCheck::on_withdrawals_settled(Sequence sequence) {
  for (auto refusal = refusals_.rbegin();
       refusal != refusals_.rend() && refusal->last_concurrent_sequence == kMaxSequence;
       ++refusal) {
    refusal->last_concurrent_sequence = std::max(sequence, refusal->sequence);
  }
}

void RefusalCheck::finish_checks(AccountState& account) {
  for (const Order& order : account.orders.get_orders()) {
    if (account.orders.is_awaiting_answer(order)) {
      on_request_in_doubt(account, order.request_index);
    }
  }
  for (const Refusal& refusal : refusals_) {
    check_refusal(account, refusal);
  }
}

Money RefusalCheck::compute_available_amount(const AccountState& account,
                                             const Refusal& refusal) const {
  const AccountReplay& replay = account.replay;
  const Money concurrent_withdrawals =
      clamp_to_balance(replay.get_withdrawn_amount(refusal.last_concurrent_sequence) -
                       replay.get_withdrawn_amount(refusal.sequence));
  const Money uncommitted_withdrawals =
      clamp_to_balance(requested_withdrawals_ - replay.get_withdrawn_amount(kMaxSequence));
  const Exposure available =
      replay.get_highest_limit(refusal.sequence, refusal.sequence) - refusal.exposure;
  const bool is_net = replay.has_net_mode(refusal.sequence, refusal.sequence);
  const Money concurrent_breaks =
      is_net ? replay.sum_later_breaks(refusal.sequence, !refusal.is_buy) : Money{};
  return available.get_amount(is_net, refusal.is_buy) - concurrent_breaks - concurrent_withdrawals -
         uncommitted_withdrawals;
}

void RefusalCheck::check_refusal(const AccountState& account, const Refusal& refusal) const {
  if (!is_replayed(account, refusal.sequence) ||
      account.may_have_hidden_reservation(account.shard.has_had_call) ||
      (!account.has_all_executions &&
       account.replay.has_net_mode(refusal.sequence, refusal.sequence))) {
    account.skip_check();
    return;
  }
  const Money available_amount = compute_available_amount(account, refusal);
  if (refusal.required_amount <= available_amount) {
    account.add_violation(Promise::kNoWrongRefusal, refusal.order_id,
                          "required {}, and {} was available at sequence {}",
                          format_money(refusal.required_amount), format_money(available_amount),
                          refusal.sequence);
  }
}

// A refusal that seems wrong is kept to the end, because a later event may still justify it.
void RefusalCheck::prune_refusals(AccountState& account) {
  const RequestIndex oldest_pending_index = find_oldest_pending_request(account.orders);
  std::erase_if(refusals_, [&](const Refusal& refusal) {
    return refusal.request_index < oldest_pending_index && is_replayed(account, refusal.sequence) &&
           refusal.required_amount > compute_available_amount(account, refusal);
  });
  if (refusals_.size() > kMaxRefusalCount) {
    const auto end = refusals_.end() - kMaxRefusalCount;
    std::for_each(refusals_.begin(), end,
                  [&](const Refusal& refusal) { check_refusal(account, refusal); });
    refusals_.erase(refusals_.begin(), end);
  }
  // Amortizes both scans.
  prune_size_ = kMinPruneSize + 2 * refusals_.size() + account.orders.get_orders().size() / 8;
}

}  // namespace kestrel::history

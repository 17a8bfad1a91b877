#include "gateway/hold_queues.h"

#include <algorithm>

#include "gateway/session.h"

namespace kestrel::gateway {
namespace {

constexpr Duration kExpiryInterval = 2ms;
// Per interval. A scan that outlasts the interval would run in every poll, delay the stream, and
// prolong the gap that caused the holds.
constexpr std::size_t kMaxExpiryAccountCount = 512;
constexpr std::size_t kMinQueueCapacity = 4;
constexpr std::size_t kMaxIdleQueueCapacity = 32;
// A session that exceeds both limits is closed, because OUCH cannot reject a cancel.
constexpr std::size_t kMaxDeferredCancels = 2 * kMaxHeldRequests;
constexpr std::size_t kGuaranteedDeferredCancelsPerAccount = 16;

OrderId get_order_id(const HeldRequest& held) {
  return std::visit([](const auto& request) { return request.order_id; }, held.request);
}

}  // namespace

HoldQueues::HoldQueues(GatewayContext& context, OrderRouter& router, CancelRouter& cancels)
    : context_{context},
      router_{router},
      cancels_{cancels},
      hold_count_{context.node.metrics.add_counter("gateway_holds_total", "Requests held")},
      expiry_count_{context.node.metrics.add_counter(
          "gateway_hold_expiries_total", "Held requests rejected by a timeout or a full queue")} {}

void HoldQueues::retry_account(Account& account) {
  auto& requests = account.holds.requests;
  while (!requests.empty()) {
    const HeldRequest& held = requests.front();
    const auto route_request = [&](const auto& request) {
      return router_.route_request(account, request, held.arrival_time);
    };
    const std::uint64_t sent_count = account.pending_requests.get_sent_count();
    const HoldReason hold_reason = std::visit(route_request, held.request);
    if (hold_reason == HoldReason::kNone) {
      pop_oldest_request(account, sent_count);
    } else if (const auto reject_reason = check_expiry(account, hold_reason)) {
      expiry_count_.add();
      reject_oldest_request(account, *reject_reason);
    } else {
      if (hold_reason == HoldReason::kReleases) {
        account.pending_requests.set_barrier();
      }
      holding_accounts_.add(account);
      return;
    }
  }
}

void HoldQueues::retry_all_accounts() {
  holding_accounts_.drain([this](Account& account) { retry_account(account); });
}

void HoldQueues::run_timers() {
  if (held_request_count_ > 0 && context_.now.monotonic >= timer_deadline_) {
    timer_deadline_ = context_.now.monotonic + kExpiryInterval;
    holding_accounts_.drain([this](Account& account) { retry_account(account); },
                            kMaxExpiryAccountCount);
  }
}

void HoldQueues::on_orders_restated(Account& account) {
  for (const auto& [order_id, cancel] : account.holds.deferred_cancels) {
    cancels_.cancel_order(account, order_id, cancel.quantity);
  }
  for (const HeldRequest& held : account.holds.requests) {
    if (const auto* mass_cancel = std::get_if<ouch::MassCancel>(&held.request)) {
      router_.apply_held_mass_cancel(account, *mass_cancel);
    }
  }
  if (account.holds.requests.empty() && account.unrestated_engines.none()) {
    clear_deferred_cancels(account);
  }
}

void HoldQueues::reject_all_requests(Account& account, RejectReason reason) {
  while (!account.holds.requests.empty()) {
    reject_oldest_request(account, reason);
  }
  clear_deferred_cancels(account);
}

void HoldQueues::hold_request(Account& account, const HeldRequest& held) {
  if (const auto* mass_cancel = std::get_if<ouch::MassCancel>(&held.request)) {
    router_.apply_held_mass_cancel(account, *mass_cancel);
  }
  AccountHolds& holds = account.holds;
  if (holds.requests.full()) {
    holds.requests.set_capacity(std::max(kMinQueueCapacity, 2 * holds.requests.capacity()));
  }
  holds.requests.push_back(held);
  account.has_held_requests = true;
  holds.highest_order_id = std::max(holds.highest_order_id, get_order_id(held));
  ++held_request_count_;
  hold_count_.add();
  retry_account(account);
}

void HoldQueues::defer_cancel(Account& account, const ouch::CancelOrder& request) {
  AccountHolds& holds = account.holds;
  const bool follows_held_request =
      request.order_id > account.highest_order_id && request.order_id <= holds.highest_order_id;
  if (!follows_held_request && account.unrestated_engines.none()) {
    return;  // OUCH ignores the cancel of an order that is gone.
  }
  if (deferred_cancel_count_ >= kMaxDeferredCancels &&
      holds.deferred_cancels.size() >= kGuaranteedDeferredCancelsPerAccount) {
    account.session->request_close(SessionState::kAborted);
    return;
  }
  const auto [entry, is_new] = holds.deferred_cancels.try_emplace(request.order_id);
  deferred_cancel_count_ += is_new ? 1 : 0;
  entry->second = {std::min(entry->second.quantity, request.quantity), follows_held_request};
}

std::optional<RejectReason> HoldQueues::check_expiry(const Account& account,
                                                     HoldReason reason) const {
  const GatewayConfig& config = context_.config;
  const MonotonicTime arrival_time = account.holds.requests.front().arrival_time;
  // Time spent logging in does not count towards the shorter timeouts.
  const MonotonicTime start_time = std::max(arrival_time, account.activation_time);
  MonotonicTime deadline = start_time + config.hold_timeout;
  if (reason == HoldReason::kLogin) {
    deadline = arrival_time + config.login_timeout;
  } else if (reason == HoldReason::kStreamGap) {
    deadline = std::max(start_time, *context_.gap_start_time) + config.gap_timeout;
  }
  const bool is_full = held_request_count_ >= kMaxHeldRequests ||
                       account.holds.requests.size() >= kMaxHeldRequestsPerAccount;
  if (context_.now.monotonic < deadline && !is_full) {
    return std::nullopt;
  }
  if (reason == HoldReason::kKillCheck) {
    return RejectReason::kAccountKilled;
  }
  if (context_.gap_start_time) {
    return RejectReason::kStreamGap;
  }
  return is_full ? RejectReason::kOverloaded : RejectReason::kUnavailable;
}

void HoldQueues::reject_oldest_request(Account& account, RejectReason reason) {
  std::visit([&](const auto& request) { router_.reject_request(account, request, reason); },
             account.holds.requests.front().request);
  pop_oldest_request(account, account.pending_requests.get_sent_count());
}

void HoldQueues::apply_deferred_cancel(Account& account, OrderId order_id) {
  auto& deferred_cancels = account.holds.deferred_cancels;
  const auto entry = deferred_cancels.find(order_id);
  // An ignored replace leaves its number, and so the cancel, to a later request.
  if (entry == deferred_cancels.end() || order_id > account.highest_order_id ||
      account.unrestated_engines.any()) {
    return;
  }
  if (entry->second.follows_held_request) {
    cancels_.cancel_order(account, order_id, entry->second.quantity);
  }
  deferred_cancels.erase(entry);
  --deferred_cancel_count_;
}

void HoldQueues::pop_oldest_request(Account& account, std::uint64_t sent_count) {
  AccountHolds& holds = account.holds;
  apply_deferred_cancel(account, get_order_id(holds.requests.front()));
  holds.requests.pop_front();
  --held_request_count_;
  // One barrier serves every request that was queued when it was set, unless one of them is sent.
  // A new barrier for each would cost a round trip for each, while cancels keep passing them.
  PendingRequests& pending = account.pending_requests;
  if (holds.requests.empty() || pending.get_sent_count() != sent_count) {
    pending.clear_barrier();
  } else {
    pending.require_barrier_through(holds.requests.front().sent_count);
  }
  if (!holds.requests.empty()) {
    return;
  }
  account.has_held_requests = false;
  holds.highest_order_id = {};
  if (holds.requests.capacity() > kMaxIdleQueueCapacity) {
    holds.requests.set_capacity(kMaxIdleQueueCapacity);
  }
  if (account.unrestated_engines.none()) {
    clear_deferred_cancels(account);
  }
}

void HoldQueues::clear_deferred_cancels(Account& account) {
  deferred_cancel_count_ -= account.holds.deferred_cancels.size();
  account.holds.deferred_cancels.clear();
}

}  // namespace kestrel::gateway

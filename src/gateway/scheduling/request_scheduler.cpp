#include "gateway/scheduling/request_scheduler.h"

#include <algorithm>
#include <utility>

namespace kestrel::gateway {
namespace {

/// An outage must not keep a live order from being reduced. The requests that such a reduction
/// waits for time out this soon, which gives the outcomes of a shorter timeout. Each gets its
/// reject in its turn, because that uses up its id.
constexpr Duration kBlockedReductionTimeout = 50ms;

}  // namespace

RequestScheduler::RequestScheduler(const OwnershipState& ownership, OrderIdSeries& ids,
                                   OrderTracker& orders, HoldTotals& totals)
    : context_{orders.get_context()},
      ownership_{ownership},
      ids_{ids},
      orders_{orders},
      holds_{totals} {}

HoldReason RequestScheduler::reject_request(const ClientRequest& request, RejectReason reason) {
  ids_.reject_request(request, reason, orders_);
  return HoldReason::kNone;
}

bool RequestScheduler::hold_request(const ClientRequest& request) {
  const RequestPosition position = orders_.get_arrival_position();
  if (try_skip_hold(request, position)) {
    return false;
  }
  if (request.type < RequestType::kCancel &&
      OrderIdSeries::can_follow(request.order_id, get_highest_order_id())) {
    holds_.add_order_id(request.order_id);
  }
  orders_.on_request_held();
  index_held_request(holds_.push_request({request, context_.now.monotonic, position}));
  orders_.get_client().sink->pending_counts.add_held_request();
  context_.metrics.hold_count.add();
  return holds_.is_full();
}

bool RequestScheduler::try_skip_hold(const ClientRequest& request, RequestPosition position) {
  if (request.type < RequestType::kCancel) {
    return ids_.is_resend(request);
  }
  return conflicts_.find_first_reduction(request.order_id) == nullptr &&
         reductions_.try_early_reduction(request, position);
}

void RequestScheduler::index_held_request(HeldRequest& held) {
  if (held.request.type == RequestType::kMassCancel) {
    reductions_.start_early_mass_cancel(held);
  }
  const Order* const original =
      held.request.type == RequestType::kReplace
          ? find_restated_order(ownership_, orders_, held.request.original_order_id)
          : nullptr;
  conflicts_.add_request(held, original == nullptr
                                   ? std::nullopt
                                   : std::optional{reductions_.get_book_side(*original)});
}

void RequestScheduler::reindex_held_requests() {
  conflicts_.clear();
  holds_.visit_requests([this](HeldRequest& held) {
    held.is_done =
        held.is_done || (!held.has_started && try_skip_hold(held.request, held.position));
    if (!held.is_done) {
      index_held_request(held);
    }
  });
}

void RequestScheduler::retry_requests(const Decide& decide) {
  for (bool is_first = true; has_held_requests(); is_first = false) {
    const HeldRequest& held = holds_.get_requests().front();
    if (const HoldReason hold_reason = decide_held_request(held, decide);
        hold_reason != HoldReason::kNone) {
      if (find_expired_blocking_time(hold_reason) > HoldQueue::kOverdueTime) {
        expire_blocking_requests();
        continue;
      }
      const auto reject_reason = check_expiry(hold_reason);
      if (!reject_reason) {
        return;
      }
      context_.metrics.expiry_count.add();
      reject_request(held.request, *reject_reason);
    } else if (is_first && held.expiry_reason == RejectReason{}) {
      hold_progress_time_ = orders_.get_client().sink->pending_counts.hold_progress_time =
          context_.now.monotonic;
    }
    pop_held_request();
  }
}

HoldReason RequestScheduler::decide_held_request(const HeldRequest& held, const Decide& decide) {
  if (held.is_done) {
    return HoldReason::kNone;
  }
  if (held.expiry_reason != RejectReason{}) {
    return reject_request(held.request, held.expiry_reason);
  }
  if (held.is_abandoned) {
    return reject_request(held.request, RejectReason::kUnavailable);
  }
  if (held.has_started && ids_.is_resend(held.request)) {
    reductions_.finish_or_defer_mass_cancel(held.request);
    return HoldReason::kNone;
  }
  return decide(held.request, held.arrival_time);
}

void RequestScheduler::abandon_held_orders() {
  holds_.visit_requests(
      [](HeldRequest& held) { held.is_abandoned = held.request.type <= RequestType::kReplace; });
}

void RequestScheduler::refuse_held_orders() {
  holds_.visit_requests([](HeldRequest& held) { held.request.refuse_order(); });
}

void RequestScheduler::reject_held_requests(RejectReason reason) {
  reductions_.discard_deferred_reductions(reason);
  conflicts_.clear();
  holds_.visit_requests([&](HeldRequest& held) {
    if (!std::exchange(held.is_done, true) && held.request.type < RequestType::kCancel) {
      reject_request(held.request, reason);
    }
  });
  while (has_held_requests()) {
    pop_held_request();
  }
}

void RequestScheduler::pop_held_request() {
  const HeldRequest held = holds_.get_requests().front();
  if (!held.is_done) {
    conflicts_.remove_request(held);
  }
  holds_.pop_request();
  orders_.on_held_request_decided();
  orders_.get_client().sink->pending_counts.remove_held_request();
  if (!has_held_requests()) {
    return conflicts_.clear();
  }
  reductions_.retry_reductions(held.request.order_id);
  reductions_.retry_reductions(held.request.original_order_id);
}

// The wait for the open has the stall timeout of its own.
bool RequestScheduler::is_outage(HoldReason reason) const {
  if (reason == HoldReason::kLogin) {
    return context_.now.monotonic - ownership_.get_progress_time() >=
           context_.engines[0].get_stall_timeout();
  }
  return reason == HoldReason::kReleases ? !orders_.expects_answers()
                                         : reason == HoldReason::kStreamGap;
}

std::optional<MonotonicTime> RequestScheduler::find_expired_blocking_time(HoldReason reason) {
  const auto blocking_time = holds_.find_blocking_time();
  if (!blocking_time || !is_outage(reason) ||
      holds_.get_requests().front().request.type == RequestType::kMassCancel) {
    return std::nullopt;
  }
  const MonotonicTime start_time =
      std::max(*blocking_time, context_.stream.get_gap_start_time().value_or(*blocking_time));
  return context_.now.monotonic >= start_time + kBlockedReductionTimeout ? blocking_time
                                                                         : std::nullopt;
}

// A reduction that is still blocked waits for a Mass Cancel's turn, and so for every request
// before that.
void RequestScheduler::expire_blocking_requests() {
  reductions_.expire_blocking_requests(select_expiry_reason());
  holds_.clear_blocked_reductions();
  reindex_held_requests();
  holds_.mark_blocked_reductions_overdue();
}

RejectReason RequestScheduler::select_expiry_reason() const {
  if (context_.stream.get_gap_start_time()) {
    return RejectReason::kStreamGap;
  }
  return holds_.is_full() ? RejectReason::kOverloaded : RejectReason::kUnavailable;
}

std::optional<RejectReason> RequestScheduler::check_expiry(HoldReason reason) {
  const GatewayConfig& config = context_.config;
  const auto gap_start_time = context_.stream.get_gap_start_time();
  const MonotonicTime arrival_time = holds_.get_requests().front().arrival_time;
  // Time spent logging in does not count towards the shorter timeouts.
  const MonotonicTime start_time = std::max(arrival_time, ownership_.get_activation_time());
  // A long queue is no reason to refuse, as long as it advances.
  MonotonicTime deadline = std::max(start_time, hold_progress_time_) + config.hold_timeout;
  if (reason == HoldReason::kLogin) {
    deadline = std::max(arrival_time, ownership_.get_deactivation_time()) + config.login_timeout;
  } else if (reason == HoldReason::kStreamGap) {
    deadline = std::max(start_time, *gap_start_time) + config.gap_timeout;
  }
  if (context_.now.monotonic < deadline && !holds_.is_full() &&
      !find_expired_blocking_time(reason)) {
    return std::nullopt;
  }
  return reason == HoldReason::kKillCheck ? RejectReason::kAccountKilled : select_expiry_reason();
}

}  // namespace kestrel::gateway

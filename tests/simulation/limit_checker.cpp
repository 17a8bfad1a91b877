#include "simulation/limit_checker.h"

#include <algorithm>
#include <ranges>

#include "wire/ouch.h"

namespace kestrel::simulation {
namespace {

using enum RejectReason;
using Decision = LimitChecker::Decision;

constexpr RejectReason kOrderLimits[] = {kRestrictedSymbol, kOrderQuantityLimit,
                                         kOrderNotionalLimit, kOpenOrderLimit, kFirmSuspended};

bool exceeds_limit(std::int64_t value, std::int64_t limit) { return limit != 0 && value > limit; }

/// `open_order_count` excludes the order of `decision`.
bool violates_limit(RejectReason limit, const Decision& decision, const TrueLedger& ledger,
                    std::int64_t open_order_count) {
  const InstrumentId instrument_id = decision.instrument_id.value_or(kNoInstrument);
  switch (limit) {
    case kFirmSuspended:
      return ledger.is_firm_blocked;
    case kRestrictedSymbol:
      return decision.instrument_id &&
             ledger.restricted_instruments.contains(*decision.instrument_id);
    case kOrderQuantityLimit:
      return exceeds_limit(decision.quantity, ledger.get_max_quantity(instrument_id));
    case kOrderNotionalLimit:
      return exceeds_limit(decision.quantity * decision.price,
                           ledger.get_max_notional(instrument_id));
    default:
      return !decision.is_replace &&
             exceeds_limit(open_order_count + 1, ledger.limits.max_open_orders);
  }
}

/// The gateway also counts requests in flight, so a count limit may cause a reject whenever it is
/// enabled.
bool justifies_reject(RejectReason reason, const Decision& decision, const TrueLedger& ledger) {
  if (reason == kMessageRateLimit) {
    return ledger.limits.max_messages_per_second != 0;
  }
  if (reason == kPositionLimit) {
    return !ledger.position_limits.empty();
  }
  if ((reason == kOrderQuantityLimit || reason == kOrderNotionalLimit) && !decision.instrument_id &&
      !ledger.instrument_limits.empty()) {
    return true;
  }
  if (reason == kRestrictedSymbol && !decision.instrument_id) {
    return !ledger.restricted_instruments.empty();
  }
  return violates_limit(reason, decision, ledger, ledger.limits.max_open_orders);
}

Duration compute_token_cost(const TrueLedger& ledger) {
  const std::uint32_t limit = ledger.limits.max_messages_per_second;
  return limit == 0 ? Duration{} : Duration{1s} / limit;
}

}  // namespace

// A login's ledger can be ahead of the gateway's stream, and that stream ahead of the ground truth.
void LimitChecker::record_step(Sequence complete_sequence, MonotonicTime time) {
  min_apply_times_.try_emplace(
      min_apply_times_.end(),
      std::max({complete_sequence, truth_.get_last_sequence(), truth_.committed_sequence}), time);
}

void LimitChecker::check_approval(const Decision& decision, Epoch epoch) {
  const auto ledgers = get_ledgers(decision);
  if (ledgers.empty()) {
    return;
  }
  const auto find_violated_limit = [&](const TrueLedger& ledger) {
    const std::size_t open_order_count =
        ledger.limits.max_open_orders == 0 ? 0 : count_open_orders(decision.account_id, epoch);
    return std::ranges::find_if(kOrderLimits, [&](RejectReason limit) {
      return violates_limit(limit, decision, ledger, open_order_count);
    });
  };
  const auto permits_order = [&](const TrueLedger& ledger) {
    return find_violated_limit(ledger) == std::end(kOrderLimits);
  };
  if (std::ranges::none_of(ledgers, permits_order)) {
    truth_.environment.checks.require(
        false, Check::kAccountLimit,
        "{} at {} was approved for account {} despite {} at sequence {}", decision.quantity,
        decision.price, decision.account_id,
        ouch::get_reject_reason_name(*find_violated_limit(ledgers.back())), decision.max_sequence);
  }
  const AccountLimits& limits = ledgers.back().limits;
  truth_.environment.coverage["sim_approvals_at_quantity_limit"] +=
      decision.quantity == limits.max_order_quantity ? 1 : 0;
  check_message_rate(decision);
}

void LimitChecker::check_reject(const Decision& decision, RejectReason reason) const {
  if (reason == kEngineNotAllowed) {
    return check_engine_reject(decision);
  }
  if (reason != kMessageRateLimit && reason != kPositionLimit &&
      std::ranges::count(kOrderLimits, reason) == 0) {
    return;
  }
  const auto ledgers = get_ledgers(decision);
  const auto is_justified = [&](const TrueLedger& ledger) {
    return justifies_reject(reason, decision, ledger);
  };
  truth_.environment.checks.require(
      ledgers.empty() || std::ranges::any_of(ledgers, is_justified), Check::kAccountLimit,
      "{} at {} got {}, which no limit of account {} at sequences {} to {} justifies",
      decision.quantity, decision.price, ouch::get_reject_reason_name(reason), decision.account_id,
      decision.min_sequence, decision.max_sequence);
  ++truth_.environment.coverage["sim_limit_rejects_checked"];
}

// An engine can apply a removal before the gateway does.
void LimitChecker::check_engine_reject(Decision decision) const {
  decision.max_sequence = std::max(decision.max_sequence, truth_.committed_sequence);
  const auto ledgers = get_ledgers(decision);
  truth_.environment.checks.require(
      ledgers.empty() ||
          std::ranges::any_of(
              ledgers, [](const TrueLedger& ledger) { return ledger.engines != kAllEngines; }),
      Check::kAccountLimit,
      "account {} got engine_not_allowed, but has had all engines since sequence {}",
      decision.account_id, decision.min_sequence);
}

std::span<const TrueLedger> LimitChecker::get_ledgers(const Decision& decision) const {
  if (decision.max_sequence > truth_.get_last_sequence()) {
    ++truth_.environment.coverage["sim_limit_checks_skipped"];
    return {};
  }
  const TrueAccount& account = truth_.accounts.at(decision.account_id);
  return {&account.find_ledger_at(std::min(decision.min_sequence, decision.max_sequence)),
          &account.find_ledger_at(decision.max_sequence) + 1};
}

/// Returns a lower bound of the orders that the holder of `epoch` must count.
std::size_t LimitChecker::count_open_orders(AccountId account_id, Epoch epoch) const {
  const TrueAccount& account = truth_.accounts.at(account_id);
  if (account.has_fence_above(epoch)) {
    return 0;
  }
  return std::ranges::count_if(account.orders | std::views::values,
                               [](const TrueOrder& order) { return order.open_quantity > 0; });
}

Duration LimitChecker::compute_message_cost(const Decision& decision) const {
  Duration cost = Duration::max();
  for (const TrueLedger& ledger : get_ledgers(decision)) {
    cost = std::min(cost, compute_token_cost(ledger));
  }
  return cost;
}

/// Tokens refill in the order of their arrival, each at the highest rate since then. What has
/// refilled by `raise_time` keeps its cost, and the rest starts no earlier than that time.
void LimitChecker::apply_rate_raise(RateHistory& history, Duration token_cost,
                                    MonotonicTime raise_time) const {
  std::vector<RateSample> samples;
  MonotonicTime full_time;
  for (const RateSample& sample : history.samples) {
    full_time = std::max(full_time, sample.arrival_time) + sample.cost;
    const Duration remaining_cost = std::clamp(full_time - raise_time, Duration{}, sample.cost);
    if (remaining_cost < sample.cost) {
      samples.push_back({sample.arrival_time, sample.cost - remaining_cost, sample.token_cost});
    }
    if (remaining_cost > Duration{}) {
      const Duration new_token_cost = std::min(sample.token_cost, token_cost);
      samples.push_back({std::max(sample.arrival_time, raise_time),
                         remaining_cost * new_token_cost.count() / sample.token_cost.count(),
                         new_token_cost});
    }
  }
  history.samples = std::move(samples);
  truth_.environment.coverage["sim_rate_raises_with_used_tokens"] += full_time > raise_time ? 1 : 0;
}

void LimitChecker::apply_rate_raises(RateHistory& history, const Decision& decision) const {
  Decision unapplied_range = decision;
  unapplied_range.min_sequence = history.samples.empty() ? decision.max_sequence : history.sequence;
  history.sequence = std::max(history.sequence, decision.max_sequence);
  const auto ledgers = get_ledgers(unapplied_range);
  for (std::size_t index = 1; index < ledgers.size(); ++index) {
    const Duration token_cost = compute_token_cost(ledgers[index]);
    if (token_cost < compute_token_cost(ledgers[index - 1])) {
      const auto entry = min_apply_times_.lower_bound(ledgers[index].sequence);
      apply_rate_raise(history, token_cost,
                       entry == min_apply_times_.end() ? decision.time : entry->second);
    }
  }
}

/// Any interval may contain its own length's share of messages, plus a burst of one second's.
void LimitChecker::check_message_rate(const Decision& decision) {
  const Duration cost = compute_message_cost(decision);
  if (cost == Duration{}) {
    return;
  }
  ++truth_.environment.coverage["sim_approvals_under_rate_limit"];
  RateHistory& history = rate_histories_[decision.account_id];
  apply_rate_raises(history, decision);
  std::vector<RateSample>& samples = history.samples;
  // One step's approvals are observed by engine, not in the order of their arrival.
  samples.insert(
      std::ranges::upper_bound(samples, decision.arrival_time, {}, &RateSample::arrival_time),
      {decision.arrival_time, cost, cost});
  Duration total_cost{};
  for (const RateSample& sample : samples | std::views::reverse) {
    total_cost += sample.cost;
    const Duration interval = decision.time - sample.arrival_time;
    truth_.environment.checks.require(total_cost <= interval + 1s, Check::kAccountLimit,
                                      "account {} used {} ms of its message rate within {} ms",
                                      decision.account_id, total_cost / 1ms, interval / 1ms);
  }
}

}  // namespace kestrel::simulation

#include "checker/exposure_check.h"

#include <algorithm>

#include "core/decimal.h"

namespace kestrel::history {

void ExposureCheck::on_first_report(const Execution& execution) {
  const Money improvement = execution.get_price_improvement();
  if (improvement == Money{}) {
    return;
  }
  if (execution.is_from_stream) {
    undelivered_improvement_ += improvement;
  }
  for (Excess& excess : excesses_) {
    if (execution.order_id < excess.last_approved_id) {
      excess.exposure -= improvement;
    }
  }
}

void ExposureCheck::on_sell_replaced(OrderId order_id) {
  for (Excess& excess : excesses_) {
    if (order_id < excess.last_approved_id) {
      excess.sell_replacement_ids.push_back(order_id);
    }
  }
}

void ExposureCheck::credit_sell_replacement(const TradeReport& report) {
  for (Excess& excess : excesses_) {
    if (std::ranges::count(excess.sell_replacement_ids, report.order_id) != 0) {
      excess.exposure -= compute_notional(report.reserve_price, report.quantity) -
                         compute_notional(report.price, report.quantity);
    }
  }
}

void ExposureCheck::on_second_report(const Execution& execution) {
  if (execution.is_from_stream) {
    undelivered_improvement_ -= execution.get_price_improvement();
  }
}

void ExposureCheck::resolve_excesses(const AccountState& account) {
  std::erase_if(excesses_, [&](const Excess& excess) { return resolve_excess(account, excess); });
}

void ExposureCheck::add_excess(const AccountState& account, const Cause& cause) {
  constexpr std::size_t kMaxExcessCount = 1024;
  const Exposure exposure = account.get_exposure();
  Sequence gateway_sequence{};
  for (const auto& [request_count, sequence] : gateway_sequences_) {
    gateway_sequence = request_count < cause.request_index ? sequence : gateway_sequence;
  }
  const Excess excess{exposure.gross - undelivered_improvement_, exposure.net[cause.is_buy], cause,
                      gateway_sequence, account.highest_accepted_id};
  if (resolve_excess(account, excess)) {
    return;
  }
  if (excesses_.size() < kMaxExcessCount) {
    excesses_.push_back(excess);
  } else {
    account.skip_check();
  }
}

bool ExposureCheck::resolve_excess(const AccountState& account, const Excess& excess) const {
  const bool has_stream_passed =
      highest_traded_id_ >= std::max(excess.last_approved_id, OrderId{1});
  if (!account.replay.has_baseline() || !account.shard.has_stream()) {
    if (has_stream_passed) {
      account.skip_check();
    }
    return has_stream_passed;
  }
  const Cause& cause = excess.cause;
  // A set limit binds from its confirmation, which no history shows, or once the gateway has it.
  // A reused reservation can be of any earlier limit.
  const bool may_precede_limit = cause.may_reuse_reservation && account.replay.has_set_limit();
  Sequence first = cause.send_sequence;
  if (account.replay.has_set_limit()) {
    first = may_precede_limit ? Sequence{} : std::min(first, excess.gateway_sequence);
  }
  // Net exposure never exceeds gross, so it is the measure if either mode may have applied.
  const bool is_net = account.replay.has_net_mode(first, excess.max_sequence);
  const Money exposure = is_net ? excess.net_exposure : excess.exposure;
  const Money limit =
      account.replay.get_highest_limit(first, excess.max_sequence)
          .get_amount(is_net, cause.is_buy) +
      (is_net ? account.replay.sum_later_breaks(excess.max_sequence, cause.is_buy) : Money{});
  if (exposure <= limit) {
    return true;
  }
  if ((is_net && !account.has_all_executions) ||
      (may_precede_limit && !account.shard.result.starts_at_genesis)) {
    account.skip_check();
    return true;
  }
  if (has_stream_passed) {
    account.add_violation(Promise::kExposure, cause.order_id,
                          "{}exposure {} exceeds by {} the highest balance since sequence {}, {} "
                          "(both include the fills of earlier days)",
                          is_net ? "net " : "", format_money(exposure),
                          format_money(exposure - limit), first, format_money(limit));
  }
  return has_stream_passed;
}

}  // namespace kestrel::history

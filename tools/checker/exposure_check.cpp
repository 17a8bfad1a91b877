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

void ExposureCheck::add_excess(const AccountState& account, OrderId order_id,
                               Sequence send_sequence) {
  constexpr std::size_t kMaxExcessCount = 1024;
  const Excess excess{account.get_exposure() - undelivered_improvement_, send_sequence, order_id,
                      account.highest_accepted_id};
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
  const Money limit = account.replay.get_highest_limit(excess.send_sequence, excess.max_sequence);
  if (excess.exposure <= limit) {
    return true;
  }
  if (has_stream_passed) {
    account.add_violation(Promise::kExposure, excess.order_id,
                          "exposure {} exceeds by {} the highest balance since sequence {}, {} "
                          "(both include the fills of earlier days)",
                          format_money(excess.exposure), format_money(excess.exposure - limit),
                          excess.send_sequence, format_money(limit));
  }
  return has_stream_passed;
}

}  // namespace kestrel::history

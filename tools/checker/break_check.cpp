#include "checker/break_check.h"

namespace kestrel::history {

void BreakCheck::on_event(const AccountState& account, const TradeBreak& execution) {
  const Terms terms{execution.order_id, execution.quantity, to_underlying(execution.price),
                    execution.side};
  const MatchNumber match_number = execution.get_match_number();
  if (!published_breaks_.try_emplace({match_number, execution.liquidity}, terms).second) {
    account.add_violation(Promise::kExactBalance, terms.order_id, "match {} is broken twice",
                          match_number);
  }
}

void BreakCheck::on_report(const AccountState& account, const ouch::BrokenTrade& report,
                           bool is_continuous) {
  const Terms terms{report.order_id, report.broken_quantity, report.broken_price, report.side};
  if (!reported_breaks_.try_emplace({report.match_number, report.sided_liquidity}, terms).second &&
      is_continuous) {
    account.add_violation(Promise::kExactBalance, terms.order_id,
                          "the break of match {} reached the client twice", report.match_number);
  }
}

void BreakCheck::finish_checks(const AccountState& account, OrderId first_due_order_id) const {
  if (!account.shard.has_stream()) {
    return;
  }
  for (const auto& [key, terms] : reported_breaks_) {
    const auto entry = published_breaks_.find(key);
    if (entry == published_breaks_.end() || entry->second != terms) {
      account.add_violation(Promise::kExactBalance, terms.order_id,
                            "the client's break of match {} is not the stream's", key.first);
    }
  }
  for (const auto& [key, terms] : published_breaks_) {
    if (terms.order_id >= first_due_order_id && !reported_breaks_.contains(key)) {
      account.add_violation(Promise::kExactBalance, terms.order_id,
                            "the break of match {} never reached the client", key.first);
    }
  }
}

}  // namespace kestrel::history

#include "checker/execution_matcher.h"

#include <algorithm>

#include "core/decimal.h"

namespace kestrel::history {
namespace {

/// Rises along the stream for each engine, because a maker's report precedes its taker's.
std::uint64_t compute_key(MatchNumber match_number, Liquidity liquidity) {
  return 2 * to_underlying(match_number) + (is_maker_report(liquidity) ? 0 : 1);
}

std::string format_execution(const Execution& execution) {
  return fmt::format("{} has account {}, order {}, {} at {}",
                     execution.is_from_stream ? "the stream" : "the client", execution.account_id,
                     execution.order_id, execution.quantity, format_price(execution.price));
}

}  // namespace

ExecutionMatcher::Outcome ExecutionMatcher::add_execution(Execution& execution,
                                                          CheckResult& result) {
  const std::uint64_t key = compute_key(execution.match_number, execution.liquidity);
  auto& [unpaired_executions, last_stream_key] =
      engines_[to_underlying(get_engine_id(execution.match_number))];
  const bool has_stream_passed = key <= last_stream_key;
  if (execution.is_from_stream) {
    last_stream_key = key;
  }
  const Entry* const entry = unpaired_executions.find(key);
  if (entry == nullptr) {
    if (has_stream_passed) {
      return Outcome::kDuplicate;
    }
    unpaired_executions.insert({key, execution});
    undelivered_count_ += execution.precedes_quiescence ? 1 : 0;
    return Outcome::kFirst;
  }
  const Execution& first = entry->execution;
  if (first.is_from_stream == execution.is_from_stream) {
    return Outcome::kDuplicate;
  }
  ++result.counts.matched_execution_count;
  if (first.account_id != execution.account_id || first.order_id != execution.order_id ||
      first.quantity != execution.quantity || first.price != execution.price) {
    result.add_violation(Promise::kExactBalance, execution.account_id, execution.order_id,
                         "match {} differs: {}; {}", execution.match_number,
                         format_execution(first), format_execution(execution));
  }
  undelivered_count_ -= first.precedes_quiescence ? 1 : 0;
  execution = first;
  unpaired_executions.erase(key);
  return Outcome::kPaired;
}

void ExecutionMatcher::prefetch_execution(MatchNumber match_number, Liquidity liquidity) const {
  const Engine& engine = engines_[to_underlying(get_engine_id(match_number))];
  engine.unpaired_executions.prefetch(compute_key(match_number, liquidity));
}

std::vector<Execution> ExecutionMatcher::list_unpaired_executions() const {
  std::vector<Execution> executions;
  for (const Engine& engine : engines_) {
    engine.unpaired_executions.visit_entries(
        [&](const Entry& entry) { executions.push_back(entry.execution); });
  }
  std::ranges::sort(executions, {}, [](const Execution& execution) {
    return compute_key(execution.match_number, execution.liquidity);
  });
  return executions;
}

}  // namespace kestrel::history

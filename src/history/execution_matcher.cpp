#include "history/execution_matcher.h"

#include <algorithm>

#include "core/decimal.h"

namespace kestrel::history {
namespace {

/// Rises along the stream for each engine, because a maker's report precedes its taker's.
std::uint64_t compute_key(const Execution& execution) {
  return 2 * to_underlying(execution.match_number) +
         (execution.liquidity == Liquidity::kAdded ? 0 : 1);
}

std::string format_execution(const Execution& execution) {
  return fmt::format("{} has account {}, order {}, {} at {}",
                     execution.is_from_stream ? "the stream" : "the client", execution.account_id,
                     execution.order_id, execution.quantity, format_price(execution.price));
}

}  // namespace

ExecutionMatcher::Outcome ExecutionMatcher::add_execution(Execution& execution,
                                                          CheckResult& result) {
  const std::uint64_t key = compute_key(execution);
  std::uint64_t& last_stream_key =
      last_stream_keys_[to_underlying(get_engine_id(execution.match_number))];
  const bool has_stream_passed = key <= last_stream_key;
  if (execution.is_from_stream) {
    last_stream_key = key;
  }
  const auto entry = unpaired_executions_.find(key);
  if (entry == unpaired_executions_.end()) {
    if (has_stream_passed) {
      return Outcome::kDuplicate;
    }
    unpaired_executions_.emplace(key, execution);
    return Outcome::kFirst;
  }
  const Execution& first = entry->second;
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
  execution = first;
  unpaired_executions_.erase(entry);
  return Outcome::kPaired;
}

std::vector<Execution> ExecutionMatcher::list_unpaired_executions() const {
  std::vector<Execution> executions;
  executions.reserve(unpaired_executions_.size());
  for (const auto& [key, execution] : unpaired_executions_) {
    executions.push_back(execution);
  }
  std::ranges::sort(executions, {}, compute_key);
  return executions;
}

}  // namespace kestrel::history

#pragma once

#include <array>
#include <vector>

#include "checker/check_result.h"
#include "core/money.h"
#include "core/order.h"
#include "core/probing_table.h"

namespace kestrel::history {

/// One side of a match, as a client or the stream reported it.
struct Execution {
  MatchNumber match_number{};
  AccountId account_id{};
  OrderId order_id{};
  Quantity quantity = 0;
  Price price{};
  Liquidity liquidity{};
  bool is_from_stream = false;
  bool precedes_quiescence = false;  // Set only for the stream's.
  Price reserve_price{};             // 0 unless a session's view may still count the order at it.

  [[nodiscard]] Money get_value() const { return compute_notional(price, quantity); }

  /// Returns the exposure that a buy frees by executing below its limit.
  [[nodiscard]] Money get_price_improvement() const {
    return reserve_price > price ? compute_notional(reserve_price, quantity) - get_value()
                                 : Money{};
  }
};

/// P3: pairs each Executed report with its trade report, whichever comes first, and compares them.
class ExecutionMatcher {
 public:
  enum class Outcome : std::uint8_t {
    kFirst,  // The other source has yet to report the execution.
    kPaired,
    kDuplicate,  // Or the stream has passed its match number without it.
  };

  /// On kPaired, replaces `execution` with the other source's report.
  Outcome add_execution(Execution& execution, CheckResult& result);

  /// Returns whether a client has yet to receive a trade report that preceded the quiescence.
  [[nodiscard]] bool has_undelivered_execution() const { return undelivered_count_ > 0; }

  void prefetch_execution(MatchNumber match_number, Liquidity liquidity) const;

  /// Returns the executions that only one source has reported, by match number.
  [[nodiscard]] std::vector<Execution> list_unpaired_executions() const;

 private:
  struct Entry {
    std::uint64_t id = 0;  // The key of `execution`.
    Execution execution;
  };

  struct Engine {
    ProbingTable<Entry> unpaired_executions;
    std::uint64_t last_stream_key = 0;
  };

  std::array<Engine, 256> engines_;  // Indexed by EngineId.
  std::size_t undelivered_count_ = 0;
};

}  // namespace kestrel::history

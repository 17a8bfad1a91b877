#pragma once

#include <map>
#include <span>
#include <vector>

#include "simulation/ground_truth.h"

namespace kestrel::simulation {

/// Checks one gateway process's decisions against the accounts' true limits. A decision must agree
/// with the limits at some sequence from the one that the gateway knew at the request's arrival to
/// the one through which it has the stream now.
class LimitChecker {
 public:
  struct Decision {
    AccountId account_id{};
    std::optional<InstrumentId> instrument_id;  // Absent if the ground truth lacks it.
    std::int64_t quantity = 0;
    std::int64_t price = 0;
    bool is_replace = false;
    Sequence min_sequence{};
    Sequence max_sequence{};
    MonotonicTime arrival_time;
    MonotonicTime time;
  };

  explicit LimitChecker(GroundTruth& truth) : truth_{truth} {}

  /// Call before each step of the gateway, with the sequence and the time of its previous step.
  void record_step(Sequence complete_sequence, MonotonicTime time);
  void check_approval(const Decision& decision, Epoch epoch);
  /// Ignores a `reason` that names no account limit.
  void check_reject(const Decision& decision, RejectReason reason) const;

 private:
  struct RateSample {
    MonotonicTime arrival_time;
    Duration cost{};        // The time in which the bucket refills it.
    Duration token_cost{};  // The same for a whole token; a raise can split one.
  };

  struct RateHistory {
    std::vector<RateSample> samples;  // Sorted by arrival time.
    Sequence sequence{};              // `samples` reflects the limit's raises through it.
  };

  /// Returns no ledgers if the ground truth does not yet reach `decision.max_sequence`.
  void check_engine_reject(Decision decision) const;
  [[nodiscard]] std::span<const TrueLedger> get_ledgers(const Decision& decision) const;
  [[nodiscard]] std::size_t count_open_orders(AccountId account_id, Epoch epoch) const;
  /// Returns one second divided by the highest message rate of the decision's ledgers.
  [[nodiscard]] Duration compute_message_cost(const Decision& decision) const;
  void apply_rate_raise(RateHistory& history, Duration token_cost, MonotonicTime raise_time) const;
  void apply_rate_raises(RateHistory& history, const Decision& decision) const;
  void check_message_rate(const Decision& decision);

  GroundTruth& truth_;
  std::map<AccountId, RateHistory> rate_histories_;
  /// The earliest time at which the gateway can have applied an event after the previous key.
  std::map<Sequence, MonotonicTime> min_apply_times_;
};

}  // namespace kestrel::simulation

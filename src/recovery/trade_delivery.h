#pragma once

#include "cluster/local_cluster.h"
#include "recovery/voided_executions.h"

// An engine reports a trade to its clients before the sequencer has it, and a backup copies only
// the sequencer. These two steps, before and after that copy, show that it has every such trade.

namespace kestrel {

/// What this host's files show of an engine that has no leader to ask.
struct LeaderlessEngine {
  EngineId id{};
  std::optional<MatchRange> unconfirmed_matches;
  Result<> completeness;  // An error if the engine may have committed further matches.
};

/// Waits until the sequencer has committed what each engine had committed before the call. Returns
/// the engines for which it cannot wait.
[[nodiscard]] Result<std::vector<LeaderlessEngine>> wait_for_trade_delivery(
    const LocalCluster& cluster, const Genesis& genesis);

/// Fails unless `state` provably has every match that `engines` had committed.
[[nodiscard]] Result<> check_logged_trades(const Genesis& genesis, const SurvivingState& state,
                                           std::span<const LeaderlessEngine> engines);

}  // namespace kestrel

#pragma once

#include "cluster/local_cluster.h"
#include "cluster/surviving_state.h"

// An engine reports a trade to its clients before the sequencer has it, and a backup copies only
// the sequencer. These two steps, before and after that copy, show that it has every such trade.

namespace kestrel {

/// Waits until the sequencer has committed what each engine had committed before the call. Returns
/// the engines that have no leader to ask.
[[nodiscard]] Result<std::vector<EngineId>> wait_for_trade_delivery(const LocalCluster& cluster);

/// Fails if the logs of `engine_ids` on this host have a trade that `state` lacks, unless they show
/// that it is uncommitted. Returns a warning for each engine with fewer than two intact logs here;
/// such an engine fails the check only if two of its logs have the trade.
[[nodiscard]] Result<std::vector<std::string>> check_logged_trades(
    const LocalCluster& cluster, const Genesis& genesis, const SurvivingState& state,
    std::span<const EngineId> engine_ids);

}  // namespace kestrel

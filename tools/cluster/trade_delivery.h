#pragma once

#include "cluster/local_cluster.h"
#include "cluster/surviving_state.h"

// An engine reports a trade to its clients before the sequencer has it, and a backup copies only
// the sequencer. These two steps, before and after that copy, show that it has every such trade.

namespace kestrel {

/// Waits until the sequencer has committed what each engine had committed before the call. Returns
/// the engines that have no leader to ask.
[[nodiscard]] Result<std::vector<EngineId>> wait_for_trade_delivery(const LocalCluster& cluster);

/// Fails if a log of `engine_ids` on this host has a trade that `state` lacks. Returns a warning
/// for each engine whose logs here cannot show all of its trades.
[[nodiscard]] Result<std::vector<std::string>> check_logged_trades(
    const LocalCluster& cluster, const Genesis& genesis, const SurvivingState& state,
    std::span<const EngineId> engine_ids);

}  // namespace kestrel

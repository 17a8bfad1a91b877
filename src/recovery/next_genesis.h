#pragma once

#include <span>

#include "sequencer/exchange_state.h"

namespace kestrel {

/// A published event that an engine may not have applied.
struct UnconfirmedCommand {
  EngineId engine_id{};
  StreamEvent event;
};

struct GenesisOptions {
  std::size_t engine_count = 0;  // Of the config.
  RuleVersion rule_version = kCurrentRuleVersion;
  /// The generation starts with a market halt that holds credentials, under kRelease041 at least.
  bool is_restore = false;
};

/// Returns the accounts, reference data and prices with which a generation continues `state`. No
/// order survives, so no reservation does, and each kill, close, measurement and one of `commands`
/// is complete. Each engine's commands ascend by sequence.
[[nodiscard]] Genesis make_genesis(const ExchangeState& state,
                                   std::span<const UnconfirmedCommand> commands,
                                   const GenesisOptions& options);

}  // namespace kestrel

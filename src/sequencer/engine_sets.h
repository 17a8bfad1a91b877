#pragma once

#include <map>

#include "channel/channel_table.h"
#include "sequencer/exchange_state.h"
#include "wire/engine_set_messages.h"

namespace kestrel {

/// Validates a kEngineSetChanged request, and completes its event. Added engines take effect at
/// once. Removed ones take effect at the next market open, unless no engine can have counters of
/// the account.
[[nodiscard]] RequestStatus complete_engine_set(StreamEvent& event, const ExchangeState& state);

/// Returns the event with which a market open removes engines from the account's set, if any.
[[nodiscard]] std::optional<StreamEvent> make_narrowing_event(const AccountLedger& ledger,
                                                              const RiskSettings& settings);

/// Keeps the counters that engines have left behind in accounts' sets, which a gateway needs
/// instead of their fence replies (P1). See journal/engine-sets.md and models/engine_sets.pml.
class EngineSets {
 public:
  /// `change` is about to be published. Returns those of `market_engines` that must get it, and
  /// will answer with FinalCounters.
  [[nodiscard]] EngineMask apply_change(const EngineSetChange& change, EngineMask market_engines,
                                        const ExchangeState& state);
  void on_final_counters(const FinalCounters& counters);
  /// Precedes each reply to `gateway` that has the account's epoch.
  void send_scope(NodeId gateway, AccountId account_id, const ExchangeState& state,
                  ChannelTable& channels) const;

  [[nodiscard]] bool is_empty() const { return leaving_engines_.empty() && counters_.empty(); }
  [[nodiscard]] std::size_t get_state_size() const {
    return (leaving_engines_.size() + counters_.size()) * sizeof(FinalCounters);
  }
  void save_state(CheckpointWriter& checkpoint) const;
  void load_state(Bytes& checkpoint);

 private:
  /// Returns whether the account had any of `engines` among its leaving engines.
  bool erase_leaving_engines(AccountId account_id, EngineMask engines);

  std::map<AccountId, EngineMask> leaving_engines_;  // No mask is 0.
  /// By account and then engine. Only those with an execution: the others are all zero.
  std::map<std::uint64_t, FinalCounters> counters_;
};

}  // namespace kestrel

#include "sequencer/engine_sets.h"

#include "core/serialization.h"

namespace kestrel {
namespace {

std::uint64_t make_key(AccountId account_id, std::size_t engine_index) {
  return std::uint64_t{to_underlying(account_id)} * kMaxEngineCount + engine_index;
}

/// A break of an earlier generation's match needs no epoch of this one.
bool may_have_counters(const AccountLedger& ledger) {
  return !is_initial_epoch(ledger.epoch) || ledger.may_have_traded_today();
}

EngineSetChange change_engines(EngineSetChange change, EngineMask engines, Epoch epoch) {
  change.void_epoch = engines == change.engines ? change.void_epoch : epoch;
  change.engines = engines;
  return change;
}

}  // namespace

RequestStatus complete_engine_set(StreamEvent& event, const ExchangeState& state) {
  const auto request = event.get_body<EngineSetChange>();
  const auto ledger = state.find_ledger(request.account_id);
  if (!ledger) {
    return RequestStatus::kUnknownAccount;
  }
  if (ledger->is_closed) {
    return RequestStatus::kAccountClosed;
  }
  const EngineMask engines = request.next_engines;
  if (engines == 0) {
    return RequestStatus::kInvalidArgument;
  }
  if (engines != kAllEngines &&
      (engines & ~select_first_engines(state.get_market().engine_count)) != 0) {
    return RequestStatus::kUnknownEngine;
  }
  EngineSetChange change = state.get_risk_settings().get_engine_set(request.account_id);
  change.is_batched = false;
  change.next_engines = engines;
  event.set_body(change_engines(
      change, may_have_counters(*ledger) ? change.engines | engines : engines, ledger->epoch));
  return RequestStatus::kOk;
}

std::optional<StreamEvent> make_narrowing_event(const AccountLedger& ledger,
                                                const RiskSettings& settings) {
  EngineSetChange change = settings.get_engine_set(ledger.account_id);
  if (change.next_engines == change.engines) {
    return std::nullopt;
  }
  change.is_batched = true;
  return make_event(EventType::kEngineSetChanged, kNoAccount,
                    change_engines(change, change.next_engines, ledger.epoch));
}

EngineMask EngineSets::apply_change(const EngineSetChange& change, EngineMask market_engines,
                                    const ExchangeState& state) {
  const AccountId account_id = change.account_id;
  erase_leaving_engines(account_id, change.engines);
  const auto end = counters_.lower_bound(make_key(account_id, kMaxEngineCount));
  for (auto entry = counters_.lower_bound(make_key(account_id, 0)); entry != end;) {
    const bool is_in_set = (change.engines & make_engine_mask(entry->second.engine_id)) != 0;
    entry = is_in_set ? counters_.erase(entry) : std::next(entry);
  }
  const EngineMask removed_engines = state.get_risk_settings().get_engine_set(account_id).engines &
                                     ~change.engines & market_engines;
  if (removed_engines == 0 || !may_have_counters(*state.find_ledger(account_id))) {
    return 0;
  }
  leaving_engines_[account_id] |= removed_engines;
  return removed_engines;
}

// An engine that has returned to the set is not leaving. It cannot leave again before this report,
// because the close in between awaits its confirmation.
void EngineSets::on_final_counters(const FinalCounters& counters) {
  if (erase_leaving_engines(counters.account_id, make_engine_mask(counters.engine_id)) &&
      counters.execution_count != 0) {
    counters_[make_key(counters.account_id, to_underlying(counters.engine_id))] = counters;
  }
}

void EngineSets::send_scope(NodeId gateway, AccountId account_id, const ExchangeState& state,
                            ChannelTable& channels) const {
  const EngineMask engines = state.get_risk_settings().get_engine_set(account_id).engines;
  if (engines == kAllEngines) {
    return;
  }
  const auto leaving = leaving_engines_.find(account_id);
  channels.send_message(
      gateway,
      EngineScope{.day_number = state.get_market().day_number,
                  .engines = engines,
                  .leaving_engines = leaving == leaving_engines_.end() ? 0 : leaving->second});
  const auto end = counters_.lower_bound(make_key(account_id, kMaxEngineCount));
  for (auto entry = counters_.lower_bound(make_key(account_id, 0)); entry != end; ++entry) {
    channels.send_message(gateway, entry->second);
  }
}

bool EngineSets::erase_leaving_engines(AccountId account_id, EngineMask engines) {
  const auto entry = leaving_engines_.find(account_id);
  if (entry == leaving_engines_.end() || (entry->second & engines) == 0) {
    return false;
  }
  entry->second &= ~engines;
  if (entry->second == 0) {
    leaving_engines_.erase(entry);
  }
  return true;
}

void EngineSets::save_state(CheckpointWriter& checkpoint) const {
  save_fields(checkpoint, leaving_engines_, counters_);
}

void EngineSets::load_state(Bytes& checkpoint) {
  load_fields(checkpoint, leaving_engines_, counters_);
}

}  // namespace kestrel

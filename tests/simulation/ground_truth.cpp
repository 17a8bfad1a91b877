#include "simulation/ground_truth.h"

#include <algorithm>
#include <ranges>

namespace kestrel::simulation {

std::int64_t TrueAccount::find_lowest_exposure_since(Duration time) const {
  std::int64_t lowest = get_exposure();
  for (auto sample = exposure_samples.rbegin(); sample != exposure_samples.rend(); ++sample) {
    lowest = std::min(lowest, sample->exposure);
    if (sample->time < time) {
      break;
    }
  }
  return lowest;
}

const TrueLedger& TrueAccount::find_ledger_at(Sequence sequence) const {
  return *std::prev(std::ranges::upper_bound(ledgers, sequence, {}, &TrueLedger::sequence));
}

const TrueOrder* TrueAccount::find_order(OrderId order_id) const {
  const auto [first, last] = orders.equal_range(order_id);
  return first == last ? nullptr : &std::prev(last)->second;
}

const TrueOrder* TrueAccount::find_order(OrderId order_id,
                                         const ClientOrderId& client_order_id) const {
  const auto [first, last] = orders.equal_range(order_id);
  const auto entry = std::find_if(first, last, [&](const auto& candidate) {
    return candidate.second.client_order_id == client_order_id;
  });
  return entry == last ? nullptr : &entry->second;
}

bool TrueAccount::has_fence_above(Epoch epoch) const {
  return std::ranges::any_of(fence_epochs, [&](const auto& fence) { return fence.second > epoch; });
}

GroundTruth::GroundTruth(Environment& run_environment)
    : environment{run_environment},
      base_sequence{get_generation_base(environment.scenario.genesis.generation)},
      instruments{environment.scenario.genesis.instruments},
      unreported_executions(environment.scenario.config.engine_count),
      command_sequences(environment.scenario.genesis.engine_count) {
  command_sequences.resize(environment.scenario.config.engine_count, kNoCommandDue);
  for (const GenesisAccount& account : environment.scenario.genesis.accounts) {
    accounts[account.id].ledgers.back().balance = account.balance.units;
    accounts[account.id].ledgers.back().limits = account.limits;
  }
  for (const Login& login : environment.scenario.genesis.logins) {
    credentials[login.credential.username] = login.credential;
    login_accounts[login.credential.username] = login.account_ids;
  }
}

void GroundTruth::check_exposure(AccountId account_id, std::int64_t surplus) {
  TrueAccount& account = accounts[account_id];
  account.exposure_samples.push_back({environment.scheduler.get_time(), account.get_exposure()});
  environment.checks.require(surplus <= account.get_available(), Check::kExposure,
                             "account {} has reserved {} + filled {} > balance {}", account_id,
                             account.open_value + surplus, account.executed_value,
                             account.get_ledger().balance);
}

void GroundTruth::check_single_owner(AccountId account_id, Epoch epoch, GatewayId gateway_id) {
  TrueAccount& account = accounts[account_id];
  const auto owner = account.owners.find(epoch);
  environment.checks.require(owner != account.owners.end() && owner->second == gateway_id,
                             Check::kSingleOwner,
                             "gateway {} spent from account {} without a grant of epoch {}",
                             gateway_id, account_id, epoch);
  // Fences only rise, so this also proves that no spend of a lower epoch can commit later.
  for (std::size_t index = 0; index < command_sequences.size(); ++index) {
    const Epoch fence_epoch = account.fence_epochs[static_cast<EngineId>(index)];
    environment.checks.require(
        fence_epoch >= epoch, Check::kSingleOwner,
        "account {} spent under epoch {} while engine {} still accepts epoch {}", account_id, epoch,
        index, fence_epoch);
  }
}

void GroundTruth::check_amounts(const char* source, AccountId account_id, Sequence sequence,
                                Money balance, Money filled) {
  environment.checks.require(sequence <= get_last_sequence(), Check::kExactBalance,
                             "{} names sequence {}; the stream is committed through {}", source,
                             sequence, get_last_sequence());
  const TrueLedger& ledger = accounts[account_id].find_ledger_at(sequence);
  environment.checks.require(
      balance.units == ledger.balance && filled.units == ledger.filled, Check::kExactBalance,
      "{} of account {} at sequence {} has balance {} and filled {}; expected {} and {}", source,
      account_id, sequence, balance.units, filled.units, ledger.balance, ledger.filled);
}

const StreamEvent* GroundTruth::find_event(Sequence sequence) const {
  const bool is_committed = sequence > base_sequence && sequence <= get_last_sequence();
  return is_committed ? &events[sequence - base_sequence - 1] : nullptr;
}

}  // namespace kestrel::simulation

#include "simulation/ground_truth.h"

#include <algorithm>
#include <ranges>

namespace kestrel::simulation {

namespace {

std::int64_t select_lower_limit(std::int64_t first, std::int64_t second) {
  return first == 0 || second == 0 ? first + second : std::min(first, second);
}

InstrumentLimits find_limits(const TrueLedger& ledger, InstrumentId instrument_id) {
  const auto entry = ledger.instrument_limits.find(instrument_id);
  return entry == ledger.instrument_limits.end() ? InstrumentLimits{} : entry->second;
}

}  // namespace

std::int64_t TrueLedger::get_max_quantity(InstrumentId instrument_id) const {
  return select_lower_limit(limits.max_order_quantity,
                            find_limits(*this, instrument_id).max_order_quantity);
}

std::int64_t TrueLedger::get_max_notional(InstrumentId instrument_id) const {
  return select_lower_limit(limits.max_order_notional.units,
                            find_limits(*this, instrument_id).max_order_notional.units);
}

std::int64_t TrueLedger::get_max_position(InstrumentId instrument_id, bool is_buy) const {
  for (const InstrumentId key : {instrument_id, kNoInstrument}) {
    if (const auto entry = position_limits.find(key); entry != position_limits.end()) {
      return is_buy ? entry->second.max_long : entry->second.max_short;
    }
  }
  return PositionLimit::kUnlimited;
}

std::int64_t TrueAccount::count_position(InstrumentId instrument_id, bool is_buy,
                                         std::uint32_t day_number) const {
  std::int64_t quantity = 0;
  for (const TrueOrder& order : orders | std::views::values) {
    if (order.instrument_id == instrument_id && order.day_number == day_number) {
      const std::int64_t executed_quantity = order.executed_quantity - order.broken_quantity;
      quantity += (order.side == Side::kBuy) == is_buy ? order.open_quantity + executed_quantity
                                                       : -executed_quantity;
    }
  }
  return quantity;
}

std::int64_t TrueAccount::sum_later_breaks(Sequence sequence, bool is_buy) const {
  std::int64_t value = 0;
  for (const TrueBreak& later : breaks) {
    value += later.sequence > sequence && later.is_buy != is_buy ? later.price * later.quantity : 0;
  }
  return value;
}

std::int64_t TrueAccount::get_published_use() const {
  const auto get_exposure_of = [&](bool is_buy) {
    return get_net_exposure(is_buy) - sum_later_breaks(TrueBreak::kUnpublished - 1, is_buy);
  };
  return get_ledger().is_net() ? std::max(get_exposure_of(true), get_exposure_of(false))
                               : get_exposure();
}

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
      firms{environment.scenario.genesis.firms},
      unreported_executions(environment.scenario.config.engine_count),
      command_sequences(environment.scenario.genesis.engine_count) {
  command_sequences.resize(environment.scenario.config.engine_count, kNoCommandDue);
  for (const GenesisAccount& account : environment.scenario.genesis.accounts) {
    accounts[account.id].ledgers.back().balance = account.balance.units;
    accounts[account.id].ledgers.back().limits = account.limits;
    accounts[account.id].ledgers.back().firm_id = account.firm_id;
  }
  for (const Login& login : environment.scenario.genesis.logins) {
    credentials[login.credential.username] = login.credential;
    login_accounts[login.credential.username] = login.account_ids;
  }
}

void GroundTruth::check_exposure(AccountId account_id) {
  TrueAccount& account = accounts[account_id];
  account.exposure_samples.push_back({environment.scheduler.get_time(), account.get_exposure()});
  const TrueLedger& ledger = account.get_ledger();
  environment.checks.require(
      account.get_published_use() <= std::max(ledger.balance, account.retained_credit),
      Check::kExposure, "account {} uses {} in {} mode, with balance {} and retained credit {}",
      account_id, account.get_use(), ledger.is_net() ? "net" : "gross", ledger.balance,
      account.retained_credit);
}

// A balance or mode that a later event has replaced is valid until the engine applies that event.
void GroundTruth::check_increase(const TrueOrder& order, std::int64_t surplus,
                                 Sequence control_sequence) {
  const TrueAccount& account = accounts[order.account_id];
  std::int64_t balance = account.get_ledger().balance;
  bool is_net = account.get_ledger().is_net();
  for (const TrueLedger* ledger = &account.get_ledger(); ledger->sequence > control_sequence;
       --ledger) {
    const EventType type = find_event(ledger->sequence)->type;
    if (type == EventType::kBalanceSet || type == EventType::kExposureModeSet) {
      balance = std::max(balance, ledger[-1].balance);
      is_net |= ledger[-1].is_net();
    }
  }
  const bool is_buy = order.side == Side::kBuy;
  const std::int64_t exposure =
      surplus + (is_net ? account.get_net_exposure(is_buy) -
                              account.sum_later_breaks(control_sequence, is_buy)
                        : account.get_exposure());
  environment.coverage["sim_net_orders_above_gross_limit"] +=
      is_net && account.get_exposure() > balance ? 1 : 0;
  environment.checks.require(exposure <= balance, Check::kExposure,
                             "order {} raises the {} exposure of account {} to {} > balance {}",
                             order.order_id, is_net ? "net" : "gross", order.account_id, exposure,
                             balance);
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
    const auto engine_id = static_cast<EngineId>(index);
    const Epoch fence_epoch = account.fence_epochs[engine_id];
    const auto is_rejected = [&](const auto& grant) {
      const auto& [granted_epoch, engines] = grant;
      return granted_epoch > epoch || (engines & make_engine_mask(engine_id)) == 0 ||
             (granted_epoch < epoch &&
              (granted_epoch < fence_epoch || granted_epoch <= account.void_epochs[engine_id]));
    };
    // An engine outside the epoch's set gets no fence, but must reject every earlier epoch too.
    environment.checks.require(
        fence_epoch >= epoch || std::ranges::all_of(account.granted_engines, is_rejected),
        Check::kSingleOwner,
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

#include "stream/risk_settings.h"

#include <algorithm>

namespace kestrel {
namespace {

bool has_limits(const InstrumentLimits& limits) {
  return limits.max_order_quantity != 0 || limits.max_order_notional != Money{};
}

void set_amount(RiskSettings::AmountMap& amounts, const AccountAmount& change) {
  if (change.has_amount) {
    amounts[change.account_id] = change.amount;
  } else {
    amounts.erase(change.account_id);
  }
}

std::optional<Money> find_amount(const RiskSettings::AmountMap& amounts, AccountId account_id) {
  const auto entry = amounts.find(account_id);
  return entry == amounts.end() ? std::nullopt : std::optional{entry->second};
}

}  // namespace

RiskSettings::RiskSettings(std::span<const Firm> firms) {
  for (const Firm& firm : firms) {
    set_firm(firm);
  }
}

void RiskSettings::apply_event(const StreamEvent& event) {
  if (event.type == EventType::kFirmChanged) {
    set_firm(event.get_body<FirmChange>().firm);
  } else if (event.type == EventType::kInstrumentLimitsSet) {
    set_instrument_limits(event.get_body<InstrumentLimits>());
  } else if (event.type == EventType::kPositionLimitSet) {
    set_position_limit(event.get_body<PositionLimit>());
  } else if (event.type == EventType::kNextBalanceSet) {
    set_amount(next_balances_, event.get_body<AccountAmount>());
  } else if (event.type == EventType::kCreditRetained) {
    set_amount(retained_credits_, event.get_body<AccountAmount>());
  } else if (event.type == EventType::kEngineSetChanged) {
    const auto change = event.get_body<EngineSetChange>();
    engine_sets_[change.account_id] = change;
  }
}

// No order survives a generation, so a retained credit remains a bound of the account's use.
std::vector<GenesisEvent> RiskSettings::list_genesis_events() const {
  std::vector<GenesisEvent> events;
  const auto add_event = [&](EventType type, const auto& body) {
    events.push_back(
        {.type = to_underlying(type), .body = make_event(type, kNoAccount, body).body});
  };
  for (const InstrumentLimits& limits : instrument_limits_) {
    if (has_limits(limits)) {
      add_event(EventType::kInstrumentLimitsSet, limits);
    }
  }
  // Every host must derive the same genesis.
  for (const auto& [account_id, limits] :
       std::map(position_limits_.begin(), position_limits_.end())) {
    for (const PositionLimit& limit : limits) {
      add_event(EventType::kPositionLimitSet, limit);
    }
  }
  for (const auto& [account_id, change] : std::map(engine_sets_.begin(), engine_sets_.end())) {
    if (change.next_engines != kAllEngines) {
      add_event(EventType::kEngineSetChanged, change);
    }
  }
  for (const auto& [account_id, amount] : next_balances_) {
    add_event(EventType::kNextBalanceSet,
              AccountAmount{.account_id = account_id, .amount = amount});
  }
  for (const auto& [account_id, amount] : retained_credits_) {
    add_event(EventType::kCreditRetained,
              AccountAmount{.account_id = account_id, .amount = amount});
  }
  return events;
}

const Firm* RiskSettings::find_firm(const FirmName& name) const {
  const auto entry = firm_ids_.find(name);
  return entry == firm_ids_.end() ? nullptr : &get_firm(entry->second);
}

bool RiskSettings::has_position_limits(AccountId account_id) const {
  return position_limits_.contains(account_id);
}

const PositionLimit* RiskSettings::find_position_limit(AccountId account_id,
                                                       InstrumentId instrument_id) const {
  const auto entry = position_limits_.find(account_id);
  if (entry == position_limits_.end()) {
    return nullptr;
  }
  const auto& limits = entry->second;
  const auto limit =
      std::ranges::lower_bound(limits, instrument_id, {}, &PositionLimit::instrument_id);
  if (limit != limits.end() && limit->instrument_id == instrument_id) {
    return &*limit;
  }
  return limits.back().instrument_id == kNoInstrument ? &limits.back() : nullptr;
}

std::vector<PositionLimit> RiskSettings::list_position_limits(AccountId account_id) const {
  const auto entry = position_limits_.find(account_id);
  if (entry == position_limits_.end()) {
    return {};
  }
  return {entry->second.begin(), entry->second.end()};
}

EngineSetChange RiskSettings::get_engine_set(AccountId account_id) const {
  const auto entry = engine_sets_.find(account_id);
  return entry == engine_sets_.end() ? EngineSetChange{.account_id = account_id} : entry->second;
}

std::optional<Money> RiskSettings::find_next_balance(AccountId account_id) const {
  return find_amount(next_balances_, account_id);
}

Money RiskSettings::get_retained_credit(AccountId account_id) const {
  return find_amount(retained_credits_, account_id).value_or(Money{});
}

Money RiskSettings::compute_credit(AccountId account_id, Money balance) const {
  return std::max(
      {balance, get_retained_credit(account_id), find_next_balance(account_id).value_or(Money{})});
}

// Compaction can deliver a firm before those with lower ids.
void RiskSettings::set_firm(const Firm& firm) {
  const std::size_t index = to_underlying(firm.id);
  firms_.resize(std::max(firms_.size(), index + 1));
  blocked_firm_count_ -= firms_[index].is_blocked() ? 1 : 0;
  blocked_firm_count_ += firm.is_blocked() ? 1 : 0;
  firms_[index] = firm;
  firm_ids_[firm.name] = firm.id;
  update_order_rules();
}

void RiskSettings::set_instrument_limits(const InstrumentLimits& limits) {
  const std::size_t index = to_underlying(limits.instrument_id);
  instrument_limits_.resize(std::max(instrument_limits_.size(), index + 1));
  instrument_limits_[index] = limits;
  while (!instrument_limits_.empty() && !has_limits(instrument_limits_.back())) {
    instrument_limits_.pop_back();
  }
  update_order_rules();
}

void RiskSettings::set_position_limit(const PositionLimit& limit) {
  auto& limits = position_limits_[limit.account_id];
  auto next =
      std::ranges::lower_bound(limits, limit.instrument_id, {}, &PositionLimit::instrument_id);
  if (next != limits.end() && next->instrument_id == limit.instrument_id) {
    next = limits.erase(next);
  }
  if (!limit.is_removal()) {
    limits.insert(next, limit);
  } else if (limits.empty()) {
    position_limits_.erase(limit.account_id);
  }
}

void RiskSettings::update_order_rules() {
  has_order_rules_ = blocked_firm_count_ > 0 || !instrument_limits_.empty();
}

}  // namespace kestrel

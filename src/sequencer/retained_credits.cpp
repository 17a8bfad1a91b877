#include "sequencer/retained_credits.h"

#include <algorithm>

namespace kestrel {
namespace {

/// Publishes nothing unless it changes the account's retained credit.
void retain_credit(ExchangeState& state, AccountId account_id, Money amount) {
  if (amount != state.get_risk_settings().get_retained_credit(account_id)) {
    state.publish_event(make_event(
        EventType::kCreditRetained, kNoAccount,
        AccountAmount{
            .account_id = account_id, .has_amount = amount != Money{}, .amount = amount}));
  }
}

}  // namespace

void RetainedCredits::begin_measurement(ExchangeState& state, const StreamEvent& event,
                                        EngineMask engines) {
  const AccountId account_id = event.account_id;
  Money max_use = std::max(state.find_ledger(account_id)->balance,
                           state.get_risk_settings().get_retained_credit(account_id));
  if (event.type == EventType::kExposureModeSet) {
    max_use = kMaxFilled;  // The use in one mode does not bound that in the other.
  } else if (event.get_body<BalanceChange>().balance < max_use) {
    retain_credit(state, account_id, max_use);
  }
  Measurement& measurement = measurements_[account_id];
  measurement = {.sequence = state.get_last_sequence() + 1,
                 .awaited_engines = engines,
                 .max_use = std::max(max_use, measurement.max_use)};
}

void RetainedCredits::on_usage_report(ExchangeState& state, EngineId engine_id,
                                      const UsageReport& report) {
  const auto entry = measurements_.find(report.account_id);
  if (entry == measurements_.end() || entry->second.sequence != report.sequence) {
    return;
  }
  Measurement& measurement = entry->second;
  measurement.open_amount += report.get_open_amount();
  measurement.buy_counter += report.buy_counter;
  measurement.awaited_engines &= ~(EngineMask{1} << to_underlying(engine_id));
  if (measurement.awaited_engines != 0) {
    return;
  }
  const AccountLedger ledger = *state.find_ledger(report.account_id);
  const Money buy_exposure = measurement.buy_counter - ledger.carried_position;
  const Money use =
      std::min(measurement.max_use,
               ledger.is_net() ? std::max(buy_exposure, measurement.open_amount - buy_exposure)
                               : ledger.filled + measurement.open_amount);
  measurements_.erase(entry);
  retain_credit(state, report.account_id, use > ledger.balance ? use : Money{});
}

void RetainedCredits::release_credit(ExchangeState& state, AccountId account_id) {
  measurements_.erase(account_id);
  retain_credit(state, account_id, {});
}

bool RetainedCredits::release_next_credit(ExchangeState& state) {
  measurements_.clear();
  const RiskSettings::AmountMap& credits = state.get_risk_settings().get_retained_credits();
  if (credits.empty()) {
    return false;
  }
  retain_credit(state, credits.begin()->first, {});
  return true;
}

}  // namespace kestrel

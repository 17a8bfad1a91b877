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

// Net use never exceeds gross use, but bounds no turnover. After a confirmed kill or close, no
// order is open and the stream has every trade. So it is before an account's first grant.
Money compute_max_use(const AccountLedger& ledger, ExposureMode mode, const ExchangeState& state) {
  const Money max_use =
      std::max(ledger.balance, state.get_risk_settings().get_retained_credit(ledger.account_id));
  const bool is_filled_final =
      ledger.is_kill_confirmed() || state.get_market().phase == MarketPhase::kClosed;
  if (!ledger.is_net() && (is_filled_final || is_initial_epoch(ledger.epoch)) &&
      state.get_rule_version() >= RuleVersion::kRelease041) {
    return std::min(max_use, ledger.filled);
  }
  if (!ledger.is_net() || mode == ExposureMode::kNet) {
    return max_use;
  }
  return is_filled_final ? std::max(max_use, ledger.filled) : kMaxFilled;
}

void RetainedCredits::begin_measurement(ExchangeState& state, const StreamEvent& event,
                                        EngineMask engines) {
  const AccountId account_id = event.account_id;
  const AccountLedger ledger = *state.find_ledger(account_id);
  const bool is_mode_change = event.type == EventType::kExposureModeSet;
  const Money max_use = compute_max_use(
      ledger, is_mode_change ? event.get_body<ExposureMode>() : ledger.limits.exposure_mode, state);
  if (max_use > (is_mode_change ? ledger.balance : event.get_body<BalanceChange>().balance)) {
    retain_credit(state, account_id, max_use);
  }
  measurements_[account_id] = {
      .sequence = state.get_last_sequence() + 1, .awaited_engines = engines, .max_use = max_use};
}

void RetainedCredits::retain_break_value(ExchangeState& state, const StreamEvent& event) {
  if (const AccountLedger ledger = *state.find_ledger(event.account_id); ledger.is_net()) {
    retain_credit(state, event.account_id,
                  add_saturating(compute_max_use(ledger, ExposureMode::kNet, state),
                                 event.get_body<TradeBreak>().get_value()));
  }
}

void RetainedCredits::measure_break(const ExchangeState& state, const StreamEvent& event,
                                    EngineMask engines) {
  const AccountLedger ledger = *state.find_ledger(event.account_id);
  const bool may_free_credit =
      state.get_rule_version() >= RuleVersion::kRelease041 &&
      state.get_risk_settings().get_retained_credit(event.account_id) != Money{};
  if (ledger.is_net() || may_free_credit) {
    measurements_[event.account_id] = {
        .sequence = event.sequence,
        .awaited_engines = engines,
        .max_use = compute_max_use(ledger, ledger.limits.exposure_mode, state)};
  }
}

void RetainedCredits::on_usage_report(ExchangeState& state, EngineId engine_id,
                                      const UsageReport& report) {
  if (!has_measurement(report)) {
    return;
  }
  const auto entry = measurements_.find(report.account_id);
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

void RetainedCredits::exclude_trades(const ExchangeState& state, EngineId engine_id, Bytes trades) {
  if (state.get_rule_version() < RuleVersion::kRelease041) {
    return;
  }
  while (const auto trade = consume_value<Trade>(trades)) {
    for (const AccountId account_id : {trade->maker.account_id, trade->taker.account_id}) {
      const auto entry = measurements_.find(account_id);
      if (entry == measurements_.end() ||
          (entry->second.awaited_engines & make_engine_mask(engine_id)) != 0) {
        continue;
      }
      // A net account's use does not include `filled`, and a saturated one lacks the trade.
      if (const AccountLedger ledger = *state.find_ledger(account_id);
          !ledger.is_net() && ledger.filled != kMaxFilled) {
        entry->second.open_amount -= compute_notional(trade->price, trade->quantity);
      }
    }
  }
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

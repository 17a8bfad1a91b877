#include "simulation/stream_model.h"

#include <spdlog/spdlog.h>
#include <algorithm>
#include <ranges>

namespace kestrel::simulation {

void StreamModel::on_event(const StreamEvent& event) {
  spdlog::debug("stream event {}: type {} account {} owner {}", event.sequence, event.type,
                event.account_id, event.owner);
  truth_.events.push_back(event);
  checks_.require(
      !unfinished_move_ || (event.type == EventType::kDeposit &&
                            event.account_id == unfinished_move_->recipient_id &&
                            event.get_body<Transfer>().amount == unfinished_move_->transfer.amount),
      Check::kExactBalance, "event {} is not the deposit of a credit move", event.sequence);
  if (event.account_id == kNoAccount) {
    on_reference_event(event);
    on_risk_event(event);
  } else {
    TrueAccount& account = truth_.accounts[event.account_id];
    on_account_event(event, account, append_ledger(account, event));
    truth_.check_exposure(event.account_id);
  }
  if (event.type != EventType::kTradeReport && !unfinished_move_) {
    check_firm_limits(event);
  }
}

TrueLedger& StreamModel::append_ledger(TrueAccount& account, const StreamEvent& event) {
  account.ledgers.push_back(account.get_ledger());
  account.ledgers.back().sequence = event.sequence;
  return account.ledgers.back();
}

void StreamModel::on_risk_event(const StreamEvent& event) {
  if (event.type == EventType::kFirmChanged) {
    const Firm firm = event.get_body<FirmChange>().firm;
    truth_.firms.at(to_underlying(firm.id)) = firm;
    for (auto& [account_id, account] : truth_.accounts) {
      if (account.get_ledger().firm_id == firm.id) {
        append_ledger(account, event).is_firm_blocked = firm.is_killed || firm.is_suspended;
      }
    }
  } else if (event.type == EventType::kInstrumentLimitsSet) {
    const auto limits = event.get_body<InstrumentLimits>();
    truth_.instrument_limits[limits.instrument_id] = limits;
    for (auto& [account_id, account] : truth_.accounts) {
      append_ledger(account, event).instrument_limits = truth_.instrument_limits;
    }
  } else if (event.type == EventType::kPositionLimitSet) {
    const auto limit = event.get_body<PositionLimit>();
    auto& limits = append_ledger(truth_.accounts.at(limit.account_id), event).position_limits;
    limits[limit.instrument_id] = limit;
    std::erase_if(limits, [](const auto& entry) { return entry.second.is_removal(); });
  } else if (event.type == EventType::kEngineSetChanged) {
    const auto change = event.get_body<EngineSetChange>();
    TrueAccount& account = truth_.accounts.at(change.account_id);
    const EngineMask previous_engines =
        std::exchange(append_ledger(account, event).engines, change.engines);
    if (!account.executions.empty()) {
      auto& coverage = truth_.environment.coverage;
      coverage["sim_engine_sets_narrowed"] += (previous_engines & ~change.engines) != 0 ? 1 : 0;
      coverage["sim_engine_sets_widened"] += (change.engines & ~previous_engines) != 0 ? 1 : 0;
    }
  } else if (event.type == EventType::kNextBalanceSet) {
    const auto next = event.get_body<AccountAmount>();
    truth_.accounts.at(next.account_id).next_balance =
        next.has_amount ? std::optional{next.amount.units} : std::nullopt;
  } else if (event.type == EventType::kCreditRetained) {
    const auto credit = event.get_body<AccountAmount>();
    truth_.accounts.at(credit.account_id).retained_credit = credit.amount.units;
    truth_.environment.coverage["sim_credits_retained"] += credit.has_amount ? 1 : 0;
    truth_.check_exposure(credit.account_id);
  }
}

CreditSum StreamModel::sum_credit(FirmId firm_id) const {
  CreditSum credit = 0;  // Three unmeasured accounts exceed 64 bits.
  for (const auto& [account_id, account] : truth_.accounts) {
    credit += account.get_ledger().firm_id == firm_id ? account.get_credit() : 0;
  }
  return credit;
}

// No limit refuses a break, and the credit that a net account retains for it precedes its events.
std::int64_t StreamModel::compute_break_allowance(const StreamEvent& event, FirmId firm_id) {
  if (event.type != EventType::kCreditRetained) {
    return 0;
  }
  const AccountId account_id = event.get_body<AccountAmount>().account_id;
  const TrueAccount& account = truth_.accounts.at(account_id);
  if (account.get_ledger().firm_id != firm_id || !account.get_ledger().is_net()) {
    return 0;
  }
  constexpr Sequence kLastPublished = TrueBreak::kUnpublished - 1;
  return account.sum_later_breaks(kLastPublished, /*is_buy=*/true) +
         account.sum_later_breaks(kLastPublished, /*is_buy=*/false) -
         used_break_allowances_[account_id];
}

// A credit move first ends its donor's retention, so that event does not lower the bound.
void StreamModel::check_firm_limits(const StreamEvent& event) {
  if (event.type == EventType::kTradeBroken) {
    used_break_allowances_.erase(event.account_id);
  }
  for (const Firm& firm : truth_.firms | std::views::drop(1)) {
    const CreditSum credit = sum_credit(firm.id);
    CreditSum& previous_credit = firm_credits_.try_emplace(firm.id, credit).first->second;
    if (firm.limit != Money{} && credit > std::max<CreditSum>(firm.limit.units, previous_credit) &&
        checks_.require(credit - previous_credit <= compute_break_allowance(event, firm.id),
                        Check::kExposure, "event {} raises the credit of firm {} to {} > limit {}",
                        event.sequence, firm.id, credit, firm.limit.units)) {
      used_break_allowances_[event.get_body<AccountAmount>().account_id] +=
          static_cast<std::int64_t>(credit - previous_credit);
      ++truth_.environment.coverage["sim_breaks_above_firm_limit"];
    }
    previous_credit =
        event.type == EventType::kCreditRetained ? std::max(previous_credit, credit) : credit;
  }
}

void StreamModel::on_reference_event(const StreamEvent& event) {
  if (event.type == EventType::kInstrumentChanged) {
    const auto instrument = event.get_body<Instrument>();
    const std::size_t index = to_underlying(instrument.id);
    if (index < truth_.instruments.size() &&
        truth_.instruments[index].engine_id != instrument.engine_id) {
      ++truth_.environment.coverage["sim_moved_instruments"];
    }
    truth_.instruments.resize(std::max(truth_.instruments.size(), index + 1));
    truth_.instruments[index] = instrument;
  } else if (event.type == EventType::kCredentialChanged) {
    const auto credential = event.get_body<Credential>();
    truth_.credentials[credential.username] = credential;
    truth_.controls.on_credential_changed(credential.username, event.sequence);
  } else if (event.type == EventType::kTradingAction ||
             event.type == EventType::kInstrumentStatus ||
             event.type == EventType::kTradingRulesChanged) {
    truth_.trading.apply_event(event);
  } else if (event.type == EventType::kAccountBound) {
    const auto binding = event.get_body<AccountBinding>();
    truth_.login_accounts[binding.username].push_back(binding.account_id);
  } else if (event.type == EventType::kMarketChanged) {
    truth_.market_phase = event.get_body<MarketState>().phase;
    add_engines(event);
    check_day_boundary();
  }
}

void StreamModel::on_account_event(const StreamEvent& event, TrueAccount& account,
                                   TrueLedger& ledger) {
  switch (event.type) {
    case EventType::kTradeReport:
    case EventType::kTradeBroken:
      on_trade_report(event, ledger);
      break;
    case EventType::kBalanceSet:
      ledger.balance = event.get_body<BalanceChange>().balance.units;
      truth_.environment.coverage["sim_balances_set_below_use"] +=
          account.get_available() < 0 ? 1 : 0;
      break;
    case EventType::kExposureModeSet:
      ledger.limits.exposure_mode = event.get_body<ExposureMode>();
      break;
    case EventType::kAccountCreated:
      ledger.instrument_limits = truth_.instrument_limits;
      [[fallthrough]];
    case EventType::kDeposit:
    case EventType::kWithdrawal:
      on_transfer(event, ledger);
      break;
    case EventType::kEpochGranted:
    case EventType::kAccountKilled:
      on_epoch_change(event, account, ledger);
      break;
    case EventType::kKillConfirmed:
      check_kill_is_applied(event);
      break;
    case EventType::kAccountReinstated:
      ledger.is_killed = false;
      break;
    case EventType::kLimitsChanged:
      ledger.limits = event.get_body<AccountLimits>();
      break;
    case EventType::kSymbolRestricted:
      if (const auto restriction = event.get_body<SymbolRestriction>(); restriction.is_restricted) {
        ledger.restricted_instruments.insert(restriction.instrument_id);
      } else {
        ledger.restricted_instruments.erase(restriction.instrument_id);
      }
      break;
    case EventType::kFilledReset:
      checks_.require(truth_.market_phase == MarketPhase::kClosed, Check::kExposure,
                      "event {} resets account {} during a trading day", event.sequence,
                      event.account_id);
      account.executed_value -= std::exchange(ledger.filled, 0);
      account.net_executed_value -= std::exchange(ledger.net_filled, 0);
      break;
    default:
      break;
  }
}

void StreamModel::on_trade_report(const StreamEvent& event, TrueLedger& ledger) {
  const auto report = event.get_body<TradeReport>();
  const bool is_break = event.type == EventType::kTradeBroken;
  const TrueExecution execution{
      event.account_id,
      report.order_id,
      is_break ? event.get_body<TradeBreak>().get_match_number() : report.match_number,
      report.quantity,
      to_underlying(report.price),
      is_break};
  for (TrueBreak& applied : truth_.accounts[event.account_id].breaks) {
    if (is_break && applied.match_number == execution.match_number &&
        applied.is_buy == is_buy(report.side)) {
      applied.sequence = event.sequence;
    }
  }
  auto& expected =
      truth_.unreported_executions.at(to_underlying(get_engine_id(report.match_number)));
  if (checks_.require(
          !expected.empty() && expected.front() == execution, Check::kExactBalance,
          "event {} (match {}, account {}, order {}) is not its engine's next execution",
          event.sequence, report.match_number, event.account_id, report.order_id)) {
    expected.pop_front();
  }
  const std::int64_t value = (is_break ? -1 : 1) * execution.price * execution.quantity;
  ledger.filled += value;
  ledger.net_filled += is_buy(report.side) ? value : -value;
}

void StreamModel::on_transfer(const StreamEvent& event, TrueLedger& ledger) {
  const auto transfer = event.get_body<Transfer>();
  checks_.require(std::exchange(unfinished_move_, std::nullopt) ||
                      transfer_ids_.insert(transfer.request_id).second,
                  Check::kExactBalance, "event {} applies request {} again", event.sequence,
                  transfer.request_id);
  if (event.type == EventType::kWithdrawal) {
    if (ledger.is_killed) {
      ++truth_.environment.coverage["sim_withdrawals_while_killed"];
      check_kill_is_applied(event);
    } else {
      truth_.check_single_owner(event.account_id, ledger.epoch, event.owner);
    }
    ledger.balance -= transfer.amount.units;
    checks_.require(truth_.accounts[event.account_id].get_published_use() <= ledger.balance,
                    Check::kExposure, "event {} withdraws more than account {} has available",
                    event.sequence, event.account_id);
    if (const auto move = event.get_body<CreditMove>(); move.has_recipient) {
      unfinished_move_ = move;
      ++truth_.environment.coverage["sim_credit_moves"];
    }
  } else {
    ledger.balance += transfer.amount.units;
  }
}

void StreamModel::on_epoch_change(const StreamEvent& event, TrueAccount& account,
                                  TrueLedger& ledger) {
  const Epoch epoch = event.get_body<EpochChange>().epoch;
  const bool is_kill = event.type == EventType::kAccountKilled;
  checks_.require(epoch > ledger.epoch, Check::kSingleOwner,
                  "account {} got epoch {} after epoch {}", event.account_id, epoch, ledger.epoch);
  checks_.require(is_kill || !ledger.is_killed, Check::kProtocol,
                  "event {} grants the killed account {}", event.sequence, event.account_id);
  if (is_kill && !ledger.is_killed) {
    account.kill_sequence = event.sequence;
  }
  ledger.epoch = epoch;
  ledger.is_killed = is_kill;
  account.owners[epoch] = event.owner;
  if (!is_kill) {
    account.granted_engines[epoch] = ledger.engines;
    truth_.environment.coverage["sim_grants_with_engine_sets"] +=
        ledger.engines != kAllEngines ? 1 : 0;
  }
}

void StreamModel::check_kill_is_applied(const StreamEvent& event) const {
  const TrueAccount& account = truth_.accounts.at(event.account_id);
  checks_.require(account.get_ledger().is_killed && account.open_value == 0 &&
                      std::ranges::min(truth_.command_sequences) >= account.kill_sequence,
                  Check::kSingleOwner,
                  "event {} of account {} precedes an engine's commit of the kill {}",
                  event.sequence, event.account_id, account.kill_sequence);
}

void StreamModel::add_engines(const StreamEvent& event) {
  for (std::size_t index = 0; index < event.get_body<MarketState>().engine_count; ++index) {
    if (Sequence& sequence = truth_.command_sequences.at(index);
        sequence == GroundTruth::kNoCommandDue) {
      ++truth_.environment.coverage["sim_engines_added"];
      sequence = event.sequence - 1;
    }
  }
}

void StreamModel::check_day_boundary() {
  if (truth_.market_phase != MarketPhase::kOpen) {
    return;
  }
  ++truth_.environment.coverage["sim_day_rolls"];
  for (const auto& [account_id, account] : truth_.accounts) {
    checks_.require(account.get_exposure() == 0, Check::kExactBalance,
                    "account {} starts a day with exposure {}", account_id, account.get_exposure());
    checks_.require(!account.next_balance && account.retained_credit == 0, Check::kExactBalance,
                    "account {} starts a day with a next balance or a retained credit", account_id);
  }
}

}  // namespace kestrel::simulation

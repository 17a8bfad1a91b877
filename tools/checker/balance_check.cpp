#include "checker/balance_check.h"

#include "core/decimal.h"
#include "wire/trade_break.h"

namespace kestrel::history {
namespace {

/// In net mode, lag across a day roll can overstate a side beyond the balance.
bool exceeds_gross_balance(const BalanceAnswer& answer, Money max_excess = {}) {
  return !answer.buy_exposure &&
         answer.reserved + answer.amounts.filled > answer.amounts.balance + max_excess;
}

void add_exposure_violation(const AccountState& account, const BalanceAnswer& answer) {
  account.add_violation(Promise::kExposure, {},
                        "the answer at sequence {} has reserved {} and filled {} for balance {}",
                        answer.sequence, format_money(answer.reserved),
                        format_money(answer.amounts.filled), format_money(answer.amounts.balance));
}

}  // namespace

bool BalanceCheck::apply_event(AccountState& account, const StreamEvent& event) {
  check_pending_answers(account, event.sequence - 1);
  const bool is_chain_known =
      last_sequence_ != Sequence{} || account.shard.result.starts_at_genesis;
  if (is_chain_known && event.previous_sequence != last_sequence_) {
    account.add_violation(Promise::kExactBalance, {},
                          "event {} has previous_sequence {}, but follows event {}", event.sequence,
                          event.previous_sequence, last_sequence_);
  }
  last_sequence_ = event.sequence;
  if (!apply_body(account, event)) {
    account.add_violation(Promise::kExactBalance, {},
                          "event {} has a quantity or amount out of range", event.sequence);
    return false;
  }
  const AccountReplay& replay = account.replay;
  if (replay.get_traded_value() > replay.get_latest_limit() && replay.has_baseline() &&
      replay.get_traded_value() - replay.get_latest_limit() >
          replay.get_max_excess(event.sequence).value_or(Money{INT64_MAX})) {
    const auto [balance, filled] = replay.get_amounts(event.sequence, {});
    account.add_violation(Promise::kExposure, {}, "filled {} exceeds balance {} at sequence {}",
                          format_money(filled), format_money(balance), event.sequence);
  }
  return true;
}

bool BalanceCheck::apply_body(AccountState& account, const StreamEvent& event) {
  switch (event.type) {
    case EventType::kTradeReport: {
      const auto report = event.get_body<TradeReport>();
      if (report.quantity == 0 || report.quantity > kMaxQuantity) {
        return false;
      }
      account.replay.apply_trade(event.sequence, report, account.shard.trades);
      account.reserved_volume +=
          compute_notional(std::max(report.price, report.reserve_price), report.quantity);
      return true;
    }
    case EventType::kTradeBroken: {
      const auto execution = event.get_body<TradeBreak>();
      return execution.quantity <= kMaxQuantity &&
             account.replay.apply_break(event.sequence, is_buy(execution.side),
                                        execution.get_value());
    }
    case EventType::kAccountCreated:
      account.replay.set_baseline({});
      [[fallthrough]];
    case EventType::kDeposit:
    case EventType::kWithdrawal: {
      const Money amount = event.get_body<Transfer>().amount;
      if (amount < Money{} || amount > kMaxBalance) {
        return false;
      }
      return account.replay.apply_transfer(
          event.sequence, event.type == EventType::kWithdrawal ? Money{} - amount : amount);
    }
    case EventType::kBalanceSet: {
      const Money difference = event.get_body<BalanceChange>().difference;
      return difference >= Money{} - kMaxBalance && difference <= kMaxBalance &&
             account.replay.set_balance(event.sequence, difference);
    }
    case EventType::kExposureModeSet:
      account.replay.set_mode(event.sequence, event.get_body<ExposureMode>());
      return true;
    case EventType::kFilledReset:
      account.replay.reset_filled(event.sequence);
      return true;
    case EventType::kEpochGranted:
    case EventType::kAccountKilled:
      apply_epoch(account, event);
      return true;
    case EventType::kLimitsChanged:
    case EventType::kSymbolRestricted:
    case EventType::kAccountReinstated:
    case EventType::kAccountClosed:
    case EventType::kMassCancelOrdered:
    case EventType::kKillConfirmed:
    case EventType::kLoginDisabled:
    case EventType::kSettingLinked:
    case EventType::kInstrumentChanged:
    case EventType::kCredentialChanged:
    case EventType::kAccountBound:
    case EventType::kMarketChanged:
    case EventType::kTradingAction:
    case EventType::kInstrumentStatus:
    case EventType::kLastPriceSet:
    case EventType::kAccountMoved:
    case EventType::kMoveApplied:
    case EventType::kTradingRulesChanged:
    case EventType::kFirmAssigned:
    case EventType::kPositionLimitSet:
    case EventType::kInstrumentLimitsSet:
    case EventType::kNextBalanceSet:
    case EventType::kFirmChanged:
    case EventType::kBreakOrdered:
    case EventType::kCreditRetained:
    case EventType::kOperatorChanged:
    case EventType::kEngineSetChanged:
      return true;
  }
  return false;  // This build lacks the type.
}

void BalanceCheck::apply_epoch(const AccountState& account, const StreamEvent& event) {
  const Epoch epoch = event.get_body<EpochChange>().epoch;
  if (epoch <= epoch_) {
    account.add_violation(Promise::kSingleOwner, {},
                          "epoch {} is granted at sequence {}, after epoch {}", epoch,
                          event.sequence, epoch_);
  }
  epoch_ = epoch;
  grant_sequences_[epoch] = event.sequence;
  is_killed_ = event.type == EventType::kAccountKilled;
}

Sequence BalanceCheck::find_grant_sequence(Epoch epoch) const {
  const auto entry = grant_sequences_.find(epoch);
  return entry != grant_sequences_.end() ? entry->second : kMaxSequence;
}

Sequence BalanceCheck::find_next_grant_sequence(Epoch epoch) const {
  const auto entry = grant_sequences_.upper_bound(epoch);
  return entry != grant_sequences_.end() ? entry->second : kMaxSequence;
}

void BalanceCheck::on_answer(AccountState& account, const BalanceAnswer& answer) {
  const auto [balance, filled] = answer.amounts;
  const auto [lowest, highest] = std::minmax({balance, filled, answer.reserved});
  const bool is_in_range = lowest >= Money{} && highest <= kMaxBalance;
  if (!is_in_range || (!account.shard.has_stream() && exceeds_gross_balance(answer))) {
    add_exposure_violation(account, answer);
  }
  if (is_in_range && account.shard.has_stream()) {
    pending_answers_.push_back(answer);
    check_pending_answers(account, account.shard.stream_sequence);
  }
}

void BalanceCheck::set_final_answer(const AccountState& account, const BalanceAnswer& answer) {
  final_answer_ = {answer, account.open_value, account.executed_value};
}

void BalanceCheck::check_pending_answers(AccountState& account, Sequence replayed_sequence) {
  auto answer = pending_answers_.begin();
  for (; answer != pending_answers_.end() && answer->sequence <= replayed_sequence; ++answer) {
    check_answer(account, *answer);
  }
  pending_answers_.erase(pending_answers_.begin(), answer);
}

void BalanceCheck::check_answer(AccountState& account, const BalanceAnswer& answer) const {
  if (const std::optional<Money> max_excess = account.replay.get_max_excess(answer.sequence);
      max_excess && exceeds_gross_balance(answer, *max_excess)) {
    add_exposure_violation(account, answer);
  }
  if (answer.epoch > epoch_ || (answer.epoch == epoch_ && !grant_sequences_.empty() &&
                                answer.sequence < find_grant_sequence(epoch_))) {
    account.add_violation(Promise::kGapRefusal, {},
                          "epoch {} answered at sequence {}, before its grant", answer.epoch,
                          answer.sequence);
  }
  const auto later_trades = account.replay.sum_trades_after(answer.sequence, account.shard.trades);
  if (!later_trades) {
    account.skip_check();
    return;
  }
  const auto [balance, filled] = answer.amounts;
  const AccountReplay::Amounts expected =
      account.replay.get_amounts(answer.sequence, *later_trades);
  if (!account.replay.has_baseline()) {
    account.replay.set_baseline({balance - expected.balance, filled - expected.filled},
                                answer.buy_exposure ? ExposureMode::kNet : ExposureMode::kGross);
    account.has_all_executions &= filled == Money{};
    return;
  }
  ++account.shard.result.counts.balance_answer_count;
  if (answer.amounts != expected) {
    account.add_violation(
        Promise::kExactBalance, {},
        "the answer at sequence {} has balance {} and filled {}; the replay has {} and {}",
        answer.sequence, format_money(balance), format_money(filled),
        format_money(expected.balance), format_money(expected.filled));
  }
}

bool BalanceCheck::is_awaiting_stream(const AccountState& account) const {
  return account.shard.has_stream() &&
         std::ranges::any_of(pending_answers_, [&](const BalanceAnswer& answer) {
           return answer.sequence > account.shard.stream_sequence;
         });
}

void BalanceCheck::finish_checks(AccountState& account, bool has_undelivered_executions) {
  check_pending_answers(account, account.shard.stream_sequence);
  if (is_awaiting_stream(account)) {
    account.add_violation(Promise::kExactBalance, {},
                          "an answer names sequence {}, but the committed stream ends at {}",
                          pending_answers_.front().sequence, account.shard.stream_sequence);
  }
  if (has_final_answer()) {
    check_final_reserved(account, has_undelivered_executions);
  }
}

void BalanceCheck::check_final_reserved(const AccountState& account,
                                        bool has_undelivered_executions) const {
  const auto& [answer, open_value, executed_value] = *final_answer_;
  const auto later_trades = account.replay.sum_trades_after(answer.sequence, account.shard.trades);
  const bool has_unknown_trades = !account.shard.has_stream() && account.shard.has_other_clients;
  if (!later_trades || has_undelivered_executions || has_unknown_trades ||
      executed_value.gross != account.executed_value.gross) {
    account.skip_check();
    return;
  }
  ++account.shard.result.counts.final_reserved_count;
  // An execution stays reserved until the gateway reads its trade report.
  const Money unconsumed_amount = later_trades->value + later_trades->surplus;
  const bool is_lower_bound =
      account.may_have_hidden_reservation(account.shard.trading.has_calls());
  if (is_lower_bound ? answer.reserved < open_value.gross + unconsumed_amount
                     : answer.reserved != open_value.gross + unconsumed_amount) {
    account.add_violation(
        Promise::kExactBalance, {},
        "final reserved is {} at sequence {}, but open orders reserve {} and later trades {}",
        format_money(answer.reserved), answer.sequence, format_money(open_value.gross),
        format_money(unconsumed_amount));
  }
  if (!is_lower_bound && answer.buy_exposure && answer.sell_exposure &&
      account.has_all_executions && account.shard.has_stream()) {
    check_final_net_exposure(account);
  }
}

void BalanceCheck::check_final_net_exposure(const AccountState& account) const {
  const auto& [answer, open_value, executed_value] = *final_answer_;
  const Exposure available = account.replay.get_highest_limit(answer.sequence, answer.sequence) -
                             (open_value + executed_value);
  const Money buy_exposure = answer.amounts.balance - available.net[1];
  const Money sell_exposure = answer.amounts.balance - available.net[0];
  if (answer.buy_exposure != buy_exposure || answer.sell_exposure != sell_exposure) {
    account.add_violation(
        Promise::kExactBalance, {},
        "final net exposure is {} for buys and {} for sells, but the reports give {} and {}",
        format_money(*answer.buy_exposure), format_money(*answer.sell_exposure),
        format_money(buy_exposure), format_money(sell_exposure));
  }
}

}  // namespace kestrel::history

#include "checker/account_replay.h"

#include <algorithm>

#include "core/prefetch.h"

namespace kestrel::history {

std::uint64_t TradeRing::append_entry(const Entry& entry) {
  constexpr std::size_t kPrefetchDistance = 32;
  prefetch_line(entries_.data() + ((entry_count_ + kPrefetchDistance) & (capacity_ - 1)));
  if (entries_.size() < capacity_) {
    entries_.push_back(entry);
  } else {
    entries_[entry_count_ & (capacity_ - 1)] = entry;
  }
  return entry_count_++;
}

const TradeRing::Entry* TradeRing::find_entry(std::uint64_t index) const {
  return entry_count_ - index <= capacity_ ? &entries_[index & (capacity_ - 1)] : nullptr;
}

void AccountReplay::apply_trade(Sequence sequence, const TradeReport& report, TradeRing& ring) {
  const Money value = compute_notional(report.price, report.quantity);
  traded_value_ += value;
  position_ += is_buy(report.side) ? value : Money{} - value;
  last_trade_ = {sequence, ring.append_entry({last_trade_, report.order_id, report.quantity,
                                              report.price, report.reserve_price})};
}

bool AccountReplay::apply_transfer(Sequence sequence, Money amount) {
  return change_balance(sequence, amount, Money{} - std::min(amount, Money{}));
}

bool AccountReplay::set_balance(Sequence sequence, Money difference) {
  has_set_limit_ = true;
  if (!change_balance(sequence, difference, {})) {
    return false;
  }
  Money& lowered_amount = periods_.back().lowered_amount;
  lowered_amount = std::clamp(lowered_amount - difference, Money{}, kMaxBalance);
  return true;
}

void AccountReplay::set_mode(Sequence sequence, ExposureMode mode) {
  has_set_limit_ = true;
  Period period = periods_.back();
  period.mode = mode;
  append_period(sequence, period);
}

bool AccountReplay::change_balance(Sequence sequence, Money amount, Money withdrawn_amount) {
  Period period = periods_.back();
  period.net_deposits += amount;
  if (std::abs(period.net_deposits.units) > kMaxBalance.units) {
    return false;
  }
  period.withdrawn_amount += withdrawn_amount.units;
  append_period(sequence, period);
  return true;
}

bool AccountReplay::apply_break(Sequence sequence, bool is_buy, Money value) {
  Period period = periods_.back();
  period.broken_value += value;
  if (period.broken_value > kMaxBalance) {
    return false;
  }
  period.position_at_reset += is_buy ? value : Money{} - value;
  has_set_limit_ |= has_net_mode();
  append_period(sequence, period);
  const auto pending = std::ranges::find_if(breaks_, [&](const Break& other) {
    return other.sequence == kMaxSequence && other.is_buy == is_buy && other.value == value;
  });
  if (pending != breaks_.end()) {  // Otherwise its order precedes the history.
    pending->sequence = sequence;
  }
  return true;
}

Money AccountReplay::sum_later_breaks(Sequence sequence, bool is_buy) const {
  Money sum;
  for (const Break& later : breaks_) {
    if (later.is_buy == is_buy && (later.sequence == kMaxSequence || later.sequence > sequence)) {
      sum = std::min(sum + later.value, kMaxBalance);
    }
  }
  return sum;
}

void AccountReplay::reset_filled(Sequence sequence) {
  Period period = periods_.back();
  period.traded_value_at_reset = traded_value_;
  period.position_at_reset = position_;
  period.broken_value = {};
  append_period(sequence, period);
}

void AccountReplay::set_baseline(Amounts amounts, ExposureMode mode) {
  baseline_mode_ = mode;
  has_baseline_ = true;
  baseline_ = amounts;
  latest_limit_ = compute_limit(periods_.back()).gross;
}

std::optional<AccountReplay::LaterTrades> AccountReplay::sum_trades_after(
    Sequence sequence, const TradeRing& ring) const {
  LaterTrades sums;
  for (TradeRing::Link link = last_trade_; link.sequence > sequence;) {
    const TradeRing::Entry* entry = ring.find_entry(link.index);
    if (entry == nullptr) {
      return std::nullopt;
    }
    const Money value = compute_notional(entry->price, entry->quantity);
    sums.value += value;
    sums.surplus += compute_notional(entry->reserve_price, entry->quantity) - value;
    link = entry->previous;
  }
  return sums;
}

AccountReplay::Amounts AccountReplay::get_amounts(Sequence sequence,
                                                  const LaterTrades& later_trades) const {
  return compute_amounts(*find_period(sequence), traded_value_ - later_trades.value);
}

Exposure AccountReplay::get_highest_limit(Sequence first, Sequence last) const {
  auto period = find_period(first);
  Exposure limit = compute_limit(*period);
  for (++period; period != periods_.end() && period->first_sequence <= last; ++period) {
    const Exposure other = compute_limit(*period);
    limit = {std::max(limit.gross, other.gross),
             {std::max(limit.net[0], other.net[0]), std::max(limit.net[1], other.net[1])}};
  }
  return limit;
}

bool AccountReplay::has_net_mode(Sequence first, Sequence last) const {
  if (!has_set_limit_) {
    return baseline_mode_ == ExposureMode::kNet;
  }
  return std::any_of(find_period(first), find_period(std::max(first, last)) + 1,
                     [this](const Period& period) {
                       return period.mode.value_or(baseline_mode_) == ExposureMode::kNet;
                     });
}

std::optional<Money> AccountReplay::get_max_excess(Sequence sequence) const {
  const Period& period = *find_period(sequence);
  if (period.mode || baseline_mode_ == ExposureMode::kNet) {
    return std::nullopt;
  }
  return period.lowered_amount;
}

WithdrawalSum AccountReplay::get_withdrawn_amount(Sequence sequence) const {
  return find_period(sequence)->withdrawn_amount;
}

std::vector<AccountReplay::Period>::const_iterator AccountReplay::find_period(
    Sequence sequence) const {
  return std::ranges::upper_bound(periods_, sequence, {}, &Period::first_sequence) - 1;
}

AccountReplay::Amounts AccountReplay::compute_amounts(const Period& period,
                                                      Money traded_value) const {
  return {baseline_.balance + period.net_deposits,
          (period.traded_value_at_reset ? traded_value - *period.traded_value_at_reset
                                        : traded_value + baseline_.filled) -
              period.broken_value};
}

Exposure AccountReplay::compute_limit(const Period& period) const {
  const Amounts amounts = compute_amounts(period, Money{});
  return {amounts.balance - amounts.filled,
          {amounts.balance - period.position_at_reset, amounts.balance + period.position_at_reset}};
}

void AccountReplay::append_period(Sequence sequence, Period period) {
  period.first_sequence = sequence;
  periods_.push_back(period);
  latest_limit_ = compute_limit(period).gross;
}

}  // namespace kestrel::history

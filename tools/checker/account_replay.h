#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "checker/exposure.h"
#include "wire/stream_event.h"

namespace kestrel::history {

inline constexpr Sequence kMaxSequence{UINT64_MAX};

/// A sum of withdrawals, in the units of Money. Ten of the largest overflow 64 bits.
using WithdrawalSum = __int128_t;

/// The latest trade reports of one shard, linked backwards by account. It lets a replay go back to
/// a sequence that a lagging gateway names.
class TradeRing {
 public:
  /// Locates an account's trade report. Both fields are 0 if there is none.
  struct Link {
    Sequence sequence{};
    std::uint64_t index = 0;
  };

  struct Entry {
    Link previous;
    OrderId order_id{};
    Quantity quantity = 0;
    Price price{};
    Price reserve_price{};
  };

  /// `capacity` is a power of two. Memory is touched only as the ring fills.
  explicit TradeRing(std::size_t capacity) : capacity_{capacity} { entries_.reserve(capacity); }

  /// Returns the index of the entry.
  std::uint64_t append_entry(const Entry& entry);
  /// Returns nullptr if the entry has been overwritten.
  [[nodiscard]] const Entry* find_entry(std::uint64_t index) const;

 private:
  std::size_t capacity_;
  std::uint64_t entry_count_ = 0;
  std::vector<Entry> entries_;
};

/// The checker's own replay of one account's stream events.
///
/// The *traded value* sums all trade reports of the history and is never reset. The *limit* is the
/// highest permitted sum of traded value and open orders. A day roll raises it, as a deposit does,
/// so exposure can be compared with it without knowing to which day an execution belongs.
class AccountReplay {
 public:
  struct Amounts {
    Money balance;
    Money filled;

    bool operator==(const Amounts&) const = default;
  };

  /// Sums over the trade reports after some sequence.
  struct LaterTrades {
    Money value;
    Money surplus;  // Reserved in excess of `value`.
  };

  void apply_trade(Sequence sequence, const TradeReport& report, TradeRing& ring);
  /// A negative `amount` is a withdrawal. Returns false, and changes nothing, if the balance would
  /// differ from the initial one by more than kMaxBalance.
  [[nodiscard]] bool apply_transfer(Sequence sequence, Money amount);
  /// An engine may apply the break from now on, and a fence may show that before its event.
  void order_break(bool is_buy, Money value) { breaks_.push_back({kMaxSequence, is_buy, value}); }
  /// Returns false, and changes nothing, if the day's breaks would exceed kMaxBalance.
  [[nodiscard]] bool apply_break(Sequence sequence, bool is_buy, Money value);
  void reset_filled(Sequence sequence);
  /// As apply_transfer, but a lower balance is no withdrawal.
  [[nodiscard]] bool set_balance(Sequence sequence, Money difference);
  void set_mode(Sequence sequence, ExposureMode mode);

  /// Until the amounts at the start of the history are set, they count as 0.
  void set_baseline(Amounts amounts, ExposureMode mode = ExposureMode::kGross);
  [[nodiscard]] bool has_baseline() const { return has_baseline_; }

  /// Returns std::nullopt if `ring` no longer reaches back to `sequence`.
  [[nodiscard]] std::optional<LaterTrades> sum_trades_after(Sequence sequence,
                                                            const TradeRing& ring) const;

  [[nodiscard]] Amounts get_amounts(Sequence sequence, const LaterTrades& later_trades) const;
  [[nodiscard]] Money get_traded_value() const { return traded_value_; }
  /// Returns the limit of the gross exposure, which is the strictest.
  [[nodiscard]] Money get_latest_limit() const { return latest_limit_; }
  /// Returns the highest limits at any sequence from `first` through `last`.
  [[nodiscard]] Exposure get_highest_limit(Sequence first, Sequence last) const;
  /// Returns whether the account was in net mode at any sequence from `first` through `last`.
  [[nodiscard]] bool has_net_mode(Sequence first = {}, Sequence last = Sequence{UINT64_MAX}) const;
  /// Returns whether a balance or a mode has been set or a net account has had a break, which can
  /// leave the exposure above the limit.
  [[nodiscard]] bool has_set_limit() const { return has_set_limit_; }
  /// Returns how far set balances can have left the gross exposure above the balance at
  /// `sequence`, or std::nullopt if the account may have been in net mode before.
  [[nodiscard]] std::optional<Money> get_max_excess(Sequence sequence) const;
  /// Returns the value of the broken buys or sells that are unpublished, or follow `sequence`.
  [[nodiscard]] Money sum_later_breaks(Sequence sequence, bool is_buy) const;
  /// Returns the sum of the withdrawals through `sequence`.
  [[nodiscard]] WithdrawalSum get_withdrawn_amount(Sequence sequence) const;

 private:
  /// Totals since the start of the history. They hold from `first_sequence` to the next period.
  struct Period {
    Sequence first_sequence{};
    Money net_deposits;
    WithdrawalSum withdrawn_amount = 0;
    std::optional<Money> traded_value_at_reset;
    Money position_at_reset;           // Plus the broken buys, less the broken sells.
    Money broken_value;                // Since the reset.
    Money lowered_amount;              // By set balances, less what later ones have restored.
    std::optional<ExposureMode> mode;  // Absent for that of the baseline.
  };

  struct Break {
    Sequence sequence{};  // kMaxSequence until it is published.
    bool is_buy = false;
    Money value;
  };

  [[nodiscard]] std::vector<Period>::const_iterator find_period(Sequence sequence) const;
  [[nodiscard]] Amounts compute_amounts(const Period& period, Money traded_value) const;
  [[nodiscard]] Exposure compute_limit(const Period& period) const;
  [[nodiscard]] bool change_balance(Sequence sequence, Money amount, Money withdrawn_amount);
  void append_period(Sequence sequence, Period period);

  Money traded_value_;
  Money position_;  // The buys less the sells in `traded_value_`.
  Money latest_limit_;
  TradeRing::Link last_trade_;
  bool has_baseline_ = false;
  bool has_set_limit_ = false;
  ExposureMode baseline_mode_ = ExposureMode::kGross;
  Amounts baseline_;
  std::vector<Period> periods_{Period{}};
  std::vector<Break> breaks_;
};

}  // namespace kestrel::history

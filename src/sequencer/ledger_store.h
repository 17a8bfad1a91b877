#pragma once

#include <optional>
#include <vector>

#include "core/account_index_map.h"
#include "core/snapshot_vector.h"
#include "sequencer/executed_order_ids.h"
#include "sequencer/execution_counts.h"
#include "stream/account_ledger.h"

namespace kestrel {

/// The sequencer's ledgers. The fields that a trade report touches are in a table of their own,
/// whose 24 bytes an account mostly stay in the cache and the TLB. `consumed` is always 0: only
/// gateways compare it with reservations.
class LedgerStore {
 public:
  /// See Genesis::first_counted_generation.
  LedgerStore(std::uint8_t generation, bool counts_executions)
      : base_sequence_{get_generation_base(generation)},
        execution_counts_(counts_executions ? kMaxEngineCount : 0) {}

  void add_ledger(const AccountLedger& ledger);

  [[gnu::always_inline]] void prefetch_account(AccountId account_id) const {
    if (const AccountIndex index = indexes_.find_index(account_id); index != kNoAccountIndex) {
      prefetch_object(heads_[index]);
      order_ids_.prefetch_account(index);
    }
  }

  /// Sets the previous sequence of an existing account's `event` and, unless it changes the epoch,
  /// its owner. Then applies it.
  void link_event(StreamEvent& event);
  /// As link_event, for an `event` whose body is `report`.
  [[gnu::always_inline]] void link_report(StreamEvent& event, const TradeReport& report) {
    const AccountIndex index = get_index(event.account_id);
    ChainHead& head = heads_[index];
    event.previous_sequence = get_last_sequence(head);
    event.owner = head.get_owner();
    add_fill(head.filled, report);
    const Money value = compute_notional(report.price, report.quantity);
    head.position += report.side == Side::kBuy ? value : Money{-value.units};
    head.set_link(event.sequence, event.owner);
    count_execution(index, report.match_number);
    order_ids_.add_execution(index, report.order_id);
  }

  /// Returns kNoAccountIndex for an unknown account.
  [[nodiscard]] AccountIndex find_index(AccountId account_id) const {
    return indexes_.find_index(account_id);
  }
  [[nodiscard]] std::optional<AccountLedger> find_ledger(AccountId account_id) const;
  [[nodiscard]] AccountLedger get_ledger(AccountIndex index) const;
  /// Returns the account's buys less its sells, since the start of the generation or the upgrade.
  [[nodiscard]] MoneyCounter get_position(AccountIndex index) const {
    return heads_[index].position;
  }
  /// Returns the day's buys less its sells.
  [[nodiscard]] Money get_net_filled(AccountIndex index) const {
    return get_position(index) - ledgers_[index].carried_position;
  }
  /// Returns the exposure of an existing account that has no open order.
  [[nodiscard]] Money get_filled_exposure(AccountId account_id) const;
  [[nodiscard]] std::vector<AccountIndex> list_firm_accounts(FirmId firm_id) const;
  [[nodiscard]] AccountId get_account_id(AccountIndex index) const {
    return ledgers_[index].account_id;
  }
  [[nodiscard]] FirmId get_firm_id(AccountIndex index) const { return firm_ids_[index]; }
  [[nodiscard]] Money get_balance(AccountIndex index) const { return ledgers_[index].balance; }
  [[nodiscard]] AccountIndex get_count() const { return heads_.size(); }
  /// They have a checkpoint section of their own.
  [[nodiscard]] ExecutedOrderIds& get_order_ids() { return order_ids_; }
  [[nodiscard]] const ExecutedOrderIds& get_order_ids() const { return order_ids_; }
  /// Returns this generation's counts, ascending by account.
  [[nodiscard]] std::vector<ExecutionTotal> list_execution_totals() const;
  [[nodiscard]] std::size_t get_state_size() const;

  void save_state(CheckpointWriter& checkpoint) const;
  void load_state(Bytes& checkpoint);

 private:
  struct ChainHead {
    Money filled;
    /// The sequence's offset from the generation's base (0 for no event) above 16 bits of owner.
    /// Not bit-fields, which Clang cannot check as a WireValue.
    std::uint64_t packed_link = 0;
    MoneyCounter position;

    void set_link(Sequence sequence, GatewayId owner) {
      packed_link = to_underlying(sequence) << 16 | to_underlying(owner);
    }
    void copy_from(const AccountLedger& ledger) {
      filled = ledger.filled;
      set_link(ledger.last_sequence, ledger.owner);
    }
    [[nodiscard]] std::uint64_t get_sequence_offset() const { return packed_link >> 16; }
    [[nodiscard]] GatewayId get_owner() const {
      return static_cast<GatewayId>(packed_link & 0xFFFF);
    }
  };
  static_assert(get_generation_base(1) == std::uint64_t{1} << 48);

  [[nodiscard]] Sequence get_last_sequence(ChainHead head) const {
    return head.get_sequence_offset() == 0 ? Sequence{}
                                           : base_sequence_ + head.get_sequence_offset();
  }
  [[gnu::always_inline]] void count_execution(AccountIndex index, MatchNumber match_number) {
    if (!execution_counts_.empty()) [[likely]] {
      execution_counts_.at(to_underlying(get_engine_id(match_number))).add_execution(index);
    }
  }
  [[nodiscard, gnu::always_inline]] AccountIndex get_index(AccountId account_id) const {
    const AccountIndex index = indexes_.find_index(account_id);
    KESTREL_ASSERT(index != kNoAccountIndex, "account {} is unknown", account_id);
    return index;
  }

  Sequence base_sequence_;
  AccountIndexMap indexes_;
  SnapshotVector<ChainHead> heads_;
  SnapshotVector<AccountLedger> ledgers_;  // Their `filled` and `last_sequence` are stale.
  std::vector<FirmId> firm_ids_;           // Those of `ledgers_`, which take longer to search.
  /// By engine. A new generation has no engine state to align a cursor with.
  std::vector<ExecutionCounts> execution_counts_;
  ExecutedOrderIds order_ids_;
};

}  // namespace kestrel

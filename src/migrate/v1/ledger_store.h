#pragma once

#include <optional>

#include "core/account_index_map.h"
#include "core/snapshot_vector.h"
#include "migrate/v1/account_ledger.h"

namespace kestrel::v1 {

/// The sequencer's ledgers. The fields that a trade report touches are in a table of their own,
/// whose 16 bytes an account mostly stay in the cache and the TLB. `consumed` is always 0: only
/// gateways compare it with reservations.
class LedgerStore {
 public:
  explicit LedgerStore(std::uint8_t generation) : base_sequence_{get_generation_base(generation)} {}

  void add_ledger(const AccountLedger& ledger);

  void prefetch_account(AccountId account_id) const {
    if (const AccountIndex index = indexes_.find_index(account_id); index != kNoAccountIndex) {
      prefetch_line(&heads_[index]);
    }
  }

  /// Sets the previous sequence of an existing account's `event` and, unless it changes the epoch,
  /// its owner. Then applies it.
  void link_event(StreamEvent& event) {
    const AccountIndex index = indexes_.find_index(event.account_id);
    KESTREL_ASSERT(index != kNoAccountIndex, "account {} is unknown", event.account_id);
    if (event.type != EventType::kTradeReport) [[unlikely]] {
      return link_control_event(index, event);
    }
    ChainHead& head = heads_[index];
    event.previous_sequence = get_last_sequence(head);
    event.owner = head.get_owner();
    const auto report = event.get_body<TradeReport>();
    head.filled += compute_notional(report.price, report.quantity);
    head.set_link(event.sequence, event.owner);
  }

  [[nodiscard]] std::optional<AccountLedger> find_ledger(AccountId account_id) const;
  [[nodiscard]] AccountLedger get_ledger(AccountIndex index) const;
  [[nodiscard]] AccountIndex get_count() const { return heads_.size(); }
  [[nodiscard]] std::size_t get_state_size() const {
    return heads_.size() * (sizeof(ChainHead) + sizeof(AccountLedger));
  }

  void save_state(CheckpointWriter& checkpoint) const { save_fields(checkpoint, heads_, ledgers_); }
  void load_state(Bytes& checkpoint);

 private:
  struct ChainHead {
    Money filled;
    /// The sequence's offset from the generation's base (0 for no event) above 16 bits of owner.
    /// Not bit-fields, which Clang cannot check as a WireValue.
    std::uint64_t packed_link = 0;

    void set_link(Sequence sequence, GatewayId owner) {
      packed_link = to_underlying(sequence) << 16 | to_underlying(owner);
    }
    [[nodiscard]] std::uint64_t get_sequence_offset() const { return packed_link >> 16; }
    [[nodiscard]] GatewayId get_owner() const {
      return static_cast<GatewayId>(packed_link & 0xFFFF);
    }
  };
  static_assert(get_generation_base(1) == std::uint64_t{1} << 48);

  static ChainHead make_head(const AccountLedger& ledger);
  [[nodiscard]] Sequence get_last_sequence(ChainHead head) const {
    return head.get_sequence_offset() == 0 ? Sequence{}
                                           : base_sequence_ + head.get_sequence_offset();
  }
  void link_control_event(AccountIndex index, StreamEvent& event);

  Sequence base_sequence_;
  AccountIndexMap indexes_;
  SnapshotVector<ChainHead> heads_;
  SnapshotVector<AccountLedger> ledgers_;  // Their `filled` and `last_sequence` are stale.
};

}  // namespace kestrel::v1

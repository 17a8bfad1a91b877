#include "migrate/v1/ledger_store.h"

namespace kestrel::v1 {

void LedgerStore::add_ledger(const AccountLedger& ledger) {
  indexes_.add_account(ledger.account_id);
  heads_.push_back(make_head(ledger));
  ledgers_.push_back(ledger);
}

std::optional<AccountLedger> LedgerStore::find_ledger(AccountId account_id) const {
  const AccountIndex index = indexes_.find_index(account_id);
  return index == kNoAccountIndex ? std::nullopt : std::optional{get_ledger(index)};
}

AccountLedger LedgerStore::get_ledger(AccountIndex index) const {
  AccountLedger ledger = ledgers_[index];
  ledger.filled = heads_[index].filled;
  ledger.last_sequence = get_last_sequence(heads_[index]);
  return ledger;
}

void LedgerStore::load_state(Bytes& checkpoint) {
  load_fields(checkpoint, heads_, ledgers_);
  indexes_ = {};
  for (const AccountLedger& ledger : ledgers_.get_view()) {
    indexes_.add_account(ledger.account_id);
  }
}

LedgerStore::ChainHead LedgerStore::make_head(const AccountLedger& ledger) {
  ChainHead head{ledger.filled};
  head.set_link(ledger.last_sequence, ledger.owner);
  return head;
}

void LedgerStore::link_control_event(AccountIndex index, StreamEvent& event) {
  AccountLedger ledger = get_ledger(index);
  event.previous_sequence = ledger.last_sequence;
  if (event.type != EventType::kEpochGranted && event.type != EventType::kAccountKilled) {
    event.owner = ledger.owner;
  }
  const bool is_applied = apply_event(ledger, event);
  KESTREL_ASSERT(is_applied, "event {} does not follow its account's chain", event.sequence);
  heads_[index] = make_head(ledger);
  ledgers_[index] = ledger;
}

}  // namespace kestrel::v1

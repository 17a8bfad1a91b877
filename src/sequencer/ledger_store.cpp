#include "sequencer/ledger_store.h"

#include <algorithm>
#include <cstdlib>
#include <vector>

#include "wire/stream_messages.h"
#include "wire/trade_break.h"

namespace kestrel {

void LedgerStore::add_ledger(const AccountLedger& ledger) {
  indexes_.add_account(ledger.account_id);
  ChainHead head;
  head.copy_from(ledger);
  heads_.push_back(head);
  ledgers_.push_back(ledger);
  firm_ids_.push_back(ledger.firm_id);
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

Money LedgerStore::get_filled_exposure(AccountId account_id) const {
  const AccountIndex index = find_index(account_id);
  if (ledgers_[index].limits.exposure_mode == ExposureMode::kGross) {
    return heads_[index].filled;
  }
  return Money{std::abs(get_net_filled(index).units)};
}

std::vector<AccountIndex> LedgerStore::list_firm_accounts(FirmId firm_id) const {
  std::vector<AccountIndex> indexes;
  for (AccountIndex index = 0; index < firm_ids_.size(); ++index) {
    if (firm_ids_[index] == firm_id) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

std::vector<ExecutionTotal> LedgerStore::list_execution_totals() const {
  std::vector<ExecutionTotal> totals;
  for (std::size_t engine_index = 0; engine_index < execution_counts_.size(); ++engine_index) {
    const SnapshotVector<std::uint64_t>& counts = execution_counts_[engine_index].get_counts();
    for (AccountIndex index = 0; index < counts.size(); ++index) {
      if (counts[index] > 0) {
        totals.push_back({.account_id = ledgers_[index].account_id,
                          .generation = get_generation(base_sequence_),
                          .engine_id = static_cast<EngineId>(engine_index),
                          .count = counts[index],
                          .last_sequence = get_last_sequence(heads_[index]),
                          .last_epoch = ledgers_[index].epoch});
      }
    }
  }
  std::ranges::sort(totals, {}, [](const ExecutionTotal& total) {
    return std::pair{total.account_id, total.engine_id};
  });
  return totals;
}

std::size_t LedgerStore::get_state_size() const {
  std::size_t size = heads_.size() * (sizeof(ChainHead) + sizeof(AccountLedger));
  for (const ExecutionCounts& counts : execution_counts_) {
    size += counts.get_state_size();
  }
  return size + order_ids_.get_state_size();
}

void LedgerStore::save_state(CheckpointWriter& checkpoint) const {
  save_fields(checkpoint, heads_, ledgers_);
  for (const ExecutionCounts& counts : execution_counts_) {
    counts.save_state(checkpoint);
  }
}

void LedgerStore::load_state(Bytes& checkpoint) {
  load_fields(checkpoint, heads_, ledgers_);
  for (ExecutionCounts& counts : execution_counts_) {
    counts.load_state(checkpoint);
  }
  indexes_ = {};
  firm_ids_.clear();
  for (const AccountLedger& ledger : ledgers_.get_view()) {
    firm_ids_.push_back(ledger.firm_id);
    indexes_.add_account(ledger.account_id);
  }
}

void LedgerStore::link_event(StreamEvent& event) {
  if (event.type == EventType::kTradeReport) {
    return link_report(event, event.get_body<TradeReport>());
  }
  const AccountIndex index = get_index(event.account_id);
  AccountLedger ledger = get_ledger(index);
  event.previous_sequence = ledger.last_sequence;
  if (event.type != EventType::kEpochGranted && event.type != EventType::kAccountKilled) {
    event.owner = ledger.owner;
  }
  const bool is_applied = apply_event(ledger, event);
  KESTREL_ASSERT(is_applied, "event {} does not follow its account's chain", event.sequence);
  heads_[index].copy_from(ledger);
  if (event.type == EventType::kTradeBroken) {
    const auto execution = event.get_body<TradeBreak>();
    const Money value = execution.get_value();
    heads_[index].position -= is_buy(execution.side) ? value : Money{} - value;
    count_execution(index, execution.break_number);
  }
  ledgers_[index] = ledger;
  firm_ids_[index] = ledger.firm_id;
}

}  // namespace kestrel

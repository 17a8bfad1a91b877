#include "sequencer/exchange_state.h"

#include <algorithm>

#include "core/serialization.h"

namespace kestrel {

ExchangeState::ExchangeState(const Genesis& genesis, EventSink sink)
    : generation_{genesis.generation},
      sink_{std::move(sink)},
      last_sequence_{get_generation_base(genesis.generation)},
      instruments_{genesis.instruments} {
  for (const GenesisAccount& account : genesis.accounts) {
    add_ledger(account);
  }
  for (const Login& login : genesis.logins) {
    genesis_logins_.emplace(login.credential.username, &login.account_ids);
  }
}

Sequence ExchangeState::publish_event(StreamEvent event) {
  last_sequence_ = last_sequence_ + 1;
  event.sequence = last_sequence_;
  if (event.account_id == kNoAccount) [[unlikely]] {
    apply_reference_event(event);
  } else {
    link_account_event(event);
  }
  sink_(event);
  return event.sequence;
}

const AccountLedger* ExchangeState::find_ledger(AccountId account_id) const {
  const auto entry = ledger_indexes_.find(account_id);
  return entry == ledger_indexes_.end() ? nullptr : &ledgers_[entry->second];
}

const Instrument* ExchangeState::find_instrument(const Symbol& symbol) const {
  const auto instrument = std::ranges::find(instruments_, symbol, &Instrument::symbol);
  return instrument == instruments_.end() ? nullptr : &*instrument;
}

const std::vector<AccountId>* ExchangeState::find_login_accounts(const Username& username) const {
  if (const auto login = changed_logins_.find(username); login != changed_logins_.end()) {
    return &login->second;
  }
  const auto login = genesis_logins_.find(username);
  return login == genesis_logins_.end() ? nullptr : login->second;
}

void ExchangeState::save_state(ByteBuffer& checkpoint) const {
  save_fields(checkpoint, last_sequence_, market_, instruments_, ledgers_);
  save_field(checkpoint, std::uint64_t{changed_logins_.size()});
  for (const auto& [username, account_ids] : changed_logins_) {
    save_fields(checkpoint, username, account_ids);
  }
}

void ExchangeState::load_state(Bytes& checkpoint) {
  std::uint64_t login_count = 0;
  load_fields(checkpoint, last_sequence_, market_, instruments_, ledgers_, login_count);
  changed_logins_.clear();
  while (changed_logins_.size() < login_count) {
    Username username{};
    load_field(checkpoint, username);
    load_field(checkpoint, changed_logins_[username]);
  }
  ledger_indexes_.clear();
  for (std::uint32_t index = 0; index < ledgers_.size(); ++index) {
    ledger_indexes_.emplace(ledgers_[index].account_id, index);
  }
}

void ExchangeState::add_ledger(const GenesisAccount& account) {
  ledger_indexes_.emplace(account.id, static_cast<std::uint32_t>(ledgers_.size()));
  ledgers_.push_back(make_ledger(account, generation_));
}

void ExchangeState::link_account_event(StreamEvent& event) {
  if (event.type == EventType::kAccountCreated) [[unlikely]] {
    add_ledger({.id = event.account_id});
  }
  AccountLedger& ledger = ledgers_[ledger_indexes_.at(event.account_id)];
  event.previous_sequence = ledger.last_sequence;
  if (event.type != EventType::kEpochGranted && event.type != EventType::kAccountKilled) {
    event.owner = ledger.owner;
  }
  const bool is_applied = apply_event(ledger, event);
  KESTREL_ASSERT(is_applied, "event {} does not follow its account's chain", event.sequence);
}

void ExchangeState::apply_reference_event(const StreamEvent& event) {
  if (event.type == EventType::kInstrumentChanged) {
    const auto instrument = event.get_body<Instrument>();
    const std::size_t index = to_underlying(instrument.id);
    instruments_.resize(std::max(instruments_.size(), index + 1));
    instruments_[index] = instrument;
  } else if (event.type == EventType::kCredentialChanged) {
    get_changed_login(event.get_body<Credential>().username);
  } else if (event.type == EventType::kAccountBound) {
    const auto binding = event.get_body<AccountBinding>();
    get_changed_login(binding.username).push_back(binding.account_id);
  } else {
    market_ = event.get_body<MarketState>();
  }
}

std::vector<AccountId>& ExchangeState::get_changed_login(const Username& username) {
  const std::vector<AccountId>* account_ids = find_login_accounts(username);
  return changed_logins_
      .try_emplace(username, account_ids != nullptr ? *account_ids : std::vector<AccountId>{})
      .first->second;
}

}  // namespace kestrel

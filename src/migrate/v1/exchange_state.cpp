#include "migrate/v1/exchange_state.h"

#include <algorithm>

#include "core/serialization.h"

namespace kestrel::v1 {

ExchangeState::ExchangeState(const Genesis& genesis, EventSink sink)
    : generation_{genesis.generation},
      sink_{std::move(sink)},
      last_sequence_{get_generation_base(genesis.generation)},
      market_{genesis.market},
      instruments_{genesis.instruments},
      ledgers_{genesis.generation} {
  for (const GenesisAccount& account : genesis.accounts) {
    ledgers_.add_ledger(make_ledger(account, generation_));
  }
  for (const Instrument& instrument : instruments_) {
    instrument_ids_.emplace(instrument.symbol, instrument.id);
  }
  for (const Login& login : genesis.logins) {
    genesis_logins_.emplace(login.credential.username, &login);
  }
}

void ExchangeState::publish_events(std::span<StreamEvent> events) {
  for (StreamEvent& event : events) {
    last_sequence_ = last_sequence_ + 1;
    event.sequence = last_sequence_;
    if (event.account_id == kNoAccount) [[unlikely]] {
      apply_reference_event(event);
      continue;
    }
    if (event.type == EventType::kAccountCreated) [[unlikely]] {
      ledgers_.add_ledger(make_ledger({.id = event.account_id}, generation_));
    }
    ledgers_.link_event(event);
  }
  sink_(events);
}

ExchangeState ExchangeState::copy_for_dry_run(std::span<const AdminRequest> batch) const {
  ExchangeState copy{{generation_, instruments_}, [](EventSpan) {}};
  copy.last_sequence_ = last_sequence_;
  copy.market_ = market_;
  for (const AdminRequest& request : batch) {
    const StreamEvent& event = request.event;
    copy.copy_ledger(*this, event.account_id);
    if (event.type == EventType::kCredentialChanged) {
      copy.copy_login(*this, event.get_body<Credential>().username);
    } else if (event.type == EventType::kAccountBound) {
      copy.copy_login(*this, event.get_body<AccountBinding>().username);
      copy.copy_ledger(*this, event.get_body<AccountBinding>().account_id);
    }
  }
  return copy;
}

const Instrument* ExchangeState::find_instrument(const Symbol& symbol) const {
  const auto entry = instrument_ids_.find(symbol);
  return entry == instrument_ids_.end() ? nullptr : &instruments_[to_underlying(entry->second)];
}

const Login* ExchangeState::find_login(const Username& username) const {
  if (const auto login = changed_logins_.find(username); login != changed_logins_.end()) {
    return &login->second;
  }
  const auto login = genesis_logins_.find(username);
  return login == genesis_logins_.end() ? nullptr : login->second;
}

void ExchangeState::save_state(CheckpointWriter& checkpoint) const {
  save_fields(checkpoint, last_sequence_, market_, instruments_);
  ledgers_.save_state(checkpoint);
  save_field(checkpoint, std::uint64_t{changed_logins_.size()});
  for (const auto& [username, login] : changed_logins_) {
    save_fields(checkpoint, login.credential, login.account_ids);
  }
}

void ExchangeState::load_state(Bytes& checkpoint) {
  std::uint64_t login_count = 0;
  load_fields(checkpoint, last_sequence_, market_, instruments_);
  ledgers_.load_state(checkpoint);
  load_field(checkpoint, login_count);
  changed_logins_.clear();
  while (changed_logins_.size() < login_count) {
    Login login;
    load_fields(checkpoint, login.credential, login.account_ids);
    changed_logins_.emplace(login.credential.username, login);
  }
  instrument_ids_.clear();
  for (const Instrument& instrument : instruments_) {
    instrument_ids_.emplace(instrument.symbol, instrument.id);
  }
}

void ExchangeState::copy_ledger(const ExchangeState& source, AccountId account_id) {
  const auto ledger = source.find_ledger(account_id);
  if (ledger && !find_ledger(account_id)) {
    ledgers_.add_ledger(*ledger);
  }
}

void ExchangeState::copy_login(const ExchangeState& source, const Username& username) {
  if (const Login* login = source.find_login(username)) {
    changed_logins_.try_emplace(username, *login);
  }
}

void ExchangeState::apply_reference_event(const StreamEvent& event) {
  if (event.type == EventType::kInstrumentChanged) {
    const auto instrument = event.get_body<Instrument>();
    const std::size_t index = to_underlying(instrument.id);
    instruments_.resize(std::max(instruments_.size(), index + 1));
    instruments_[index] = instrument;
    instrument_ids_.emplace(instrument.symbol, instrument.id);
  } else if (event.type == EventType::kCredentialChanged) {
    const auto credential = event.get_body<Credential>();
    get_changed_login(credential.username).credential = credential;
  } else if (event.type == EventType::kAccountBound) {
    const auto binding = event.get_body<AccountBinding>();
    get_changed_login(binding.username).account_ids.push_back(binding.account_id);
  } else {
    market_ = event.get_body<MarketState>();
  }
}

Login& ExchangeState::get_changed_login(const Username& username) {
  copy_login(*this, username);
  return changed_logins_[username];
}

}  // namespace kestrel::v1

#include "sequencer/exchange_state.h"

#include <vector>

#include "core/instrument_listing.h"
#include "core/serialization.h"
#include "stream/trading_day.h"

namespace kestrel {

ExchangeState::ExchangeState(const Genesis& genesis, EventSink sink)
    : genesis_{genesis},
      sink_{std::move(sink)},
      last_sequence_{get_generation_base(genesis.generation)},
      ledgers_{genesis.generation, genesis.first_counted_generation.has_value()},
      reference_data_{genesis} {
  if (genesis.has_order_ids()) {
    get_order_ids().start_day();
  }
  for (const GenesisAccount& account : genesis.accounts) {
    if (account.highest_order_id != OrderId{}) {
      get_order_ids().add_execution(ledgers_.get_count(), account.highest_order_id);
    }
    ledgers_.add_ledger(make_ledger(account, genesis.generation));
  }
  for (std::size_t index = 0; index < genesis.last_trades.size(); ++index) {
    const auto [price, day_number] = genesis.last_trades[index];
    (day_number == genesis.market.day_number ? last_prices_ : earlier_prices_)
        .set_price(static_cast<InstrumentId>(index), price);
  }
  for (const GenesisEvent& event : genesis.reference_events) {
    market_call_.apply_event({.type = static_cast<EventType>(event.type), .body = event.body});
    if (event.type != to_underlying(EventType::kLastPriceSet)) {
      continue;
    }
    if (const auto change = load_value<LastPriceChange>(event.body); change.scope.is_market()) {
      const Sequence sequence{to_underlying(change.match_number)};
      if (change.is_of_today) {
        last_prices_.get_matches().set_activation_sequence(sequence);
      } else {
        unpriced_trades_.last_sequence = sequence;
      }
    } else if (change.is_of_today) {
      last_prices_.get_matches().inherit_match(change.scope.instrument_id,
                                               {change.match_number, change.price});
    } else {
      earlier_prices_.set_price(change.scope.instrument_id, change.price);
    }
  }
}

void ExchangeState::publish_events(std::span<StreamEvent> events) {
  for (StreamEvent& event : events) {
    last_sequence_ = last_sequence_ + 1;
    event.sequence = last_sequence_;
    if (event.account_id == kNoAccount) [[unlikely]] {
      apply_reference_event(event);
      update_market_call(event);
      if (is_day_start(event) && rule_version_ >= RuleVersion::kRelease041) {
        earlier_prices_.merge_prices(std::exchange(last_prices_, {}));
        get_order_ids().start_day();
      } else if (const auto listing = event.get_body<InstrumentListing>();
                 event.type == EventType::kInstrumentChanged &&
                 listing.reference_price != Price{}) {
        earlier_prices_.set_price(listing.id, listing.reference_price);
      } else if (event.type == EventType::kLastPriceSet) {
        const auto change = event.get_body<LastPriceChange>();
        last_prices_.set_price(change.scope.instrument_id,
                               change.is_of_today ? change.price : Price{});
        last_prices_.get_matches().set_match(change.scope.instrument_id, change.match_number);
        if (!change.is_of_today) {
          earlier_prices_.set_price(change.scope.instrument_id, change.price);
          last_prices_.get_matches().remove_inherited_match(change.scope.instrument_id);
        }
      }
      continue;
    }
    if (event.type == EventType::kTradeReport) [[unlikely]] {  // Of a trade journal's tail.
      const auto report = event.get_body<TradeReport>();
      last_prices_.set_price(report.instrument_id, report.price);
      if (rule_version_ >= RuleVersion::kRelease041) {
        last_prices_.get_matches().set_match(report.instrument_id, report.match_number);
      }
    }
    if (event.type == EventType::kAccountCreated) [[unlikely]] {
      ledgers_.add_ledger(make_ledger({.id = event.account_id}, genesis_.generation));
    }
    ledgers_.link_event(event);
  }
  sink_(events);
}

void ExchangeState::update_market_call(const StreamEvent& event) {
  if (rule_version_ >= RuleVersion::kRelease041 &&
      (event.type == EventType::kTradingAction || event.type == EventType::kMarketChanged)) {
    market_call_.update_timer(reference_data_, entry_time_);
    market_call_.apply_event(event);
    market_call_.update_timer(reference_data_, entry_time_);
  }
}

void ExchangeState::add_listing_phase(StreamEvent& event) {
  if (rule_version_ < RuleVersion::kRelease041) {
    return;
  }
  if (const auto listing = event.get_body<InstrumentListing>();
      reference_data_.find_instrument(listing.id) == nullptr) {
    market_call_.update_timer(reference_data_, entry_time_);
    event.set_body(market_call_.make_listing(listing, entry_time_));
  } else {
    event.set_body(PhasedListing{listing});  // A request cannot set the phase.
  }
}

void ExchangeState::activate_041_rules(const std::function<bool(Sequence)>& is_confirmed) {
  // Earlier rules kept one price, of any day. It is what remains if all later trades are broken.
  earlier_prices_.merge_prices(last_prices_);
  last_prices_.get_matches().set_activation_sequence(last_sequence_);
  unpriced_trades_ = {last_sequence_};
  market_call_ = infer_market_call(is_confirmed);
  rule_version_ = RuleVersion::kRelease041;
}

MarketCall ExchangeState::infer_market_call(
    const std::function<bool(Sequence)>& is_confirmed) const {
  std::map<Sequence, StreamEvent> events;
  for (const auto& [key, index] : reference_indexes_) {
    if (const StreamEvent& event = reference_events_[index];
        event.type == EventType::kTradingAction || event.type == EventType::kMarketChanged) {
      events[event.sequence] = event;
    }
  }
  MarketCall call = MarketCall::infer_from_statuses(reference_data_);
  for (const auto& [sequence, event] : events) {
    const auto action = event.get_body<TradingAction>();
    if (!is_confirmed(sequence)) {
      call.apply_event(event);
    } else if (call.awaits_uncross() && event.type == EventType::kTradingAction &&
               action.scope.is_market() && action.kind == TradingAction::Kind::kCall) {
      call.adopt_duration(action.duration_ms);
    }
  }
  return call;
}

void ExchangeState::copy_subjects(const ExchangeState& source, const AdminRequest& request) {
  if (const Operator* const requester =
          source.reference_data_.get_operator_table().find_active_operator(request.operator_id)) {
    apply_reference_event(make_event(EventType::kOperatorChanged, kNoAccount, *requester));
  }
  const StreamEvent event = request.event;
  copy_ledger(source, event.account_id);
  if (event.type == EventType::kCredentialChanged) {
    copy_login(source, event.get_body<Credential>().username);
  } else if (event.type == EventType::kInstrumentChanged) {
    const ReferenceData& data = source.reference_data_;
    if (const Instrument* instrument = data.find_instrument(event.get_body<Instrument>().symbol)) {
      apply_reference_event(make_event(EventType::kInstrumentStatus, kNoAccount,
                                       data.get_trading_data().get_status(instrument->id)));
    }
  } else if (event.type == EventType::kEngineSetChanged) {
    const AccountId account_id = event.get_body<EngineSetChange>().account_id;
    copy_ledger(source, account_id);
    apply_reference_event(make_event(EventType::kEngineSetChanged, kNoAccount,
                                     source.get_risk_settings().get_engine_set(account_id)));
  } else if (event.type == EventType::kAccountBound) {
    copy_login(source, event.get_body<AccountBinding>().username);
    copy_ledger(source, event.get_body<AccountBinding>().account_id);
  }
}

void ExchangeState::save_state(CheckpointWriter& checkpoint) const {
  save_fields(checkpoint, last_sequence_, reference_events_);
  ledgers_.save_state(checkpoint);
}

void ExchangeState::load_state(Bytes& checkpoint) {
  std::vector<StreamEvent> events;
  load_fields(checkpoint, last_sequence_, events);
  ledgers_.load_state(checkpoint);
  clear_reference_events();
  for (const StreamEvent& event : events) {
    apply_reference_event(event);
  }
}

void ExchangeState::apply_reference_event(const StreamEvent& event) {
  if (event.type == EventType::kAccountBound) {
    account_links_.apply_binding(event, reference_data_);
  } else {
    reference_data_.apply_event(event);
  }
  const auto [entry, is_new] =
      reference_indexes_.try_emplace(get_reference_key(event), reference_events_.size());
  if (is_new) {
    reference_events_.push_back(event);
  } else {
    reference_events_[entry->second] = event;
  }
}

void ExchangeState::clear_reference_events() {
  reference_data_ = ReferenceData{genesis_};
  account_links_ = AccountLinks{genesis_};
  reference_events_.clear();
  reference_indexes_.clear();
}

void ExchangeState::add_login(const Login& login) {
  apply_reference_event(make_event(EventType::kCredentialChanged, kNoAccount, login.credential));
  for (std::size_t index = 0; index < login.account_ids.size(); ++index) {
    const AccountBinding binding{login.credential.username, static_cast<std::uint16_t>(index),
                                 login.account_ids[index]};
    apply_reference_event(make_event(EventType::kAccountBound, kNoAccount, binding));
  }
}

void ExchangeState::copy_ledger(const ExchangeState& source, AccountId account_id) {
  const auto ledger = source.find_ledger(account_id);
  if (ledger && ledgers_.find_index(account_id) == kNoAccountIndex) {
    ledgers_.add_ledger(*ledger);
  }
}

void ExchangeState::copy_login(const ExchangeState& source, const Username& username) {
  const Login* const login = source.reference_data_.find_login(username);
  if (login != nullptr && reference_data_.find_login(username) == nullptr) {
    add_login(*login);
    if (!login->account_ids.empty()) {
      copy_ledger(source, login->account_ids.front());  // It has the login's firm.
    }
  }
}

}  // namespace kestrel

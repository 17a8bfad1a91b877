#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>
#include <span>
#include <vector>

#include "migrate/v1/ledger_store.h"
#include "migrate/v1/sequencer_messages.h"
#include "migrate/v1/stream_event.h"

namespace kestrel::v1 {

using EventSink = std::function<void(EventSpan)>;

/// The state after the trade stream's newest event. publish_events is the only mutator, so this
/// state cannot differ from a subscriber's replay.
class ExchangeState {
 public:
  ExchangeState(const Genesis& genesis, EventSink sink);

  /// Gives each validated event the next sequence, links it into its account's chain and applies
  /// it. Then passes all to the sink. Only an epoch change sets its `owner` itself.
  void publish_events(std::span<StreamEvent> events);
  Sequence publish_event(StreamEvent event) {
    publish_events({&event, 1});
    return event.sequence;
  }

  /// Returns a state on which `batch` can be tried without publishing anything. It has only the
  /// accounts and logins that `batch` names.
  [[nodiscard]] ExchangeState copy_for_dry_run(std::span<const AdminRequest> batch) const;

  [[nodiscard]] std::optional<AccountLedger> find_ledger(AccountId account_id) const {
    return ledgers_.find_ledger(account_id);
  }
  /// These return nullptr for an unknown key.
  [[nodiscard]] const Instrument* find_instrument(const Symbol& symbol) const;
  [[nodiscard]] const Login* find_login(const Username& username) const;

  [[nodiscard]] const LedgerStore& get_ledgers() const { return ledgers_; }
  [[nodiscard]] std::span<const Instrument> get_instruments() const { return instruments_; }
  [[nodiscard]] Sequence get_last_sequence() const { return last_sequence_; }
  [[nodiscard]] MarketState get_market() const { return market_; }
  void save_state(CheckpointWriter& checkpoint) const;
  void load_state(Bytes& checkpoint);

 private:
  void copy_ledger(const ExchangeState& source, AccountId account_id);
  void copy_login(const ExchangeState& source, const Username& username);
  void apply_reference_event(const StreamEvent& event);
  Login& get_changed_login(const Username& username);

  std::uint8_t generation_;
  EventSink sink_;
  Sequence last_sequence_;
  MarketState market_;
  std::vector<Instrument> instruments_;
  boost::unordered_flat_map<Symbol, InstrumentId> instrument_ids_;
  LedgerStore ledgers_;
  // Kept apart so that a checkpoint holds only the logins that differ from the genesis.
  boost::unordered_flat_map<Username, const Login*> genesis_logins_;
  std::map<Username, Login> changed_logins_;
};

}  // namespace kestrel::v1

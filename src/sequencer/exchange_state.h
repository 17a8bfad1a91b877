#pragma once

#include <functional>
#include <map>
#include <span>

#include "sequencer/account_links.h"
#include "sequencer/last_prices.h"
#include "sequencer/ledger_store.h"
#include "sequencer/market_call.h"
#include "stream/event_ring.h"
#include "stream/reference_data.h"
#include "wire/sequencer_messages.h"

namespace kestrel {

using EventSink = std::function<void(EventSpan)>;

/// The state after the trade stream's newest event. It changes only by the functions that
/// subscribers use too, so it cannot differ from their replay.
class ExchangeState {
 public:
  /// Of the 2^48 sequences of a generation, trading ends this many early: the trades in flight and
  /// the risk desk's requests still need some.
  static constexpr std::uint64_t kReservedSequenceCount = std::uint64_t{1} << 40;

  /// `genesis` outlives this object.
  ExchangeState(const Genesis& genesis, EventSink sink);

  /// Gives each validated event the next sequence, links it into its account's chain and applies
  /// it. Then passes all to the sink. Only an epoch change sets its `owner` itself.
  void publish_events(std::span<StreamEvent> events);
  Sequence publish_event(StreamEvent event) {
    publish_events({&event, 1});
    return event.sequence;
  }
  /// As publish_events, in two steps. It writes the whole `event`, which publish_reports must get
  /// before any other event is published.
  [[gnu::always_inline]] void sequence_report(AccountId account_id, const TradeReport& report,
                                              StreamEvent& event) {
    last_sequence_ = last_sequence_ + 1;
    event.sequence = last_sequence_;
    event.account_id = account_id;
    event.type = EventType::kTradeReport;
    event.journal_version =
        rule_version_ >= RuleVersion::kRelease041 ? RuleVersion::kRelease041 : RuleVersion{};
    static_assert(sizeof(report) == sizeof(event.body));
    ledgers_.link_report(event, report);
    // Constructed in place: a copy of a struct that was just written stalls on store forwarding.
    new (event.body.data()) TradeReport{report.match_number,  report.time,  report.order_id,
                                        report.quantity,      report.price, report.reserve_price,
                                        report.instrument_id, report.side,  report.liquidity,
                                        report.chain_quantity};
  }
  void publish_reports(EventSpan reports) { sink_(reports); }

  /// Adds the operator, accounts and login of `source` that `request` names, unless this state has
  /// them, the status of its instrument, and the engine set that it changes.
  void copy_subjects(const ExchangeState& source, const AdminRequest& request);

  [[nodiscard]] std::optional<AccountLedger> find_ledger(AccountId account_id) const {
    return ledgers_.find_ledger(account_id);
  }
  [[nodiscard]] const LedgerStore& get_ledgers() const { return ledgers_; }
  [[nodiscard]] ExecutedOrderIds& get_order_ids() { return ledgers_.get_order_ids(); }
  /// Those of the current day; before RuleVersion::kRelease041, of any day. They have a checkpoint
  /// section of their own, as the earlier days' prices do.
  [[nodiscard]] LastPrices& get_last_prices() { return last_prices_; }
  [[nodiscard]] const LastPrices& get_last_prices() const { return last_prices_; }
  [[nodiscard]] LastPrices& get_earlier_prices() { return earlier_prices_; }
  [[nodiscard]] const LastPrices& get_earlier_prices() const { return earlier_prices_; }
  /// Likewise.
  [[nodiscard]] UnpricedTrades& get_unpriced_trades() { return unpriced_trades_; }
  [[nodiscard]] const UnpricedTrades& get_unpriced_trades() const { return unpriced_trades_; }
  /// Likewise.
  [[nodiscard]] MarketCall& get_market_call() { return market_call_; }
  [[nodiscard]] const MarketCall& get_market_call() const { return market_call_; }
  /// `event` is a kInstrumentChanged. If it adds an instrument, it gets the market's phase.
  void add_listing_phase(StreamEvent& event);
  /// Derives the state that RuleVersion::kRelease041 adds. The instruments' statuses lack the
  /// commands for which `is_confirmed` is false.
  void activate_041_rules(const std::function<bool(Sequence)>& is_confirmed);
  /// Returns the price of the newest trade of any day, or 0.
  [[nodiscard]] Price get_last_price(InstrumentId instrument_id) const {
    const Price price = last_prices_.get_price(instrument_id);
    return price != Price{} ? price : earlier_prices_.get_price(instrument_id);
  }
  [[nodiscard]] const ReferenceData& get_reference_data() const { return reference_data_; }
  [[nodiscard]] const AccountLinks& get_account_links() const { return account_links_; }
  [[nodiscard]] const RiskSettings& get_risk_settings() const {
    return reference_data_.get_risk_settings();
  }
  [[nodiscard]] MarketState get_market() const { return reference_data_.get_market_state(); }
  [[nodiscard]] Sequence get_last_sequence() const { return last_sequence_; }
  /// That of the log entry that is being applied. It is in no checkpoint section.
  [[nodiscard]] RuleVersion get_rule_version() const { return rule_version_; }
  void set_rule_version(RuleVersion version) { rule_version_ = version; }
  /// Likewise. It starts the timer of a call from a genesis or from earlier rules.
  void set_entry_time(WallTime time) {
    entry_time_ = time;
    if (market_call_.has_stopped_timer()) [[unlikely]] {
      market_call_.update_timer(reference_data_, time);
    }
  }
  [[nodiscard]] std::uint8_t get_generation() const { return genesis_.generation; }
  /// Returns whether an earlier generation has had the existing account.
  [[nodiscard]] bool is_inherited_account(AccountId account_id) const {
    return genesis_.generation > 0 && ledgers_.find_index(account_id) < genesis_.accounts.size();
  }
  /// Net exposure compares the engines' counters with the ledgers' positions. In a generation that
  /// was converted from checkpoint format 1, each group has counted from a different trade.
  [[nodiscard]] bool supports_net_mode() const {
    return genesis_.first_counted_generation.has_value();
  }
  [[nodiscard]] bool are_sequences_exhausted() const {
    return last_sequence_ >= Sequence{get_generation_base(genesis_.generation) +
                                      get_generation_base(1) - kReservedSequenceCount};
  }

  [[nodiscard]] std::size_t get_state_size() const {
    return ledgers_.get_state_size() + reference_events_.size() * sizeof(StreamEvent);
  }
  void save_state(CheckpointWriter& checkpoint) const;
  void load_state(Bytes& checkpoint);

 private:
  void apply_reference_event(const StreamEvent& event);
  [[nodiscard]] MarketCall infer_market_call(
      const std::function<bool(Sequence)>& is_confirmed) const;
  void update_market_call(const StreamEvent& event);
  void clear_reference_events();
  void add_login(const Login& login);
  void copy_ledger(const ExchangeState& source, AccountId account_id);
  void copy_login(const ExchangeState& source, const Username& username);

  const Genesis& genesis_;
  RuleVersion rule_version_ = genesis_.rule_version;
  WallTime entry_time_;
  EventSink sink_;
  Sequence last_sequence_;
  LedgerStore ledgers_;
  LastPrices last_prices_;
  LastPrices earlier_prices_;
  UnpricedTrades unpriced_trades_;
  MarketCall market_call_;
  ReferenceData reference_data_;
  AccountLinks account_links_{genesis_};
  /// The newest event of each key. With the genesis, they are the checkpoint of `reference_data_`.
  SnapshotVector<StreamEvent> reference_events_;
  std::map<ReferenceKey, std::size_t> reference_indexes_;
};

}  // namespace kestrel

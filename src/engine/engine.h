#pragma once

#include <concepts>
#include <optional>

#include "channel/service.h"
#include "engine/conditional_matcher.h"
#include "engine/exposure_watches.h"
#include "engine/fence_handler.h"
#include "engine/stamp_table.h"
#include "engine/trade_breaker.h"
#include "engine/trading_commands.h"
#include "engine/unfinished_work.h"
#include "wire/sequencer_messages.h"
#include "wire/stream_messages.h"

namespace kestrel {

/// One engine's replicated logic: it admits requests by epoch and stamp, passes them to the
/// Matcher, and applies the sequencer's commands. Work that grows with the state runs in a
/// StepQueue, and that of a large account or instrument in BookJobs.
class Engine : public Service {
 public:
  struct AccountTotals {
    MoneyCounter net_reserved;
    std::uint32_t open_order_count = 0;
    MoneyCounter buy_counter;
    MoneyCounter sell_counter;
  };

  Engine(const NodeContext& context, ChannelTable& channels);

  void on_messages(NodeId peer, Bytes messages, EntryTime time) override;
  void set_rule_version(RuleVersion version) override;
  void prefetch_messages(std::span<const Bytes> commands) override;
  [[nodiscard]] bool can_leader_defer_apply() const override { return true; }
  [[nodiscard]] bool has_unfinished_command() const override { return steps_.has_queued_steps(); }
  void resume_command() override;
  [[nodiscard]] bool is_checkpoint_releasable() override { return checkpoint_condition_(); }
  void on_log_time_skipped(std::uint32_t milliseconds) override;
  void on_view_started(const ViewGap& gap) override;
  void on_timer(EntryTime time) override;
  void on_peer_silent(NodeId peer) override;
  void on_channel_closed(NodeId peer) override;

  void save_state(CheckpointWriter& checkpoint) const override;
  void load_state(Bytes& checkpoint) override;
  [[nodiscard]] std::size_t estimate_state_size() const override {
    return orders_.estimate_state_size() + accounts_.estimate_state_size() + sizeof(stamps_);
  }

  [[nodiscard]] AccountTotals get_account_totals(AccountId account_id) const;
  [[nodiscard]] MatchNumber get_last_match_number() const {
    return matcher_.get_last_match_number();
  }
  [[nodiscard]] FeedWriter& get_feed() { return feed_; }
  void set_checkpoint_condition(std::function<bool()> condition) {
    checkpoint_condition_ = std::move(condition);
  }
  /// Returns the orders that the feed shows, in no particular order. No command is unfinished.
  [[nodiscard]] std::vector<const Order*> list_displayed_orders() const;
  /// Returns the account's open orders, oldest first. No command is unfinished.
  [[nodiscard]] std::vector<OrderEvent> list_open_orders(AccountId account_id) const;
  /// See OrderEvent::next_control_sequence.
  [[nodiscard]] Sequence get_next_control_sequence(AccountId account_id) const;
  /// Returns whether the instrument's auction is priced and unfinished.
  [[nodiscard]] bool has_cross(InstrumentId instrument_id) const {
    return crosses_.has_cross(instrument_id);
  }
  [[nodiscard]] const MarketTable& get_market() const { return market_; }
  void set_event_sink(const OrderEventSink* sink) { responses_.set_event_sink(sink); }
  /// Affects no result. See StepQueue.
  void set_slice_size(std::int32_t slice_size) { steps_.set_slice_size(slice_size); }
  void set_page_size(std::uint32_t page_size) { jobs_.set_page_size(page_size); }
  void set_auction_units_per_entry(int unit_count) { auctioneer_.set_units_per_entry(unit_count); }

 private:
  /// The sender and the account of an admitted request.
  struct Origin {
    GatewayId gateway_id{};
    AccountIndex account_index = 0;
    EngineAccount& account;
  };

  /// What waits while BookJobs::has_desk_cancels or awaits_halted_cross.
  struct UnconfirmedCommands {
    Sequence sequence{};  // Of the newest; 0 for none.
    Flag has_close = false;
    Flag has_queued_kill = false;  // One of them is a kill or a halt that follows another.
    std::array<std::uint8_t, 6> padding{};
  };

  /// Adds the account if it is new.
  AccountIndex get_account_index(AccountId account_id);
  AccountIndex add_account(AccountId account_id);

  /// Both apply at least one message, and return those that must wait for added steps or for the
  /// next slice.
  Bytes apply_requests(GatewayId gateway_id, Bytes messages);
  Bytes apply_next_command(Bytes messages);
  void defer_messages(NodeId peer, Bytes messages);
  void run_slice();

  void on_gateway_message(GatewayId gateway_id, Bytes message);
  void on_rare_message(GatewayId gateway_id, Bytes message);
  // One for each of GatewayToEngine. The first takes the order requests.
  void on_message(GatewayId gateway_id, const auto& request) { admit_request(gateway_id, request); }
  void on_message(GatewayId gateway_id, const SupersededEnterRequest& request);
  void on_message(GatewayId gateway_id, const Stamp& stamp);
  void on_message(GatewayId gateway_id, const FenceRequest& request);
  void on_message(GatewayId gateway_id, const RateLimitUpdate& update);
  void on_message(GatewayId gateway_id, const OrderLabel& label);
  void on_message(GatewayId gateway_id, const DayRequest& request);
  void on_message(GatewayId gateway_id, const OrderIdRequest& request);
  void on_message(GatewayId gateway_id, const CredentialRequest& request);
  void admit_request(GatewayId gateway_id, const auto& request);
  /// Settles the orders that `request` can read or change, and then applies it.
  void admit_during_jobs(GatewayId gateway_id, AccountIndex account_index, auto request);
  void apply_request(GatewayId gateway_id, AccountIndex account_index, const auto& request);
  void refuse_stale_request(GatewayId gateway_id, const auto& request);
  [[nodiscard]] bool is_from_owner(const Origin& origin, const auto& request) const;

  void on_request(const Origin& origin, const std::derived_from<EnterRequest> auto& request);
  void on_request(const Origin& origin, const std::derived_from<ReplaceRequest> auto& request);
  void on_request(const Origin& origin, const CancelRequest& request);
  void on_request(const Origin& origin, const ModifyRequest& request);
  void on_request(const Origin& origin, const MassCancelRequest& request);
  void replace_order(const Origin& origin, OrderIndex index, const auto& request);
  void match_order(const Origin& origin, Order& order, OrderIndex index, const auto& request);
  [[nodiscard]] std::optional<RejectReason> check_order(const Origin& origin,
                                                        InstrumentId instrument_id,
                                                        const auto& request);
  [[nodiscard]] bool is_plain(InstrumentId instrument_id, const auto& request) const;
  /// `request` is a Cancel or Modify of the order at `index`. Returns false if steps will first
  /// settle the order in its cross, and then apply `request` again.
  [[nodiscard]] bool prepare_reduction(const Origin& origin, OrderIndex index, const auto& request);
  void count_superseded_request(EngineAccount& account) const;
  [[nodiscard]] bool is_id_available(const Origin& origin, OrderId order_id) const;

  void on_command(const EngineCommand& command);
  void on_command(const FirmControl& control);
  void on_command(const InstrumentHandover& handover);
  void apply_event(const StreamEvent& event);
  /// Finishes or settles the jobs whose effect `event` must see.
  void prepare_command(const StreamEvent& event);
  /// Returns whether the confirmation of a halt waits for an auction, as under kRelease040.
  [[nodiscard]] bool awaits_halted_cross() const {
    return auctioneer_.has_halted_cross() && unfinished_work_.is_empty();
  }
  void complete_commands();
  void check_after_break(AccountId account_id, BreakCancel cancel);
  void apply_control(AccountId account_id, Sequence sequence);
  void break_trade(const BreakOrder& order);
  void report_usage(const StreamEvent& event);
  [[nodiscard]] bool changes_band(const Instrument& instrument) const;
  void change_instrument(const PhasedListing& instrument);
  void set_instrument(const Instrument& instrument, bool is_moved_here = false);
  void set_market(const MarketState& market, Sequence sequence);
  void start_day();
  void close_day();
  /// Starts the feed's session for the current day, if it is due and every symbol is known.
  void start_feed_session();
  void update_trade_day();

  ChannelTable& channels_;
  EngineId engine_id_;
  StepQueue steps_;
  EngineAccountTable accounts_;
  OrderStore orders_;
  MarketTable market_;
  ResponseWriter responses_;
  FeedWriter feed_;
  AuctionBook book_{orders_};
  LastTrades last_trades_;
  Matcher matcher_;
  std::uint64_t last_order_reference_;
  EntryTime command_time_;
  RuleVersion rule_version_ = kCurrentRuleVersion;

  Metric& request_count_;
  Metric& stale_request_count_;
  Metric& expired_count_;
  Metric& stale_control_count_;
  Metric& scan_reject_count_;
  Metric& fence_count_;
  Metric& open_order_count_;

  ExposureWatches exposure_watches_;
  StampTable stamps_;
  CredentialSequences credentials_;
  std::function<bool()> checkpoint_condition_ = [] { return true; };
  std::size_t prefetched_count_ = 0;  // Of the next messages. It affects only speed.
  ByteBuffer deferred_buffer_;
  Bytes deferred_messages_;  // What the unfinished command has yet to apply; in deferred_buffer_.
  CrossExecutor crosses_{orders_, book_, matcher_, steps_, command_time_};
  StatusTable statuses_;
  Auctioneer auctioneer_;
  ScanBudgets scan_budgets_{command_time_};
  ConditionalMatcher conditional_matcher_{orders_,  market_,       statuses_, auctioneer_,
                                          matcher_, scan_budgets_, steps_};
  UnconfirmedCommands unconfirmed_commands_;
  BookJobs jobs_;
  UnfinishedWork unfinished_work_{jobs_, auctioneer_, channels_};
  MassCanceler canceler_{accounts_, orders_, matcher_, crosses_, jobs_, steps_};
  TradeBreaker breaker_{accounts_, matcher_, responses_, feed_, channels_};
  FenceHandler fences_{accounts_, orders_,   market_, canceler_,    breaker_,
                       jobs_,     channels_, steps_,  command_time_};
  TradingCommands trading_commands_{statuses_, auctioneer_, jobs_, steps_};
};

}  // namespace kestrel

#pragma once

#include <array>

#include "channel/service.h"
#include "sequencer/account_grants.h"
#include "sequencer/admin_processor.h"
#include "sequencer/day_clock.h"
#include "sequencer/exchange_state.h"
#include "sequencer/suspended_owners.h"

namespace kestrel {

/// The sequencer's replicated logic: it orders all engines' trades into one stream, grants epochs
/// and applies administrative requests.
class Sequencer final : public Service {
 public:
  Sequencer(const NodeContext& context, ChannelTable& channels, EventSink sink);

  Result<> check_engine_messages(Bytes messages) const override;
  bool has_urgent_message(Bytes messages) const override;
  void on_messages(NodeId peer, Bytes messages, EntryTime time) override;
  void set_rule_version(RuleVersion version) override;
  [[nodiscard]] bool has_unfinished_command() const override {
    return admin_.has_unfinished_request() || usage_report_count_ == kUsageReportsPerSlice;
  }
  void resume_command() override;
  void on_log_time_skipped(std::uint32_t milliseconds) override {
    grants_.get_last_logins().on_log_time_skipped(milliseconds * 1ms);
  }
  void on_view_started(const ViewGap& gap) override;
  void on_channel_closed(NodeId peer) override { admin_.on_channel_closed(peer); }
  void save_state(CheckpointWriter& checkpoint) const override;
  void load_state(Bytes& checkpoint) override;
  [[nodiscard]] std::size_t estimate_state_size() const override {
    return state_.get_state_size() + admin_.get_state_size();
  }

  [[nodiscard]] const ExchangeState& get_state() const { return state_; }
  [[nodiscard]] const RequestLog& get_request_log() const { return admin_.get_request_log(); }
  [[nodiscard]] const LoginRecords& get_login_records() const {
    return grants_.get_login_records();
  }
  [[nodiscard]] const AdminProcessor& get_admin_processor() const { return admin_; }
  /// Ignores a malformed kOutcomeRequest. Changes no state.
  void answer_outcome_request(const Datagram& datagram, Transport& transport) const;
  /// Likewise, for kTradeLookupKind.
  void answer_trade_lookup(const Datagram& datagram, Transport& transport) const;

 private:
  /// An import is followed by a report from each engine for each row, and one can take 5 us. The
  /// slices bound a poll, and change no result.
  static constexpr int kUsageReportsPerSlice = 64;

  void repeat_added_instruments();
  void record_day_start(std::uint32_t previous_day_number);
  void apply_messages(Bytes& messages);
  void dispatch_message(NodeId peer, Bytes message);
  // One for each of GatewayToSequencer and EngineToSequencer.
  void on_message(NodeId gateway, const AcquireRequest& request);
  void on_message(NodeId gateway, const ConditionalLoginRequest& request);
  void on_message(NodeId gateway, const RenewalRequest& request);
  void on_message(NodeId gateway, const LoginAcquireRequest& request);
  void on_message(NodeId gateway, const TokenAcquireRequest& request);
  void on_message(NodeId gateway, const WithdrawalDecision& decision);
  void on_message(NodeId engine, const CommandApplied& confirmation);
  void on_message(NodeId engine, const StatusReport& report);
  void on_message(NodeId engine, const UsageReport& report);
  void on_message(NodeId engine, const MoveReport& report);
  void on_message(NodeId /*engine*/, const FinalCounters& counters) {
    admin_.get_engine_sets().on_final_counters(counters);
  }
  void on_message(NodeId /*engine*/, const BreakReport& report) { admin_.on_break_report(report); }
  void on_message(NodeId /*engine*/, const Trade& trade) { apply_trades(to_bytes(trade)); }
  void send_grant_reply(NodeId gateway, AccountId account_id, const auto& reply);
  /// Returns the size of the trades at the start of `messages`.
  std::size_t apply_trades(Bytes messages);
  void on_trade(const Trade& trade);
  void add_report(const Trade& trade, const TradeParty& party, Side side, bool is_maker);
  void publish_reports();

  ChannelTable& channels_;
  ExchangeState state_;
  SuspendedOwners suspended_owners_;
  AccountGrants grants_;
  AdminProcessor admin_;
  DayClock day_clock_;
  NodeId command_peer_;
  EntryTime command_time_;
  ByteBuffer deferred_buffer_;  // The messages of this command that follow an unfinished request.
  Bytes deferred_messages_;     // The unread part of `deferred_buffer_`.
  int usage_report_count_ = 0;  // In the current slice, which can span commands.
  /// The first `unpublished_count_` await the sink. There are none outside apply_trades.
  alignas(sizeof(StreamEvent)) std::array<StreamEvent, 128> reports_;
  std::size_t unpublished_count_ = 0;
  Metric& report_count_;
  Metric& urgent_count_;
  std::size_t genesis_instrument_count_;
  RuleVersion rule_version_ = kCurrentRuleVersion;
};

}  // namespace kestrel

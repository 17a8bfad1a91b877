#pragma once

#include <boost/container/static_vector.hpp>

#include "channel/service.h"
#include "sequencer/admin_processor.h"
#include "sequencer/client_tokens.h"
#include "sequencer/exchange_state.h"
#include "sequencer/last_logins.h"
#include "sequencer/login_records.h"
#include "sequencer/session_epochs.h"
#include "sequencer/suspended_owners.h"

namespace kestrel {

/// The sequencer's replicated logic: it orders all engines' trades into one stream, grants epochs
/// and applies administrative requests.
class Sequencer final : public Service {
 public:
  Sequencer(const NodeContext& context, ChannelTable& channels, EventSink sink);

  void on_messages(NodeId peer, Bytes messages, EntryTime time) override;
  void set_rule_version(RuleVersion version) override { rule_version_ = version; }
  [[nodiscard]] bool has_unfinished_command() const override {
    return admin_.has_unfinished_request();
  }
  void resume_command() override;
  void on_log_time_skipped(std::uint32_t milliseconds) override {
    last_logins_.on_log_time_skipped(milliseconds * 1ms);
  }
  void on_view_started(Duration log_time_gap) override {
    last_logins_.on_view_started(log_time_gap);
  }
  void on_channel_closed(NodeId peer) override { admin_.on_channel_closed(peer); }
  void save_state(CheckpointWriter& checkpoint) const override;
  void load_state(Bytes& checkpoint) override;
  void load_v1_state(Bytes& checkpoint) override;
  [[nodiscard]] std::size_t estimate_state_size() const override {
    return state_.get_state_size() + admin_.get_state_size();
  }

  [[nodiscard]] const ExchangeState& get_state() const { return state_; }
  [[nodiscard]] const RequestLog& get_request_log() const { return admin_.get_request_log(); }
  [[nodiscard]] const AdminProcessor& get_admin_processor() const { return admin_; }
  /// Ignores a malformed kOutcomeRequest. Changes no state.
  void answer_outcome_request(const Datagram& datagram, Transport& transport) const;

 private:
  void apply_messages(Bytes& messages);
  void on_message(NodeId peer, Bytes message);
  void send_market_data_to_engines();
  void on_trade(const Trade& trade);
  void add_report(const Trade& trade, const TradeParty& party, Side side, Liquidity liquidity);
  void publish_reports();
  [[nodiscard]] AcquireReply acquire_account(GatewayId gateway_id, const AcquireRequest& request);
  [[nodiscard]] ConditionalLoginReply decide_login(GatewayId gateway_id,
                                                   const ConditionalLoginRequest& request);
  [[nodiscard]] AcquireReply decide_renewal(GatewayId gateway_id, const RenewalRequest& request);
  /// Gives the account to a login that its predecessor does not exclude. Sets no `ordinal`.
  [[nodiscard]] ConditionalLoginReply take_account(GatewayId gateway_id, AcquireRequest request,
                                                   std::uint64_t client_token);
  [[nodiscard]] TokenAcquireReply acquire_for_login(GatewayId gateway_id,
                                                    const LoginAcquireRequest& request,
                                                    std::uint64_t client_token = 0);
  /// Returns whether another session has taken the account since `expected_epoch`.
  [[nodiscard]] bool has_later_owner(const AccountLedger& ledger, GatewayId gateway_id,
                                     Epoch expected_epoch);

  ChannelTable& channels_;
  RuleVersion rule_version_ = kCurrentRuleVersion;
  ExchangeState state_;
  LastLogins last_logins_;
  LoginRecords login_records_;
  ClientTokens client_tokens_;
  SessionEpochs session_epochs_;
  SuspendedOwners suspended_owners_;
  AdminProcessor admin_;
  NodeId command_peer_;
  EntryTime command_time_;
  ByteBuffer deferred_buffer_;  // The messages of this command that follow an unfinished request.
  Bytes deferred_messages_;     // The unread part of `deferred_buffer_`.
  /// Not published yet, so that their ledgers' cache misses overlap. Empty between messages of
  /// other types, and between commands.
  boost::container::static_vector<StreamEvent, 128> reports_;
  Metric& report_count_;
  Metric& grant_count_;
};

}  // namespace kestrel

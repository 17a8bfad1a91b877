#pragma once

#include <span>
#include <vector>

#include "core/connection.h"
#include "core/node.h"
#include "core/node_context.h"
#include "core/order_stages.h"
#include "gateway/account/account_table.h"
#include "gateway/account_port.h"
#include "gateway/health_monitor.h"
#include "gateway/ownership/ownership.h"
#include "gateway/ownership/reconciler.h"
#include "gateway/queries/account_queries.h"
#include "gateway/queries/order_id_lookups.h"
#include "gateway/risk/usage_monitor.h"
#include "gateway/risk/withdrawals.h"
#include "gateway/session/session_server.h"
#include "stream/client/stream_subscriber.h"

namespace kestrel {

/// The gateway role. It passes each input to the part that handles it:
///
///   order:        SessionServer > Session > AccountTable > Account > OrderTracker > EngineLink
///   response:     EngineLink > AccountTable > Account > OrderTracker > Session
///   trade report: StreamSubscriber > Account
///   login:        SessionServer > LoginAdmission > SessionTable > Session > Ownership > Account
class Gateway final : public Node,
                      public ConnectionHandler,
                      private gateway::AccountPort,
                      private StreamListener {
 public:
  Gateway(const NodeContext& node, ConnectionTransport& connection_transport);

  void on_datagram(const Datagram& datagram, ClockReading now) override;
  void on_poll(ClockReading now) override;
  void on_flush(ClockReading now) override;
  bool has_deferred_work() const override;
  MonotonicTime get_next_deadline(MonotonicTime now) const override;

  void on_connect(ConnectionId connection_id, ClockReading now) override;
  void on_data(ConnectionId connection_id, Bytes bytes, ClockReading now) override;
  void on_writable(ConnectionId connection_id) override;
  void on_disconnect(ConnectionId connection_id, ClockReading now) override;

  /// See SessionTable::set_draining.
  void set_draining(bool is_draining);
  [[nodiscard]] std::vector<SessionSummary> list_sessions() const {
    return sessions_.list_sessions();
  }

  [[nodiscard]] gateway::RejectLog& get_rejects() { return sessions_.get_rejects(); }

  // These let the simulator read each request in the call that queues it on a channel.
  [[nodiscard]] const ChannelClient& get_sequencer_channel() const { return sequencer_; }
  [[nodiscard]] std::span<const gateway::EngineLink> get_engines() const { return engines_; }

 private:
  using Account = gateway::Account;

  Account& open_account(AccountId account_id, gateway::Client& client, std::uint8_t account_index,
                        bool cancel_on_disconnect, const gateway::LoginTerms& terms) override;
  Account& open_moved_account(AccountId account_id, gateway::ClientAddress client) override {
    return ownership_.add_moved_account(account_id, client);
  }
  bool has_other_owner(AccountId account_id, Epoch epoch) const override {
    return ownership_.has_other_owner(account_id, epoch);
  }
  void close_account(Account& account) override;
  void submit_request(Account& account, const gateway::ClientRequest& request) override;
  OrderId take_max_received_id(Account& account) override {
    accounts_.flush_requests();
    return account.take_max_received_id();
  }
  void submit_label(const Account& account, const OrderLabel& label) override;
  void mark_order_id_used(Account& account, OrderId order_id) override {
    account.mark_order_id_used(order_id);
  }
  void submit_query(Account& account, gateway::Client& client,
                    const ouch::AccountQuery& query) override;
  void replay_day(Account& account, gateway::Client& client, bool has_restated_query) override;
  void continue_replay(Account& account) override { accounts_.mark_changed(account); }
  bool has_stream_gap() const override { return gaps_.get_gap_start_time().has_value(); }
  bool is_active(const Account& account) const override {
    return account.get_state() == gateway::AccountState::kActive;
  }
  bool has_previous_day_orders(const Account& account) const override {
    return account.get_state() != gateway::AccountState::kMoved &&
           account.may_have_previous_day_orders();
  }
  bool is_new_request(const Account& account, const gateway::ClientRequest& request) const override;
  bool is_window_exceeded(const gateway::PendingCounts& counts) const override;
  [[nodiscard]] bool has_unanswered_requests(const Account& account) override;
  void reject_held_requests(Account& account) override;
  void on_client_detached(Account& account) override { ownership_.on_client_detached(account); }
  std::size_t count_acquiring_accounts() const override {
    return ownership_.count_acquiring_accounts();
  }
  bool has_detached_reductions(AccountId account_id) const override {
    return ownership_.has_detached_reductions(account_id);
  }
  void cancel_all_orders(Account& account) override;
  void apply_executed_order_id(Account& account);
  void on_account_changed(Account& account);
  void load_positions(Account& account);

  void on_engine_datagram(EngineId engine_id, const Datagram& datagram);
  void on_sequencer_datagram(const Datagram& datagram);

  void on_events(EventSpan events) override;
  void on_stream_reset() override;
  void on_stream_joined() override;
  void on_ledger_loaded(const AccountLedger& ledger) override;
  void on_execution_page(std::uint64_t tag, AccountId account_id, EventSpan reports,
                         std::span<const Epoch> epochs, ReplayStatus status,
                         Sequence day_start) override;
  void apply_account_event(const StreamEvent& event);
  void on_control_event(const StreamEvent& event);
  void on_engine_set_changed(AccountId account_id);
  void on_position_limit_set(const PositionLimit& limit);
  void on_market_changed(const StreamEvent& event);

  void set_time(ClockReading now);
  void update_stream_status();
  void renew_stamps();
  void flush_engines();
  void run_periodic_tasks();
  void check_isolation();
  void scan_accounts();
  void publish_status();

  NodeContext node_;
  ClockReading now_;  // Of the event that is being handled.
  gateway::GapTracker gaps_;
  StreamSubscriber stream_;
  ChannelClient sequencer_;
  gateway::LabelTable labels_{[this](AccountId account_id, const gateway::OrderTracker* tracker) {
    return accounts_.has_unsent_requests(account_id, tracker);
  }};
  std::vector<gateway::EngineLink> engines_;  // Indexed by EngineId.
  gateway::AccountContext context_;
  gateway::AccountTable accounts_;
  gateway::Ownership ownership_;
  gateway::GrantScope grant_scope_;  // Of the sequencer's next reply.
  gateway::Reconciler reconciler_;
  gateway::UsageMonitor usage_monitor_{context_, accounts_};
  gateway::AccountQueries queries_;
  gateway::OrderIdLookups order_id_lookups_;
  gateway::Withdrawals withdrawals_;
  gateway::HealthMonitor health_;
  gateway::SessionServer server_;
  gateway::SessionTable& sessions_ = server_.get_sessions();
  MonotonicTime hold_timer_deadline_;
  MonotonicTime periodic_task_time_;
  std::optional<MonotonicTime> isolation_check_time_;  // Of the next; set while isolated.
  MonotonicTime usage_slice_time_;
  MonotonicTime comparison_slice_time_;
  bool has_started_ = false;  // It has joined the stream and opened every channel once.
  StageTimer risk_check_timer_;
  Metric& channel_reset_count_;
  Metric& account_count_;
  Metric& gap_flag_;
};

}  // namespace kestrel

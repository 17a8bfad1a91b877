#pragma once

#include "core/connection.h"
#include "core/node.h"
#include "core/node_context.h"
#include "core/order_stages.h"
#include "gateway/account_queries.h"
#include "gateway/cancel_router.h"
#include "gateway/gap_tracker.h"
#include "gateway/gateway_context.h"
#include "gateway/hold_queues.h"
#include "gateway/isolation_detector.h"
#include "gateway/ledger_updater.h"
#include "gateway/order_reporter.h"
#include "gateway/order_router.h"
#include "gateway/ownership.h"
#include "gateway/request_dispatcher.h"
#include "gateway/session_server.h"
#include "gateway/withdrawals.h"
#include "gateway/write_schedule.h"
#include "stream/client/stream_subscriber.h"

namespace kestrel {

/// The gateway role. It passes each input to the part that handles it:
///
///   order:        SessionServer > RequestDispatcher > HoldQueues > OrderRouter > engine channel
///   response:     engine channel > OrderReporter > the session's ReportLog
///   trade report: StreamSubscriber > LedgerUpdater
///   takeover:     SessionServer > RequestDispatcher > Ownership
class Gateway final : public Node, public ConnectionHandler, private StreamListener {
 public:
  Gateway(const NodeContext& context, ConnectionTransport& connection_transport);

  void on_datagram(const Datagram& datagram, ClockReading now) override;
  void on_poll(ClockReading now) override;
  bool has_deferred_work() const override { return sessions_.has_due_sessions(); }

  void on_connect(ConnectionId connection_id, ClockReading now) override;
  void on_data(ConnectionId connection_id, Bytes bytes, ClockReading now) override;
  void on_writable(ConnectionId connection_id) override;
  void on_disconnect(ConnectionId connection_id, ClockReading now) override;

  /// See SessionServer::set_draining.
  void set_draining(bool is_draining);

  /// Lets the simulator read each request in the call that queues it on a channel.
  [[nodiscard]] const gateway::GatewayContext& get_context() const { return context_; }

 private:
  void on_engine_datagram(EngineId engine_id, const Datagram& datagram);
  template <typename Message>
  void dispatch_engine_message(EngineId engine_id, Bytes bytes);
  void on_engine_reset(EngineId engine_id);
  void on_sequencer_datagram(const Datagram& datagram);
  void on_sequencer_reset();

  void on_events(EventSpan events) override;
  void on_stream_reset() override;
  void on_ledger_loaded(const AccountLedger& ledger) override;
  void on_executions_loaded(std::uint64_t tag, AccountId account_id,
                            std::optional<EventSpan> reports) override;
  void on_reference_event(const StreamEvent& event);

  void write_reports();
  void set_time(ClockReading now);
  void update_stream_status();
  void on_gap_repaired();
  void run_periodic_tasks();
  void publish_status();

  gateway::GatewayContext context_;
  StreamSubscriber stream_;
  gateway::GapTracker gap_tracker_;
  gateway::IsolationDetector isolation_{context_.node.config};
  gateway::CancelRouter cancels_;
  gateway::OrderRouter router_;
  gateway::HoldQueues holds_;
  gateway::OrderReporter reporter_;
  gateway::Ownership ownership_;
  gateway::LedgerUpdater ledgers_;
  gateway::AccountQueries queries_;
  gateway::Withdrawals withdrawals_;
  gateway::RequestDispatcher dispatcher_;
  gateway::SessionServer sessions_;
  gateway::WriteSchedule write_schedule_{context_.node.config.pacing.report_delay,
                                         std::ssize(context_.engine_channels)};
  MonotonicTime periodic_task_time_;
  StageTimer risk_check_timer_{context_.node.metrics, OrderStage::kRiskCheck};
  Metric& channel_reset_count_;
  Metric& account_count_;
  Metric& gap_flag_;
};

}  // namespace kestrel

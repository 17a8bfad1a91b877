#pragma once

#include <map>
#include <set>
#include <tuple>

#include "simulation/gap_monitor.h"
#include "simulation/ground_truth.h"
#include "simulation/limit_checker.h"
#include "wire/order_messages.h"
#include "wire/ouch_messages.h"

namespace kestrel::simulation {

/// Pairs each decision of one gateway process with its request's arrival, and checks it against P5
/// and the account limits. It sees only that process's input and output, each without delay.
class DecisionChecker {
 public:
  explicit DecisionChecker(GroundTruth& truth)
      : truth_{truth}, monitor_{truth.environment.scenario.config.stream.silence_timeout} {}

  void set_time(MonotonicTime now) {
    limits_.record_step(monitor_.get_complete_sequence(), now_);
    now_ = now;
  }

  void on_datagram(const Datagram& datagram);
  /// `account_ids` belongs to the connection's login.
  void on_client_request(const ouch::Request& request, std::span<const AccountId> account_ids);
  void on_sequencer_message(Bytes message);

  void on_queued_message(Bytes message);
  void on_rejected(const ouch::Rejected& report);

 private:
  struct OrderRequest {
    GapMonitor::Arrival arrival;
    LimitChecker::Decision decision;  // Its time and sequences are not set.
  };

  void add_request(const auto& request, std::span<const AccountId> account_ids,
                   std::optional<InstrumentId> instrument_id);
  void check_order_approval(const auto& message, std::optional<InstrumentId> instrument_id);
  void check_cancel(const CancelRequest& request) const;
  void check_stream_complete(const GapMonitor::Arrival& arrival, AccountId account_id);
  [[nodiscard]] LimitChecker::Decision make_decision(const OrderRequest& request) const;

  GroundTruth& truth_;
  GapMonitor monitor_;
  LimitChecker limits_{truth_};
  MonotonicTime now_;
  /// Of the newest approval of each id. Until it commits, the truth may have an earlier day's
  /// order.
  std::map<std::tuple<AccountId, Epoch, OrderId>, std::optional<InstrumentId>>
      approved_instruments_;
  std::map<ClientOrderId, OrderRequest> order_requests_;    // A resend keeps the first arrival.
  std::set<std::pair<AccountId, OrderId>> reduced_orders_;  // Named by a Cancel or Modify.
  std::map<RequestId, GapMonitor::Arrival> withdrawal_arrivals_;
};

}  // namespace kestrel::simulation

#pragma once

#include <map>
#include <set>
#include <span>
#include <vector>

#include "simulation/ground_truth.h"
#include "simulation/tcp_listener.h"
#include "wire/ouch.h"

namespace kestrel::simulation {

/// A client without an execution cursor. It logs in, resends some of its first account's orders
/// and sends a query. At the answer, it compares what it has been told with the ground truth.
class PlainClient {
 public:
  PlainClient(GroundTruth& truth, std::span<TcpListener> gateways, const Login& login);

  /// Returns false if it is logged in already.
  bool log_in();
  void log_out();

 private:
  /// The reports of one order id in this session.
  struct OrderReports {
    bool is_restated = false;
    bool is_rejected = false;
    Quantity removed_quantity = 0;
  };

  /// What the client knew at its login, and what it has received since.
  struct Recovery {
    soup::PacketReader reader;
    ByteBuffer output;
    std::set<TrueExecution> prior_executions;
    std::vector<const TrueOrder*> prior_orders;
    std::set<const TrueOrder*> resent_orders;
    int day_start_count = 0;
    std::set<TrueExecution> executions;
    std::map<OrderId, OrderReports> orders;
  };

  void resend_orders();
  void run_step();
  void on_report(const auto& report);
  void on_executed(const ouch::Executed& report);
  void on_answer(const ouch::AccountQueryResponse& answer);
  void check_order(const TrueOrder& order);

  Environment& environment_;
  std::span<TcpListener> gateways_;
  Username username_;
  AccountId account_id_;
  const TrueAccount& account_;
  TcpConnectionPointer connection_;
  Recovery recovery_;
  Poller poller_;
};

}  // namespace kestrel::simulation

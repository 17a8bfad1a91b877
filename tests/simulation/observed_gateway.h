#pragma once

#include "gateway/gateway.h"
#include "simulation/gap_monitor.h"
#include "simulation/ground_truth.h"
#include "simulation/tcp_listener.h"

namespace kestrel::simulation {

/// A Gateway with its client port. Checks its approvals (P5) and the snapshots that it gets (P3).
class ObservedGateway final : public Node {
 public:
  ObservedGateway(const NodeContext& context, GroundTruth& truth, TcpListener& listener,
                  Poller& poller);
  ~ObservedGateway() override { listener_.stop_listening(); }

  void on_datagram(const Datagram& datagram, ClockReading now) override;
  /// Also delivers the clients' input, as a batch of its own.
  void on_poll(ClockReading now) override;
  void on_flush(ClockReading now) override;
  void on_stop() override { gateway_.on_stop(); }

 private:
  /// Accounts for the approvals since the last call.
  void check_approvals(bool has_gap);
  void check_snapshots(Bytes payload);

  GroundTruth& truth_;
  TcpListener& listener_;
  NodeId node_id_;
  GapMonitor monitor_;
  Gateway gateway_;
  const Metric& approved_order_count_;
  const Metric& approved_withdrawal_count_;
  std::uint64_t checked_approval_count_ = 0;
  bool has_repaired_gap_ = false;  // In this batch of datagrams, which may then end earlier holds.
  bool has_datagram_batch_ = false;
};

}  // namespace kestrel::simulation

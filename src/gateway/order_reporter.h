#pragma once

#include "gateway/cancel_router.h"
#include "gateway/gateway_context.h"
#include "stream/reference_data.h"

namespace kestrel::gateway {

/// Applies committed engine responses to an account's orders and reports them to the client. Every
/// acknowledgement that a client gets comes from here (P4).
class OrderReporter {
 public:
  OrderReporter(GatewayContext& context, const ReferenceData& reference_data, CancelRouter& cancels)
      : context_{context},
        reference_data_{reference_data},
        cancels_{cancels},
        latency_histogram_{context.node.metrics.add_histogram(
            "gateway_order_latency_microseconds",
            "From reading a new order to receiving its engine's accept, holds included")} {}

  /// Sets the timestamp of the reports that follow.
  void set_commit_time(WallTime commit_time) { timestamp_ = ouch::to_timestamp(commit_time); }

  /// Starts loading the accounts and orders of the next batch of responses in `messages`.
  void prefetch_responses(Bytes messages) const;

  /// `account` has held the epoch of `response`.
  void on_response(Account& account, EngineId engine_id, const OrderResponse& response);

  /// Restates an order of an earlier session.
  void on_open_order(Account& account, EngineId engine_id, const OpenOrder& open_order);

 private:
  void update_order(Account& account, Order& order, const OrderResponse& response);
  void on_replaced(Account& account, Order& order, const OrderResponse& response);
  void on_refused(Account& account, Order& order, const OrderResponse& response);
  void complete_request(Account& account, EngineId engine_id, const OrderResponse& response);

  /// Fills the fields that Accepted and Replaced share.
  template <typename Report>
  [[nodiscard]] Report make_order_report(const Order& order, std::uint64_t order_reference) const;

  GatewayContext& context_;
  const ReferenceData& reference_data_;
  CancelRouter& cancels_;
  HistogramMetric& latency_histogram_;
  ouch::Timestamp timestamp_ = 0;
};

}  // namespace kestrel::gateway

#pragma once

#include <span>

#include "core/cluster_config.h"
#include "core/metrics.h"
#include "gateway/day/market_day.h"
#include "gateway/orders/engine_link.h"
#include "gateway/orders/order_table.h"
#include "gateway/scheduling/gap_tracker.h"
#include "stream/reference_data.h"

namespace kestrel::gateway {

struct AccountMetrics {
  Metrics& registry;
  Metric& approved_count = registry.add_counter("gateway_orders_approved_total",
                                                "New orders and replaces sent to engines");
  Metric& rejected_count =
      registry.add_counter("gateway_orders_rejected_total", "Requests that the gateway rejected");
  Metric& gap_reject_count = registry.add_counter("gateway_stream_gap_rejects_total",
                                                  "Requests rejected because of a stream gap");
  Metric& hold_count = registry.add_counter("gateway_holds_total", "Requests held");
  Metric& expiry_count = registry.add_counter(
      "gateway_hold_expiries_total", "Held requests rejected by a timeout or a full queue");
  Metric& takeover_count =
      registry.add_counter("gateway_takeovers_total", "Account logins completed");
  HistogramMetric& latency_histogram = registry.add_histogram(
      "gateway_order_latency_microseconds",
      "From reading a new order to receiving its engine's accept, holds included");
};

/// The read-only inputs of every account, its outboxes, and the memory of its orders.
struct AccountContext {
  const GatewayConfig& config;
  const ReferenceData& reference_data;
  const GapTracker& stream;
  const ClockReading& now;        // Of the event that is being handled.
  std::span<EngineLink> engines;  // Indexed by EngineId.
  AccountMetrics metrics;
  MarketDay day;
  mutable OrderPool order_pool{};

  [[nodiscard]] EngineLink& get_engine(EngineId engine_id) const {
    return engines[to_underlying(engine_id)];
  }
  [[nodiscard]] EngineSet get_all_engines() const {
    return EngineSet{}.set() >> (kMaxEngineCount - engines.size());
  }
};

}  // namespace kestrel::gateway

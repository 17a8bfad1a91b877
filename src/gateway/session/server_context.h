#pragma once

#include <algorithm>

#include "core/cluster_config.h"
#include "core/connection.h"
#include "core/metrics.h"
#include "gateway/account_port.h"
#include "gateway/day/market_day.h"
#include "stream/client/stream_subscriber.h"

namespace kestrel::gateway {

/// What the parts of a SessionServer share.
struct ServerContext {
  const ClusterConfig& config;
  const Genesis& genesis;
  const ClockReading& now;  // Of the event that is being handled.
  StreamSubscriber& stream;
  const MarketDay& day;
  ConnectionTransport& transport;
  AccountPort& accounts;
  Metrics& metrics;
  MonotonicTime next_deadline = MonotonicTime::max();  // No timer of any part is due before it.

  /// Each part's run_timers repeats this for its earliest remaining timer.
  void request_timer(MonotonicTime deadline) { next_deadline = std::min(next_deadline, deadline); }
};

}  // namespace kestrel::gateway

#pragma once

#include "core/metrics.h"
#include "fix/database.h"
#include "fix/login_keyring.h"
#include "fix/runtime.h"

namespace kestrel::fix {

/// The most reports, orders or stored messages that one step of a connection handles in a round.
inline constexpr int kMaxSliceSize = 512;

/// What all connections of an adapter share.
struct AdapterContext {
  Database& database;
  Runtime& runtime;
  std::string currency;
  Metrics& metrics;
  /// Off by default, because a client may reject a message type that it has not asked for. Turn it
  /// on once all clients accept 35=f. See journal/auctions.md.
  bool reports_security_status = false;
  std::uint64_t client_token = database.get_client_token();
  std::optional<LoginKeyring> keyring;  // Without it, a crash leaves cancels to the next logon.
  ClockReading now = runtime.read_clocks();  // Read before the input of each round.
  int slice_size = kMaxSliceSize;  // Of this round. It is lower if many connections are busy.

  Metric& session_count = metrics.add_gauge("fix_sessions", "Authenticated FIX connections");
  Metric& unready_session_count =
      metrics.add_gauge("fix_unready_sessions", "FIX sessions without a ready gateway session");
  Metric& logon_refusal_count = metrics.add_counter("fix_logon_refusals_total", "Logons refused");
  Metric& refusal_count = metrics.add_counter("fix_refusals_total", "Messages rejected or ignored");
  Metric& request_count =
      metrics.add_counter("fix_requests_total", "Application messages received");
  Metric& report_count = metrics.add_counter("fix_reports_total", "Application messages sent");
  Metric& recovery_count =
      metrics.add_counter("fix_recoveries_total", "Gateway sessions started by logon or failover");
};

}  // namespace kestrel::fix

#pragma once

#include "fuzz/fuzz_target.h"
#include "unit/gateway/test_cluster.h"
#include "wire/ouch.h"

// What the targets that run nodes of a TestCluster share.

namespace kestrel::fuzz {

[[nodiscard]] ClusterConfig make_config();
/// Returns one packet of each request type. The first two trade with each other.
[[nodiscard]] ByteBuffer make_requests();

/// A client connection to a gateway.
class Connection {
 public:
  /// Logs in unless `account_id` is 0.
  Connection(gateway::TestCluster::Process& process, std::uint32_t account_id, ClockReading now,
             const soup::LoginAccepted& resumed_session = {});

  void send_bytes(Bytes bytes, ClockReading now);
  /// The gateway's writes are short once `byte_count` more bytes have arrived.
  void set_read_limit(std::size_t byte_count);
  void disconnect(ClockReading now);

  /// Requires that the output is well-formed and shows no exposure above the balance.
  void check_output() const;
  /// Returns a blank session if there is no Login Accepted.
  [[nodiscard]] soup::LoginAccepted get_session() const;

 private:
  ConnectionHandler& handler_;
  ConnectionId id_;
  gateway::TestSocket& socket_;
  bool has_limited_reads_ = false;
};

}  // namespace kestrel::fuzz

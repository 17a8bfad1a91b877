#pragma once

#include <optional>
#include <vector>

#include "client/client_socket.h"
#include "wire/soup.h"

namespace kestrel {

/// Asks a gateway at intervals whether it accepts logins, without taking any account: it requests
/// a session that cannot exist. A gateway that is starting, draining or cut off sends no reject.
class GatewayProbe {
 public:
  /// The username extends `interval` by up to as much again, so that logins do not probe at once.
  GatewayProbe(std::vector<ClientSocket::Address> addresses, const Username& username,
               const Password& password, Duration interval);

  /// Never blocks. Returns true once for each answered probe.
  [[nodiscard]] bool poll_gateway(std::size_t gateway_index, MonotonicTime now);
  /// The next probe follows one interval after the next poll.
  void reset();

 private:
  ClientSocket socket_;
  soup::LoginRequest request_;
  Duration interval_;
  std::optional<MonotonicTime> next_time_;
  bool is_connected_ = false;
  ByteBuffer output_;
};

}  // namespace kestrel

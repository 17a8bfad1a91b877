#pragma once

#include <functional>
#include <future>
#include <string>

#include "client/client_socket.h"

namespace kestrel::fix {

/// Follows the address of one gateway's name, without making the adapter wait for a name server.
class GatewayResolver {
 public:
  using Address = ClientSocket::Address;
  /// Runs on another thread, and may block.
  using Lookup = std::function<Result<Address>()>;

  /// `address` is the result of a first lookup.
  GatewayResolver(Lookup lookup, Result<Address> address)
      : lookup_{std::move(lookup)}, address_{std::move(address)} {}

  /// Returns the newest address that a lookup has found, and starts another lookup unless one is
  /// running. So a connect to an outdated address is followed by one to the current address.
  [[nodiscard]] Result<Address> refresh_address();

 private:
  Lookup lookup_;
  Result<Address> address_;  // An error only until a lookup has succeeded.
  std::future<Result<Address>> pending_address_;
};

}  // namespace kestrel::fix

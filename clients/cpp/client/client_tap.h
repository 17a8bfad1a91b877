#pragma once

#include <cstddef>

#include "core/bytes.h"
#include "wire/soup.h"

namespace kestrel {

/// Observes a ClientSession's traffic before any buffering. A `message` is one OUCH message without
/// its SoupBinTCP header, valid only during the call. No method may call the session or throw.
class ClientTap {
 public:
  virtual ~ClientTap() = default;

  virtual void on_session_start(std::size_t gateway_index, const soup::LoginAccepted& login,
                                bool is_resumed) = 0;
  /// The connection of the last on_session_start has closed. The session may yet be resumed.
  virtual void on_session_end() = 0;
  /// Called when `message` is queued for output. Includes resends and the session's own queries.
  virtual void on_request(Bytes message) = 0;
  virtual void on_report(Bytes message) = 0;
};

}  // namespace kestrel

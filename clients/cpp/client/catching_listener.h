#pragma once

#include <exception>
#include <utility>

#include "client/client_listener.h"

namespace kestrel {

/// Forwards each callback and stores its exception. Unwinding through the session would discard
/// the rest of its input, or of a recovery.
class CatchingListener {
 public:
  explicit CatchingListener(ClientListener& listener) : listener_{listener} {}

  template <auto Callback>
  void invoke_callback(const auto&... arguments) {
    try {
      (listener_.*Callback)(arguments...);
    } catch (...) {
      store_exception();
    }
  }

  /// Throws the first exception since the last call, if there is one.
  void rethrow_exception() {
    if (exception_) [[unlikely]] {
      std::rethrow_exception(std::exchange(exception_, nullptr));
    }
  }

 private:
  void store_exception() {
    if (!std::current_exception()) {
      throw;  // A foreign exception, such as a thread's cancellation, cannot be stored.
    }
    if (!exception_) {
      exception_ = std::current_exception();
    }
  }

  ClientListener& listener_;
  std::exception_ptr exception_;
};

}  // namespace kestrel

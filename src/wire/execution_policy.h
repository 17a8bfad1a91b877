#pragma once

#include <cstdint>
#include <optional>

#include "core/order.h"

namespace kestrel {

/// How an order may execute, and for how long it rests. The gateway's decoder makes it, a request
/// carries it, and the Matcher obeys it; no code in between interprets it. An order flag is added
/// here. The byte is stored in logs, and docs/formats.md allocates its bits.
class ExecutionPolicy {
 public:
  /// A limit order for the day.
  constexpr ExecutionPolicy() = default;

  [[nodiscard]] static constexpr ExecutionPolicy make_immediate_or_cancel() {
    return ExecutionPolicy{kImmediateOrCancel};
  }

  /// Returns std::nullopt for a value that no engine implements.
  [[nodiscard]] static constexpr std::optional<ExecutionPolicy> from_time_in_force(
      TimeInForce time_in_force) {
    switch (time_in_force) {
      case TimeInForce::kDay:
        return ExecutionPolicy{};
      case TimeInForce::kImmediateOrCancel:
        return make_immediate_or_cancel();
    }
    return std::nullopt;
  }

  bool operator==(const ExecutionPolicy&) const = default;

  /// An engine rejects any other policy. The functions below require a supported one.
  [[nodiscard]] constexpr bool is_supported() const { return bits_ <= kImmediateOrCancel; }

  /// Returns whether a remainder stays in the book.
  [[nodiscard]] constexpr bool can_rest() const { return bits_ == kDay; }
  [[nodiscard]] constexpr TimeInForce get_time_in_force() const {
    return can_rest() ? TimeInForce::kDay : TimeInForce::kImmediateOrCancel;
  }

 private:
  static constexpr std::uint8_t kDay = 0;
  static constexpr std::uint8_t kImmediateOrCancel = 1;

  explicit constexpr ExecutionPolicy(std::uint8_t bits) : bits_{bits} {}

  std::uint8_t bits_ = kDay;
};

}  // namespace kestrel

#pragma once

#include <cstdint>

#include "core/order.h"

namespace kestrel {

/// How an order may execute, and for how long it rests. The gateway's decoder makes it, a request
/// carries it, and the engine obeys it. An order flag is added here. The byte is stored in logs,
/// and README.md allocates its bits.
class ExecutionPolicy {
 public:
  enum class Lifetime : std::uint8_t { kDay, kImmediateOrCancel, kFillOrKill };

  struct Terms {
    Lifetime lifetime = Lifetime::kDay;
    CrossType cross = CrossType::kNone;  // Otherwise the order executes only in such an auction.
    bool is_post_only = false;
    bool is_market = false;
  };

  /// A limit order for the day.
  constexpr ExecutionPolicy() = default;
  explicit constexpr ExecutionPolicy(Terms terms)
      : bits_{static_cast<std::uint8_t>(
            static_cast<int>(terms.lifetime) | static_cast<int>(terms.cross) << kCrossShift |
            (terms.is_post_only ? kPostOnly : 0) | (terms.is_market ? kMarket : 0))} {}

  [[nodiscard]] static constexpr ExecutionPolicy make_immediate_or_cancel() {
    return from_bits(static_cast<std::uint8_t>(Lifetime::kImmediateOrCancel));
  }
  [[nodiscard]] static constexpr ExecutionPolicy from_bits(std::uint8_t bits) {
    ExecutionPolicy policy;
    policy.bits_ = bits;
    return policy;
  }

  bool operator==(const ExecutionPolicy&) const = default;

  /// Returns whether it is a day or immediate-or-cancel limit order without another flag.
  [[nodiscard]] constexpr bool is_plain() const { return bits_ <= 1; }

  /// An engine rejects any other policy. The functions below require a supported one.
  [[nodiscard]] constexpr bool is_supported() const {
    const Lifetime max_lifetime =
        get_cross() == CrossType::kNone ? Lifetime::kFillOrKill : Lifetime::kImmediateOrCancel;
    return is_plain() || bits_ == kPostOnly ||
           (bits_ <= (kMarket | kCrossMask | kLifetimeMask) && !is_post_only() &&
            get_lifetime() <= max_lifetime);
  }

  /// Returns whether a remainder stays in the book during continuous trading.
  [[nodiscard]] constexpr bool can_rest() const { return (bits_ & ~kPostOnly) == 0; }
  [[nodiscard]] constexpr Lifetime get_lifetime() const {
    return static_cast<Lifetime>(bits_ & kLifetimeMask);
  }
  [[nodiscard]] constexpr TimeInForce get_time_in_force() const {
    return get_lifetime() == Lifetime::kDay ? TimeInForce::kDay : TimeInForce::kImmediateOrCancel;
  }
  [[nodiscard]] constexpr CrossType get_cross() const {
    return static_cast<CrossType>((bits_ & kCrossMask) >> kCrossShift);
  }
  [[nodiscard]] constexpr bool is_post_only() const { return (bits_ & kPostOnly) != 0; }
  /// The request's `price` is then the highest of the band, on both sides, and is no limit.
  [[nodiscard]] constexpr bool is_market() const { return (bits_ & kMarket) != 0; }
  [[nodiscard]] constexpr std::uint8_t get_bits() const { return bits_; }

  /// A Replace has no cross of its own, and keeps that of `original`.
  [[nodiscard]] constexpr ExecutionPolicy inherit_cross(ExecutionPolicy original) const {
    return from_bits(bits_ | (original.bits_ & kCrossMask));
  }

 private:
  static constexpr int kCrossShift = 3;
  static constexpr std::uint8_t kLifetimeMask = 0x07;
  static constexpr std::uint8_t kCrossMask = 0x18;
  static constexpr std::uint8_t kPostOnly = 0x20;
  static constexpr std::uint8_t kMarket = 0x40;

  std::uint8_t bits_ = 0;
};

}  // namespace kestrel

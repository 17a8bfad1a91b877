#pragma once

#include <array>

#include "core/money.h"

namespace kestrel::history {

/// An account's exposure, a change of it or its limit, by each of the measures that a mode uses.
/// The amounts include the executions of earlier days.
struct Exposure {
  /// Returns the exposure of open orders with `value`.
  [[nodiscard]] static Exposure from_open_value(bool is_buy, Money value) {
    Exposure exposure{.gross = value};
    exposure.net[is_buy] = value;
    return exposure;
  }
  [[nodiscard]] static Exposure from_executed_value(bool is_buy, Money value) {
    Exposure exposure = from_open_value(is_buy, value);
    exposure.net[!is_buy] -= value;
    return exposure;
  }

  [[nodiscard]] Money get_amount(bool is_net, bool is_buy) const {
    return is_net ? net[is_buy] : gross;
  }

  Exposure& operator+=(const Exposure& other) {
    gross += other.gross;
    net[0] += other.net[0];
    net[1] += other.net[1];
    return *this;
  }
  friend Exposure operator+(Exposure left, const Exposure& right) { return left += right; }
  friend Exposure operator-(const Exposure& left, const Exposure& right) {
    return {left.gross - right.gross, {left.net[0] - right.net[0], left.net[1] - right.net[1]}};
  }

  Money gross;
  std::array<Money, 2> net{};  // For sells, and for buys.
};

}  // namespace kestrel::history

#pragma once

#include <algorithm>
#include <boost/circular_buffer.hpp>
#include <cstdint>
#include <memory>

#include "core/money.h"

namespace kestrel::gateway {

/// Appends `value`, and doubles the capacity instead of overwriting the oldest element.
template <typename Value>
void push_and_grow(boost::circular_buffer<Value>& buffer, const Value& value) {
  if (buffer.full()) [[unlikely]] {
    buffer.set_capacity(std::max<std::size_t>(4, 2 * buffer.capacity()));
  }
  buffer.push_back(value);
}

/// In the units of Money. Each Replace of a chain may release the whole order, so the balance does
/// not bound the sum of their releases.
__extension__ using WideAmount = __int128;

/// A share of the two account limits that open orders use.
struct Usage {
  Usage() = default;
  Usage(Money money, std::int64_t count) : amount{money.units}, order_count{count} {}

  WideAmount amount = 0;
  std::int64_t order_count = 0;

  void operator+=(Usage other) {
    amount += other.amount;
    order_count += other.order_count;
  }
  void operator-=(Usage other) {
    amount -= other.amount;
    order_count -= other.order_count;
  }
};

/// A request's position in its account's request order: the number of requests that were held
/// before it arrived, modulo 2^32.
using RequestPosition = std::uint32_t;

/// Separates an account's releases at its oldest undecided request: what earlier unanswered
/// requests may still release for it, and what later reductions have released by overtaking it.
/// See journal/holds.md.
class ReleaseBound {
 public:
  /// Returns the position of a request that arrives now.
  [[nodiscard]] RequestPosition get_arrival_position() const {
    return oldest_position_ + held_count_;
  }
  /// Returns the position of the oldest undecided request.
  [[nodiscard]] RequestPosition get_oldest_position() const { return oldest_position_; }

  void on_request_held() {
    if (!later_) {
      later_ = std::make_unique<LaterReleases>();
    }
    ++held_count_;
    push_and_grow(later_->shares, LaterRelease{});
  }

  /// The reductions that directly followed it precede the next held request.
  void on_oldest_request_decided() {
    const LaterRelease& oldest = later_->shares.front();
    releasable_ += oldest.releasable;
    later_->released -= oldest.released;
    later_->released_buys -= oldest.released_buys;
    later_->shares.pop_front();
    ++oldest_position_;
    --held_count_;
  }

  void on_request_sent(RequestPosition position, Usage max_release) {
    LaterRelease* const later = find_later_release(position);
    (later == nullptr ? releasable_ : later->releasable) += max_release;
  }

  void on_request_answered(RequestPosition position, Usage max_release, Usage released,
                           bool is_buy) {
    if (LaterRelease* const later = find_later_release(position)) [[unlikely]] {
      later->releasable -= max_release;
      later->released += released;
      later_->released += released;
      const Money buys{is_buy ? static_cast<std::int64_t>(released.amount) : 0};
      later->released_buys += buys;
      later_->released_buys += buys;
    } else {
      releasable_ -= max_release;
    }
  }

  [[nodiscard]] bool follows_held_request(RequestPosition position) const {
    return get_share_index(position) < held_count_;
  }
  /// Returns the most that the earlier unanswered requests can release.
  [[nodiscard]] Usage get_releasable() const { return releasable_; }
  /// Returns what the later requests have released. The oldest undecided one must not use it.
  [[nodiscard]] Usage get_later_released() const {
    return held_count_ == 0 ? Usage{} : later_->released;
  }
  /// Returns the part of that amount that one side has released.
  [[nodiscard]] Money get_later_released(bool is_buy) const {
    const Money buys = held_count_ == 0 ? Money{} : later_->released_buys;
    return is_buy ? buys : Money{static_cast<std::int64_t>(get_later_released().amount)} - buys;
  }

 private:
  struct LaterRelease {
    Usage releasable;
    Usage released;
    Money released_buys;  // A part of `released`.
  };

  /// Only an account that has held a request has these, so they are not in its cache lines.
  struct LaterReleases {
    /// For each held request, the share of the reductions between it and the next.
    boost::circular_buffer<LaterRelease> shares;
    Usage released;  // The sums over `shares`.
    Money released_buys;
  };

  [[nodiscard]] std::uint32_t get_share_index(RequestPosition position) const {
    return position - oldest_position_ - 1;
  }
  /// Returns null if no held request precedes `position`.
  [[nodiscard]] LaterRelease* find_later_release(RequestPosition position) {
    return follows_held_request(position) ? &later_->shares[get_share_index(position)] : nullptr;
  }

  Usage releasable_;
  RequestPosition oldest_position_ = 0;
  std::uint32_t held_count_ = 0;
  std::unique_ptr<LaterReleases> later_;
};

}  // namespace kestrel::gateway

#pragma once

#include <algorithm>
#include <boost/circular_buffer.hpp>
#include <cstdint>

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
  friend Usage operator-(Usage left, Usage right) {
    left -= right;
    return left;
  }
};

/// A request's position in its account's request order: the number of requests that were held
/// before it arrived, modulo 2^32.
using RequestPosition = std::uint32_t;

/// Bounds what can still be released for the oldest undecided request of an account, in request
/// order: what earlier unanswered requests may release, less what later requests have released by
/// overtaking it. See journal/holds.md.
class ReleaseBound {
 public:
  /// Returns the position of a request that arrives now.
  [[nodiscard]] RequestPosition get_arrival_position() const {
    return oldest_position_ + held_count_;
  }
  /// Returns the position of the oldest undecided request.
  [[nodiscard]] RequestPosition get_oldest_position() const { return oldest_position_; }

  void on_request_held() {
    ++held_count_;
    push_and_grow(overtaken_by_position_, Usage{});
  }

  void on_oldest_request_decided() {
    overtaken_ -= overtaken_by_position_.front();
    overtaken_by_position_.pop_front();
    ++oldest_position_;
    --held_count_;
    earlier_position_count_ -= earlier_position_count_ > 0 ? 1 : 0;
  }

  /// An unanswered later request is in both sums, so it counts once the oldest request follows it.
  void on_request_sent(RequestPosition position, Usage max_release) {
    releasable_ += max_release;
    add_overtaken(position, max_release);
  }

  void on_request_answered(RequestPosition position, Usage max_release, Usage released) {
    releasable_ -= max_release;
    add_overtaken(position, released - max_release);
  }

  /// Treats every request so far as earlier. A mass cancel needs it, because it would have released
  /// what the cancels that overtook it did.
  void clear_overtaken() {
    std::ranges::fill(overtaken_by_position_.begin() + earlier_position_count_,
                      overtaken_by_position_.end(), Usage{});
    overtaken_ = {};
    earlier_position_count_ = held_count_;
  }

  /// Returns the most that all unanswered requests can release.
  [[nodiscard]] Usage get_releasable() const { return releasable_; }
  /// Returns the bound. It is negative if later requests have released more than earlier ones can.
  [[nodiscard]] Usage get_releasable_in_order() const { return releasable_ - overtaken_; }

  /// Counts a replacement, which is an order of its own until its Replace is answered.
  void on_replacement_added(RequestPosition position) { add_overtaken(position, {{}, -1}); }

 private:
  void add_overtaken(RequestPosition position, Usage usage) {
    const std::uint32_t index = position - oldest_position_ - 1;
    if (index < held_count_ && index >= earlier_position_count_) [[unlikely]] {
      overtaken_by_position_[index] += usage;
      overtaken_ += usage;
    }
  }

  Usage releasable_;
  RequestPosition oldest_position_ = 0;
  std::uint32_t held_count_ = 0;
  std::uint32_t earlier_position_count_ = 0;  // Leading elements that clear_overtaken has cleared.
  Usage overtaken_;                           // The sum of `overtaken_by_position_`.
  /// For each held request, the share of the requests that arrived between it and the next.
  boost::circular_buffer<Usage> overtaken_by_position_;
};

}  // namespace kestrel::gateway

#pragma once

#include <algorithm>
#include <boost/circular_buffer.hpp>
#include <optional>
#include <utility>
#include <vector>

#include "gateway/client_messages.h"
#include "gateway/risk/release_bound.h"

namespace kestrel::gateway {

// When either limit is reached, a new request evicts its account's oldest held request.
inline constexpr std::size_t kMaxHeldRequests = 1 << 18;
inline constexpr std::size_t kMaxHeldRequestsPerAccount = 1 << 16;

/// The sizes of all of a gateway's hold queues.
struct HoldTotals {
  std::size_t request_count = 0;
  std::size_t deferred_count = 0;
};

/// One side of one instrument's book.
struct BookSide {
  Symbol symbol{};
  bool is_buy = false;

  auto operator<=>(const BookSide&) const = default;
};

/// What is known of the BookSide of a held Enter or Replace.
struct HeldBookSide {
  enum class State : std::uint8_t {
    kNone,       // It replaces no known order.
    kKnown,      // See `side`.
    kAmbiguous,  // It replaces an id that requests for different book sides have used.
  };

  State state = State::kNone;
  BookSide side;
};

struct HeldRequest {
  ClientRequest request;
  MonotonicTime arrival_time;
  RequestPosition position = 0;
  bool is_done = false;          // It needs no decision: it was applied early, or is a resend.
  bool is_abandoned = false;     // An Enter or Replace that must not be sent.
  bool has_started = false;      // A Mass Cancel that was applied early at some engines.
  RejectReason expiry_reason{};  // An Enter or Replace that has timed out before its turn.
  // For ConflictIndex.
  HeldBookSide book_side;
  RequestPosition next_reduction_position = 0;  // Of the same order.

  [[nodiscard]] bool may_send_order() const {
    return request.type <= RequestType::kReplace && expiry_reason == RejectReason{};
  }
  /// A market order crosses every opposite order.
  [[nodiscard]] Price get_limit_price() const {
    if (request.policy.is_market()) {
      return book_side.side.is_buy ? kMaxPrice : Price{};
    }
    return request.price;
  }
};

/// One account's undecided requests in arrival order, and the deferred reductions: those that have
/// had their turn, but concern orders that an engine may yet restate.
class HoldQueue {
 public:
  static constexpr MonotonicTime kOverdueTime = MonotonicTime::min();

  explicit HoldQueue(HoldTotals& totals) : totals_{totals} {}
  HoldQueue(const HoldQueue&) = delete;
  HoldQueue& operator=(const HoldQueue&) = delete;
  ~HoldQueue() {
    totals_.request_count -= requests_.size();
    totals_.deferred_count -= deferred_reductions_.size();
  }

  HeldRequest& push_request(const HeldRequest& held) {
    push_and_grow(requests_, held);
    ++totals_.request_count;
    return requests_.back();
  }

  void pop_request() {
    requests_.pop_front();
    --totals_.request_count;
    if (requests_.empty()) {
      highest_order_id_ = {};
      blocked_reductions_.set_capacity(0);
      if (requests_.capacity() > kMaxIdleCapacity) {
        requests_.set_capacity(kMaxIdleCapacity);
      }
    }
  }

  [[nodiscard]] const boost::circular_buffer<HeldRequest>& get_requests() const {
    return requests_;
  }
  /// The request at `position` is held.
  [[nodiscard]] HeldRequest& get_request(RequestPosition position) {
    return requests_[position - requests_.front().position];
  }
  void visit_requests(auto&& visitor) { std::ranges::for_each(requests_, visitor); }
  void visit_requests_backwards(auto&& visitor) {
    std::for_each(requests_.rbegin(), requests_.rend(), visitor);
  }

  [[nodiscard]] bool is_full() const {
    return totals_.request_count >= kMaxHeldRequests ||
           requests_.size() >= kMaxHeldRequestsPerAccount;
  }
  /// A held request will use up `order_id`.
  void add_order_id(OrderId order_id) { highest_order_id_ = std::max(highest_order_id_, order_id); }
  /// Covers the ids that were added since the queue was last empty.
  [[nodiscard]] OrderId get_highest_order_id() const { return highest_order_id_; }

  /// The reduction at `position`, which may have yet to be pushed, leaves a live order open while
  /// it waits for earlier requests.
  void add_blocked_reduction(RequestPosition position, MonotonicTime now) {
    if (blocked_reductions_.empty() || blocked_reductions_.back().position != position) {
      push_and_grow(blocked_reductions_, {position, now});
    }
  }
  void clear_blocked_reductions() { blocked_reductions_.clear(); }
  /// Makes find_blocking_time return kOverdueTime for those that are blocked now.
  void mark_blocked_reductions_overdue() {
    for (BlockedReduction& reduction : blocked_reductions_) {
      reduction.time = kOverdueTime;
    }
  }
  /// Returns since when such a reduction has waited. The queue is not empty.
  [[nodiscard]] std::optional<MonotonicTime> find_blocking_time() {
    for (; !blocked_reductions_.empty(); blocked_reductions_.pop_front()) {
      const std::size_t index = blocked_reductions_.front().position - requests_.front().position;
      if (index < requests_.size() && !requests_[index].is_done) {
        return blocked_reductions_.front().time;
      }
    }
    return std::nullopt;
  }

  [[nodiscard]] bool has_deferred_reductions() const { return !deferred_reductions_.empty(); }
  [[nodiscard]] const std::vector<ClientRequest>& get_deferred_reductions() const {
    return deferred_reductions_;
  }
  /// Returns false if there is no room.
  [[nodiscard]] bool defer_reduction(const ClientRequest& request) {
    if (totals_.deferred_count >= kMaxDeferredCount &&
        deferred_reductions_.size() >= kGuaranteedDeferredCount) {
      return false;
    }
    deferred_reductions_.push_back(request);
    ++totals_.deferred_count;
    return true;
  }

  /// Visits the deferred reductions in order, and removes those for which `apply` returns true.
  void apply_deferred_reductions(auto&& apply) {
    totals_.deferred_count -= deferred_reductions_.size();
    for (const ClientRequest& request : std::exchange(deferred_reductions_, {})) {
      if (!apply(request)) {
        deferred_reductions_.push_back(request);
      }
    }
    totals_.deferred_count += deferred_reductions_.size();
  }

 private:
  static constexpr std::size_t kMaxIdleCapacity = 256;
  // A reduction finds no room only if both limits are reached.
  static constexpr std::size_t kMaxDeferredCount = 2 * kMaxHeldRequests;
  static constexpr std::size_t kGuaranteedDeferredCount = 16;

  struct BlockedReduction {
    RequestPosition position = 0;
    MonotonicTime time;
  };

  HoldTotals& totals_;
  boost::circular_buffer<HeldRequest> requests_;
  OrderId highest_order_id_{};
  std::vector<ClientRequest> deferred_reductions_;
  boost::circular_buffer<BlockedReduction> blocked_reductions_;  // Oldest first; may be stale.
};

}  // namespace kestrel::gateway

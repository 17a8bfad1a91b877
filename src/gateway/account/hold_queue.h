#pragma once

#include <algorithm>
#include <boost/circular_buffer.hpp>
#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <utility>

#include "gateway/account/order_tracker.h"
#include "gateway/client_messages.h"

namespace kestrel::gateway {

// When either limit is reached, a new request evicts its account's oldest held request.
inline constexpr std::size_t kMaxHeldRequests = 1 << 18;
inline constexpr std::size_t kMaxHeldRequestsPerAccount = 1 << 16;

/// The sizes of all of a gateway's hold queues.
struct HoldTotals {
  std::size_t request_count = 0;
  std::size_t reduction_count = 0;
};

struct HeldRequest {
  ClientRequest request;
  MonotonicTime arrival_time;
  RequestPosition position = 0;
  bool is_sent = false;  // It has overtaken the others, and only its id is left to use up.
};

/// One account's undecided requests in arrival order, and the cancels and modifies whose order is
/// one of them or may yet be restated.
class HoldQueue {
 public:
  explicit HoldQueue(HoldTotals& totals) : totals_{totals} {}
  HoldQueue(const HoldQueue&) = delete;
  HoldQueue& operator=(const HoldQueue&) = delete;
  ~HoldQueue() {
    totals_.request_count -= requests_.size();
    clear_reductions();
  }

  void push_request(const HeldRequest& held) {
    push_and_grow(requests_, held);
    if (held.request.type == RequestType::kReplace && held.request.order_id > highest_order_id_) {
      replace_positions_.try_emplace(held.request.original_order_id, held.position);
    }
    highest_order_id_ = std::max(highest_order_id_, held.request.order_id);
    ++totals_.request_count;
  }

  void pop_request() {
    const HeldRequest& oldest = requests_.front();
    if (find_replace(oldest.request.original_order_id) == &oldest) {
      replace_positions_.erase(oldest.request.original_order_id);
    }
    requests_.pop_front();
    --totals_.request_count;
    if (requests_.empty()) {
      highest_order_id_ = {};
      if (requests_.capacity() > kMaxIdleCapacity) {
        requests_.set_capacity(kMaxIdleCapacity);
        reductions_.rehash(0);
        replace_positions_.rehash(0);
      }
    }
  }

  [[nodiscard]] const boost::circular_buffer<HeldRequest>& get_requests() const {
    return requests_;
  }
  /// Returns null if the request has been popped.
  [[nodiscard]] HeldRequest* find_request(RequestPosition position) {
    const std::size_t index = requests_.empty() ? 0 : position - requests_.front().position;
    return index < requests_.size() ? &requests_[index] : nullptr;
  }
  /// Returns the oldest Replace of `original_order_id` whose id is above all before it, or null.
  [[nodiscard]] HeldRequest* find_replace(OrderId original_order_id) {
    const auto entry = replace_positions_.find(original_order_id);
    return entry == replace_positions_.end() ? nullptr : find_request(entry->second);
  }
  [[nodiscard]] bool is_full() const {
    return totals_.request_count >= kMaxHeldRequests ||
           requests_.size() >= kMaxHeldRequestsPerAccount;
  }
  /// Covers the requests that were held since the queue was last empty.
  [[nodiscard]] OrderId get_highest_order_id() const { return highest_order_id_; }

  /// Unless `reduction` `follows_held_request`, it applies only to a restated order. Returns false
  /// if there is no room.
  [[nodiscard]] bool defer_reduction(const Reduction& reduction, bool follows_held_request) {
    if (totals_.reduction_count >= kMaxReductions && reduction_count_ >= kGuaranteedReductions) {
      return false;
    }
    reductions_[reduction.order_id].push_back({reduction, follows_held_request});
    ++reduction_count_;
    ++totals_.reduction_count;
    return true;
  }

  /// Removes the reductions of `order_id`, and visits those that followed the request of that id.
  void take_reductions(OrderId order_id, auto&& visitor) {
    const auto entry = reductions_.find(order_id);
    if (entry == reductions_.end()) {
      return;
    }
    for (const auto& [reduction, follows_held_request] : entry->second) {
      if (follows_held_request) {
        visitor(reduction);
      }
    }
    reduction_count_ -= entry->second.size();
    totals_.reduction_count -= entry->second.size();
    reductions_.erase(entry);
  }

  void visit_reductions(auto&& visitor) const {
    for (const auto& entry : reductions_) {
      for (const Deferred& deferred : entry.second) {
        visitor(deferred.reduction);
      }
    }
  }

  void clear_reductions() {
    if (reduction_count_ > 0) {
      totals_.reduction_count -= std::exchange(reduction_count_, 0);
      reductions_.clear();
    }
  }

 private:
  static constexpr std::size_t kMaxIdleCapacity = 256;
  // A reduction finds no room only if both limits are reached.
  static constexpr std::size_t kMaxReductions = 2 * kMaxHeldRequests;
  static constexpr std::size_t kGuaranteedReductions = 16;

  struct Deferred {
    Reduction reduction;
    bool follows_held_request = false;
  };

  HoldTotals& totals_;
  boost::circular_buffer<HeldRequest> requests_;
  OrderId highest_order_id_{};
  boost::unordered_flat_map<OrderId, RequestPosition> replace_positions_;  // By original order.
  boost::unordered_flat_map<OrderId, boost::container::small_vector<Deferred, 1>> reductions_;
  std::size_t reduction_count_ = 0;
};

}  // namespace kestrel::gateway

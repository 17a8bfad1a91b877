#pragma once

#include <deque>
#include <functional>
#include <map>

#include "core/time.h"
#include "wire/order_label.h"

namespace kestrel::gateway {

class OrderTracker;

/// The labels whose requests have not been sent to an engine. A label is logged only with its
/// request, so labels evade no limit of an account. That of a refused request expires, once its
/// account has no waiting request. Each belongs to one session's `tracker`, because another session
/// of the account can use the same order id.
class LabelTable {
 public:
  static constexpr std::size_t kMaxLabelCount = 65'536;  // One more expires the oldest.
  static constexpr Duration kLifetime = 10s;
  /// Beyond it, an expired label is not retained for a waiting request.
  static constexpr std::size_t kMaxRetainedCount = 1 << 19;

  /// Returns whether the account with that tracker has a request that waits to be sent. The tracker
  /// may have been destroyed.
  using WaitPredicate = std::function<bool(AccountId, const OrderTracker*)>;

  explicit LabelTable(WaitPredicate is_waiting = {}) : is_waiting_{std::move(is_waiting)} {}

  [[nodiscard]] bool is_empty() const { return labels_.empty(); }
  void add_label(const OrderTracker* tracker, const OrderLabel& label, MonotonicTime now);
  [[nodiscard]] std::optional<OrderLabel> take_label(const OrderTracker* tracker, OrderId order_id,
                                                     bool is_for_cancel);
  /// `tracker` is new, and may have the address of an earlier one.
  void erase_labels(const OrderTracker* tracker);
  void expire_labels(MonotonicTime now);

 private:
  using Key = std::tuple<const OrderTracker*, OrderId, bool>;
  using Addition = std::pair<Key, MonotonicTime>;

  /// `addition` may be of a label that has been taken or overwritten.
  void expire_label(const Addition& addition, MonotonicTime now);

  WaitPredicate is_waiting_;
  std::map<Key, std::pair<OrderLabel, MonotonicTime>> labels_;
  std::deque<Addition> additions_;
  std::deque<std::pair<Addition, MonotonicTime>>
      retained_additions_;  // With the next check's time.
};

}  // namespace kestrel::gateway

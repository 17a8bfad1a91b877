#include "gateway/orders/label_table.h"

namespace kestrel::gateway {
namespace {

constexpr Duration kRetentionCheckInterval = 1s;

}  // namespace

void LabelTable::add_label(const OrderTracker* tracker, const OrderLabel& label,
                           MonotonicTime now) {
  if (additions_.size() == kMaxLabelCount) {
    expire_label(additions_.front(), now);
    additions_.pop_front();
  }
  const Key key{tracker, label.order_id, label.is_for_cancel};
  labels_.insert_or_assign(key, std::pair{label, now});
  additions_.emplace_back(key, now);
}

std::optional<OrderLabel> LabelTable::take_label(const OrderTracker* tracker, OrderId order_id,
                                                 bool is_for_cancel) {
  const auto entry = labels_.extract({tracker, order_id, is_for_cancel});
  return entry ? std::optional{entry.mapped().first} : std::nullopt;
}

void LabelTable::erase_labels(const OrderTracker* tracker) {
  labels_.erase(labels_.lower_bound({tracker, OrderId{}, false}),
                labels_.upper_bound({tracker, OrderId{UINT32_MAX}, true}));
}

void LabelTable::expire_labels(MonotonicTime now) {
  while (!additions_.empty() && now - additions_.front().second >= kLifetime) {
    expire_label(additions_.front(), now);
    additions_.pop_front();
  }
  while (!retained_additions_.empty() && now >= retained_additions_.front().second) {
    const Addition addition = retained_additions_.front().first;
    retained_additions_.pop_front();
    expire_label(addition, now);
  }
}

void LabelTable::expire_label(const Addition& addition, MonotonicTime now) {
  const auto& [key, time] = addition;
  const auto entry = labels_.find(key);
  if (entry == labels_.end() || entry->second.second != time) {
    return;
  }
  if (retained_additions_.size() < kMaxRetainedCount && is_waiting_ &&
      is_waiting_(entry->second.first.account_id, std::get<const OrderTracker*>(key))) {
    retained_additions_.emplace_back(addition, now + kRetentionCheckInterval);
  } else {
    labels_.erase(entry);
  }
}

}  // namespace kestrel::gateway

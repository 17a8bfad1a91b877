#include "gateway/orders/label_table.h"

namespace kestrel::gateway {

void LabelTable::add_label(const OrderTracker* tracker, const OrderLabel& label,
                           MonotonicTime now) {
  if (additions_.size() == kMaxLabelCount) {
    expire_oldest_label();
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
    expire_oldest_label();
  }
}

void LabelTable::expire_oldest_label() {
  const auto [key, time] = additions_.front();
  additions_.pop_front();
  if (const auto entry = labels_.find(key);
      entry != labels_.end() && entry->second.second == time) {
    labels_.erase(entry);
  }
}

}  // namespace kestrel::gateway

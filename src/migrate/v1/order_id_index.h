#pragma once

#include <bit>
#include <utility>

#include "core/prefetch.h"
#include "migrate/v1/order_node.h"

namespace kestrel::v1 {

/// Finds a resting order by its account and id. It is a chained hash table that grows by linear
/// hashing, one bucket at a time, so no insertion rehashes more than a few orders.
class OrderIdIndex {
 public:
  /// A secret `seed` keeps a client from choosing ids that share a bucket. It affects only speed.
  OrderIdIndex(OrderNodes& nodes, std::uint64_t seed) : nodes_{nodes}, seed_{seed} { clear(); }

  void clear() {
    buckets_.clear();
    buckets_.push_back(kNoOrder);
    mask_ = 0;
  }

  void grow_to(std::size_t order_count) {
    while (buckets_.size() < kBucketsPerOrder * order_count) {
      split_bucket();
    }
  }

  /// Returns kNoOrder if there is none.
  [[nodiscard]] OrderIndex find_order(AccountIndex account_index, OrderId order_id) const {
    OrderIndex index = predict_order(account_index, order_id);
    while (index != kNoOrder &&
           (nodes_[index].order_id != order_id || nodes_[index].account_index != account_index)) {
      index = nodes_[index].next_in_bucket;
    }
    return index;
  }

  /// Returns the newest order in the bucket, which is usually the result of find_order.
  [[nodiscard]] OrderIndex predict_order(AccountIndex account_index, OrderId order_id) const {
    return buckets_[get_bucket_index(account_index, order_id)];
  }

  void prefetch_bucket(AccountIndex account_index, OrderId order_id) const {
    prefetch_line(&buckets_[get_bucket_index(account_index, order_id)]);
  }

  /// `node` is at `index`, and has its `account_index` and `order_id`.
  void insert_order(OrderNode& node, OrderIndex index) {
    node.next_in_bucket = std::exchange(get_bucket(node), index);
  }

  void erase_order(const OrderNode& node, OrderIndex index) {
    OrderIndex* link = &get_bucket(node);
    while (*link != index) {
      link = &nodes_[*link].next_in_bucket;
    }
    *link = node.next_in_bucket;
  }

 private:
  static constexpr std::size_t kBucketsPerOrder = 4;

  [[nodiscard]] std::size_t get_bucket_index(AccountIndex account_index, OrderId order_id) const {
    const std::uint64_t key = std::uint64_t{account_index} << 32 | to_underlying(order_id);
    const std::size_t index = (key ^ seed_) * 0x9E37'79B9'7F4A'7C15 >> 32 & mask_;
    return index & mask_ >> (index >= buckets_.size() ? 1 : 0);
  }

  OrderIndex& get_bucket(const OrderNode& node) {
    return buckets_[get_bucket_index(node.account_index, node.order_id)];
  }

  /// Adds a bucket, and redistributes the bucket that has held its orders.
  void split_bucket() {
    const std::size_t high_bit = std::bit_floor(buckets_.size());
    OrderIndex index = std::exchange(buckets_[buckets_.size() - high_bit], kNoOrder);
    buckets_.push_back(kNoOrder);
    mask_ = 2 * high_bit - 1;
    while (index != kNoOrder) {
      OrderNode& node = nodes_[index];
      insert_order(node, std::exchange(index, node.next_in_bucket));
    }
  }

  OrderNodes& nodes_;
  std::uint64_t seed_;
  StableVector<OrderIndex> buckets_;
  std::size_t mask_ = 0;  // The smallest 2^n - 1 that covers every bucket index.
};

}  // namespace kestrel::v1

#pragma once

#include <algorithm>
#include <bit>

#include "core/cluster_config.h"
#include "wire/stream_messages.h"

namespace kestrel {

/// Divides the accounts among the account services. The shard count is the largest power of two
/// that leaves each shard two services. Accounts and services belong to a shard by their number
/// modulo that count, so a service's new shard is part of its old one when services are added.
class AccountShards {
 public:
  explicit AccountShards(const ClusterConfig& config)
      : service_count_{config.account_service_count},
        count_(std::bit_floor(std::max<std::size_t>(service_count_ / 2, 1))) {}

  [[nodiscard]] std::uint32_t get_count() const { return count_; }
  [[nodiscard]] std::uint32_t get_account_shard(AccountId account_id) const {
    return to_underlying(account_id) % count_;
  }
  [[nodiscard]] std::uint32_t get_service_shard(NodeId service) const {
    return service.index % count_;
  }
  [[nodiscard]] AccountFilter get_filter(NodeId service) const {
    return {count_, get_service_shard(service)};
  }

  /// Returns the number of services that `shard` has.
  [[nodiscard]] std::size_t count_copies(std::uint32_t shard) const {
    return (service_count_ - shard + count_ - 1) / count_;
  }
  /// Returns which of its shard's services `service` is.
  [[nodiscard]] std::size_t get_copy_index(NodeId service) const { return service.index / count_; }
  /// `copy_index` wraps around.
  [[nodiscard]] NodeId get_service(std::uint32_t shard, std::size_t copy_index) const {
    return make_account_service_node(shard + copy_index % count_copies(shard) * count_);
  }

 private:
  std::size_t service_count_;
  std::uint32_t count_;
};

}  // namespace kestrel

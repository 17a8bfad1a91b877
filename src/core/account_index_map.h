#pragma once

#include <cstdint>

#include "core/ids.h"
#include "core/sharded_map.h"

namespace kestrel {

using AccountIndex = std::uint32_t;

inline constexpr AccountIndex kNoAccountIndex = UINT32_MAX;

/// Numbers accounts from 0, in the order of insertion. While their ids are consecutive, a lookup is
/// a subtraction. From the first id that is not, it uses a hash table and can miss the cache.
class AccountIndexMap {
 public:
  /// Returns kNoAccountIndex for an unknown account.
  [[nodiscard]] AccountIndex find_index(AccountId account_id) const {
    if (const std::uint32_t offset = get_offset(account_id); offset < consecutive_count_) {
      return offset;
    }
    const AccountIndex* const index = other_indexes_.find(account_id);
    return index == nullptr ? kNoAccountIndex : *index;
  }

  /// `account_id` is new. Returns its index.
  AccountIndex add_account(AccountId account_id) {
    const AccountIndex index = account_count_++;
    if (index == 0) {
      first_id_ = account_id;
    }
    if (index == consecutive_count_ && get_offset(account_id) == index) {
      ++consecutive_count_;
    } else {
      other_indexes_.insert_or_assign(account_id, index);
    }
    return index;
  }

 private:
  [[nodiscard]] std::uint32_t get_offset(AccountId account_id) const {
    return to_underlying(account_id) - to_underlying(first_id_);  // Modulo 2^32.
  }

  AccountId first_id_{};
  std::uint32_t consecutive_count_ = 0;
  AccountIndex account_count_ = 0;
  ShardedMap<AccountId, AccountIndex, 6> other_indexes_;
};

}  // namespace kestrel

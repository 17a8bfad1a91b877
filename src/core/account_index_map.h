#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>

#include "core/ids.h"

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
    const auto entry = other_indexes_.find(account_id);
    return entry == other_indexes_.end() ? kNoAccountIndex : entry->second;
  }

  /// `account_id` is new. Returns its index.
  AccountIndex add_account(AccountId account_id) {
    const auto index = static_cast<AccountIndex>(consecutive_count_ + other_indexes_.size());
    if (index == 0) {
      first_id_ = account_id;
    }
    if (other_indexes_.empty() && get_offset(account_id) == index) {
      ++consecutive_count_;
    } else {
      other_indexes_.emplace(account_id, index);
    }
    return index;
  }

 private:
  [[nodiscard]] std::uint32_t get_offset(AccountId account_id) const {
    return to_underlying(account_id) - to_underlying(first_id_);  // Modulo 2^32.
  }

  AccountId first_id_{};
  std::uint32_t consecutive_count_ = 0;
  boost::unordered_flat_map<AccountId, AccountIndex> other_indexes_;
};

}  // namespace kestrel

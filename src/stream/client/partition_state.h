#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "core/ids.h"

namespace kestrel {

/// What a gateway has seen of its partition: every event above `join_sequence`, through
/// `applied_sequence`.
struct PartitionState {
  Sequence join_sequence{};
  Sequence applied_sequence{};
  boost::unordered_flat_map<AccountId, Sequence> chain_heads;

  /// Returns the account's newest such event, or 0.
  [[nodiscard]] Sequence get_chain_head(AccountId account_id) const {
    const auto entry = chain_heads.find(account_id);
    return entry == chain_heads.end() ? Sequence{} : entry->second;
  }
};

}  // namespace kestrel

#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>
#include <vector>

#include "core/reference_data.h"

namespace kestrel {

/// What a gateway has seen of its partition: every event above `join_sequence`, through
/// `applied_sequence`.
class PartitionState {
 public:
  /// It has seen no event above `sequence`.
  PartitionState(Sequence sequence, std::span<const GenesisAccount> genesis_accounts)
      : join_sequence{sequence},
        applied_sequence{sequence},
        first_id_{genesis_accounts.empty() ? AccountId{} : genesis_accounts.front().id},
        dense_heads_(genesis_accounts.size()) {}

  /// Returns the account's newest such event, or 0.
  [[nodiscard]] Sequence get_chain_head(AccountId account_id) const {
    if (const std::uint32_t offset = get_offset(account_id); offset < dense_heads_.size()) {
      return dense_heads_[offset];
    }
    const auto entry = other_heads_.find(account_id);
    return entry == other_heads_.end() ? Sequence{} : entry->second;
  }

  void set_chain_head(AccountId account_id, Sequence sequence) {
    const std::uint32_t offset = get_offset(account_id);
    (offset < dense_heads_.size() ? dense_heads_[offset] : other_heads_[account_id]) = sequence;
  }

  Sequence join_sequence;
  Sequence applied_sequence;

 private:
  [[nodiscard]] std::uint32_t get_offset(AccountId account_id) const {
    return to_underlying(account_id) - to_underlying(first_id_);  // Modulo 2^32.
  }

  AccountId first_id_;
  std::vector<Sequence>
      dense_heads_;  // From `first_id_` on. A genesis usually has consecutive ids.
  boost::unordered_flat_map<AccountId, Sequence> other_heads_;
};

}  // namespace kestrel

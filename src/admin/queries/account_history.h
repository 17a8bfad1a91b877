#pragma once

#include <vector>

#include "admin/queries/balance_rollback.h"
#include "admin/queries/cluster_reader.h"

// Reads of an account's past, through every generation whose journal is kept.

namespace kestrel::admin {

/// Returns the sequence before the oldest kept generation.
[[nodiscard]] Sequence get_oldest_sequence(const Genesis& genesis);

/// Returns whether `sequence` follows the end of its generation.
[[nodiscard]] bool is_void_sequence(const Genesis& genesis, Sequence sequence);

/// Returns the account's amounts as of `sequence`, which is at most the snapshot's.
[[nodiscard]] ApiResult<PastAmounts> fetch_past_amounts(ClusterReader& reader,
                                                        const Genesis& genesis,
                                                        const LedgerSnapshot& snapshot,
                                                        Sequence sequence);

struct AccountHistory {
  std::vector<StreamEvent> events;  // Newest first.
  bool is_trimmed = false;          // The journal may lack older ones.
};

[[nodiscard]] ApiResult<AccountHistory> fetch_account_history(ClusterReader& reader,
                                                              const Genesis& genesis,
                                                              const AccountLedger& ledger,
                                                              std::size_t max_count);

}  // namespace kestrel::admin

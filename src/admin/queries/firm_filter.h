#pragma once

#include <optional>
#include <set>
#include <span>
#include <vector>

#include "admin/api/call.h"
#include "stream/firm_history.h"
#include "wire/archive_manifest.h"
#include "wire/order_record.h"

// The argument "firm" selects the events that were made under that firm; see FirmHistory.

namespace kestrel::admin {

/// Returns the ascending accounts that can have events of the firm through `min_sequence`: its
/// current ones and those that have left it. See FirmDirectory for `max_event_count`.
[[nodiscard]] ApiResult<std::vector<AccountId>> list_event_accounts(
    Call& call, FirmId firm_id, Sequence min_sequence,
    std::uint64_t max_event_count = FirmDirectory::kMaxEventCount);

/// Removes the executions and breaks of matches that were made under another firm than `firm_id`.
/// `events` are of accounts from list_event_accounts, and `history` is at least as new as they are.
void remove_foreign_executions(const FirmHistory& history, FirmId firm_id,
                               std::vector<StreamEvent>& events);

/// Selects among order events that have been read. Without the argument "firm", it selects all.
class FirmFilter {
 public:
  /// `account_ids` are from list_event_accounts, at a sequence from after the events were read.
  /// `manifest` is that of the events' generation, or null for the current one.
  [[nodiscard]] static ApiResult<FirmFilter> fetch(
      Call& call, std::vector<AccountId> account_ids,
      std::span<const std::span<const OrderEvent>> event_lists, const ArchiveManifest* manifest);

  [[nodiscard]] bool is_selected(const OrderEvent& event) const;

 private:
  [[nodiscard]] bool is_own_event(const OrderEvent& event) const;

  std::optional<std::vector<AccountId>> account_ids_;
  FirmId firm_id_{};
  FirmHistory history_;  // Of the events' accounts.
  /// It also has the moves that a restore has voided, and can have other ids for the firms.
  FirmHistory archived_history_;
  std::optional<FirmId> archived_firm_id_;
  std::set<Username> foreign_usernames_;
};

}  // namespace kestrel::admin

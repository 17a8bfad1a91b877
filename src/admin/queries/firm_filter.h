#pragma once

#include <optional>
#include <set>
#include <span>
#include <vector>

#include "admin/api/call.h"
#include "admin/queries/archive_description.h"
#include "stream/firm_history.h"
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

/// Returns whether the caller's firm, which has the account now, also had it at `sequence`.
[[nodiscard]] bool was_own_account(const Caller& caller, const FirmHistory& history,
                                   AccountId account_id, Sequence sequence);

/// Selects among order events that have been read. Without the argument "firm", it selects all.
class FirmFilter {
 public:
  using EventLists = std::span<const std::span<const OrderEvent>>;

  /// `account_ids` are from list_event_accounts, at a sequence from after the events were read.
  [[nodiscard]] static ApiResult<FirmFilter> fetch(Call& call, std::vector<AccountId> account_ids,
                                                   EventLists event_lists);
  /// For the events of an earlier generation.
  [[nodiscard]] static ApiResult<FirmFilter> fetch(Call& call, ArchivedFirm firm,
                                                   EventLists event_lists);

  [[nodiscard]] bool is_selected(const OrderEvent& event) const;

 private:
  [[nodiscard]] ApiResult<> load_foreign_usernames(Call& call, EventLists event_lists);
  [[nodiscard]] bool is_own_event(const OrderEvent& event) const;

  std::optional<std::vector<AccountId>> account_ids_;
  FirmId firm_id_{};
  FirmHistory history_;  // Of the events' accounts.
  std::set<Username> foreign_usernames_;
};

}  // namespace kestrel::admin

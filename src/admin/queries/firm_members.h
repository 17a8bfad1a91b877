#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "admin/api/api_result.h"
#include "stream/client/ledger_transfer.h"
#include "stream/event_ring.h"
#include "wire/stream_messages.h"

namespace kestrel::admin {

class Call;

/// Fails for an unknown "firm", and for an "account_id" of another firm.
[[nodiscard]] ApiResult<> check_firm_argument(Call& call);

/// The accounts of one firm.
struct FirmMembers {
  using Pointer = std::shared_ptr<const FirmMembers>;

  /// Returns those of the argument "firm", or null without one.
  [[nodiscard]] static ApiResult<Pointer> fetch(Call& call);

  [[nodiscard]] bool has_account(AccountId id) const { return account_ids.contains(id); }
  [[nodiscard]] bool has_login(const Login& login) const {
    return !login.account_ids.empty() && has_account(login.account_ids.front());
  }

  boost::unordered_flat_set<AccountId> account_ids;
};

/// `account_ids` has usernames, each with an account of the caller's firm that the login has used.
/// Returns those that are another firm's, and none for an operator of the venue.
[[nodiscard]] ApiResult<std::set<Username>> list_foreign_logins(
    Call& call, const std::map<Username, AccountId>& account_ids);

/// The accounts of every firm, which all exports and order queries share. It follows the stream
/// over short distances, and otherwise copies the ledgers. So any number of drop copies load the
/// account services for at most a fifth of the time. Thread-safe.
class FirmDirectory {
 public:
  /// Exceeds what a busy stream adds during a copy, so that an export needs no copy for each page.
  static constexpr std::uint64_t kMaxEventCount = 262'144;

  /// Returns the firm's ascending accounts at `min_sequence` or a later one, which must exist.
  /// Reads at most `max_event_count` events to avoid a copy.
  [[nodiscard]] ApiResult<std::vector<AccountId>> list_accounts(
      Call& call, FirmId firm_id, Sequence min_sequence,
      std::uint64_t max_event_count = kMaxEventCount);
  /// `events` is all of `range`. They save a later call from reading them.
  void add_events(SequenceRange range, EventSpan events);

 private:
  /// `events` follow `sequence_`.
  void apply_events(EventSpan events);
  /// Copies the ledgers, or reads the stream through `min_sequence` if that fails.
  [[nodiscard]] ApiResult<> catch_up(Call& call, Sequence min_sequence);
  [[nodiscard]] ApiResult<> copy_ledgers(Call& call);
  void apply_copy(const LedgerCopy& copy);

  std::timed_mutex mutex_;  // Held during a read or a copy.
  boost::unordered_flat_map<AccountId, FirmId> firm_ids_;
  std::map<FirmId, std::vector<AccountId>> account_ids_;  // Empty if `firm_ids_` has changed.
  std::optional<Sequence> sequence_;
  MonotonicTime copy_time_;        // The earliest for the next copy.
  MonotonicTime copy_retry_time_;  // After a failed copy, only the stream is read until this.
};

}  // namespace kestrel::admin

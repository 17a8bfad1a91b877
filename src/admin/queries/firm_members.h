#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <map>
#include <memory>
#include <mutex>

#include "admin/api/api_result.h"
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

  Sequence sequence{};  // The set reflects at least the events through it.
  boost::unordered_flat_set<AccountId> account_ids;
};

/// Saves an export from copying all ledgers for each page. Thread-safe.
class FirmMemberCache {
 public:
  /// As FirmMembers::fetch, but the result only has to reflect the stream through the page `range`.
  /// `events` is all of that range.
  [[nodiscard]] ApiResult<FirmMembers::Pointer> fetch_for_page(Call& call, SequenceRange range,
                                                               EventSpan events,
                                                               bool is_first_page);

 private:
  struct Entry {
    FirmMembers::Pointer members;
    Sequence sequence{};  // No membership has changed between `members` and it.
  };

  std::mutex mutex_;
  std::map<FirmName, Entry> entries_;
};

/// The accounts of every firm, from a copy of the ledgers that all order queries share. So any
/// number of drop copies load the account services for at most a fifth of the time. Thread-safe.
class FirmDirectory {
 public:
  /// Returns the firm's ascending accounts at `min_sequence` or a later one.
  [[nodiscard]] ApiResult<std::vector<AccountId>> list_accounts(Call& call, FirmId firm_id,
                                                                Sequence min_sequence);

 private:
  std::timed_mutex mutex_;  // Held during a copy.
  std::map<FirmId, std::vector<AccountId>> account_ids_;
  std::optional<Sequence> sequence_;
  MonotonicTime copy_time_;  // The earliest for the next copy.
};

}  // namespace kestrel::admin

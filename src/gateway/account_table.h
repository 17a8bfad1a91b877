#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <map>
#include <span>
#include <vector>

#include "core/account_index_map.h"
#include "gateway/account.h"

namespace kestrel::gateway {

/// Finds accounts by id. It does not own them.
class AccountTable {
 public:
  explicit AccountTable(std::span<const GenesisAccount> genesis_accounts);

  /// No other account with the same id may be current. `account` inherits the rate limiter of the
  /// last one, so that a new login does not refill it.
  void insert(Account& account);
  /// Leaves `account` visible to find_by_epoch only, so that its last responses still arrive.
  void retire(Account& account);
  void erase(Account& account);

  /// Returns the account that has not moved, or null.
  [[nodiscard]] Account* find_current(AccountId account_id) const {
    const AccountIndex index = indexes_.find_index(account_id);
    return index == kNoAccountIndex ? nullptr : current_[index];
  }

  /// Returns the account, moved or not, that has held `epoch`, or null.
  [[nodiscard]] Account* find_by_epoch(AccountId account_id, EpochTag epoch) const {
    Account* const account = find_current(account_id);
    return account != nullptr && account->has_held(epoch) ? account
                                                          : find_retired(account_id, epoch);
  }

  /// Starts loading what applying `events` will touch.
  void prefetch_ledgers(std::span<const StreamEvent> events) const;

  [[nodiscard]] std::vector<AccountId> get_current_ids() const;
  [[nodiscard]] std::size_t get_current_count() const { return current_ids_.size(); }

  /// Makes the next poll retry the held requests and the queries of `account`.
  void mark_changed(Account& account) { changed_.add(account); }
  void drain_changed(auto&& handler) { changed_.drain(handler); }

 private:
  [[nodiscard]] Account* find_retired(AccountId account_id, EpochTag epoch) const;

  AccountIndexMap indexes_;
  std::vector<Account*> current_;           // By AccountIndex; null unless the account is current.
  std::vector<RateLimiter> rate_limiters_;  // By AccountIndex; stale while the account is current.
  boost::unordered_flat_set<AccountId> current_ids_;  // Saves a scan of all accounts.
  std::multimap<AccountId, Account*> retired_;
  WorkList<Account, ChangedTag> changed_;
};

}  // namespace kestrel::gateway

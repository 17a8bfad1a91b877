#include "gateway/account_table.h"

#include <algorithm>

namespace kestrel::gateway {

AccountTable::AccountTable(std::span<const GenesisAccount> genesis_accounts)
    : current_(genesis_accounts.size()), rate_limiters_(genesis_accounts.size()) {
  for (const GenesisAccount& account : genesis_accounts) {
    indexes_.add_account(account.id);
  }
}

void AccountTable::insert(Account& account) {
  const bool is_new = current_ids_.insert(account.id).second;
  KESTREL_ASSERT(is_new, "account {} is already current", account.id);
  if (indexes_.find_index(account.id) == kNoAccountIndex) {
    current_.resize(indexes_.add_account(account.id) + 1);
    rate_limiters_.resize(current_.size());
  }
  const AccountIndex index = indexes_.find_index(account.id);
  current_[index] = &account;
  account.rate_limiter = rate_limiters_[index];
}

void AccountTable::retire(Account& account) {
  erase(account);
  retired_.emplace(account.id, &account);
}

void AccountTable::erase(Account& account) {
  if (find_current(account.id) == &account) {
    const AccountIndex index = indexes_.find_index(account.id);
    current_[index] = nullptr;
    rate_limiters_[index] = account.rate_limiter;
    current_ids_.erase(account.id);
    return;
  }
  const auto [first, last] = retired_.equal_range(account.id);
  const auto entry =
      std::find_if(first, last, [&](const auto& retired) { return retired.second == &account; });
  KESTREL_ASSERT(entry != last, "account {} is not in the table", account.id);
  retired_.erase(entry);
}

void AccountTable::prefetch_ledgers(std::span<const StreamEvent> events) const {
  for (const StreamEvent& event : events) {
    if (const Account* const account = find_current(event.account_id)) {
      prefetch_line(&account->has_ledger);
      prefetch_line(&account->ledger);
    }
  }
}

std::vector<AccountId> AccountTable::get_current_ids() const {
  return {current_ids_.begin(), current_ids_.end()};
}

Account* AccountTable::find_retired(AccountId account_id, EpochTag epoch) const {
  const auto [first, last] = retired_.equal_range(account_id);
  const auto entry = std::find_if(
      first, last, [&](const auto& retired) { return retired.second->has_held(epoch); });
  return entry == last ? nullptr : entry->second;
}

}  // namespace kestrel::gateway

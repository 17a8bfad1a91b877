#include "gateway/account_table.h"

#include <algorithm>

namespace kestrel::gateway {

void AccountTable::insert(Account& account) {
  const bool is_new = current_.emplace(account.id, &account).second;
  KESTREL_ASSERT(is_new, "account {} is already current", account.id);
}

void AccountTable::retire(Account& account) {
  erase(account);
  retired_.emplace(account.id, &account);
}

void AccountTable::erase(Account& account) {
  if (find_current(account.id) == &account) {
    current_.erase(account.id);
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
  std::vector<AccountId> account_ids;
  account_ids.reserve(current_.size());
  for (const auto& [account_id, account] : current_) {
    account_ids.push_back(account_id);
  }
  return account_ids;
}

Account* AccountTable::find_retired(AccountId account_id, Epoch epoch) const {
  const auto [first, last] = retired_.equal_range(account_id);
  const auto entry = std::find_if(
      first, last, [&](const auto& retired) { return retired.second->has_held(epoch); });
  return entry == last ? nullptr : entry->second;
}

}  // namespace kestrel::gateway

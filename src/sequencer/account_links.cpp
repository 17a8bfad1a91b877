#include "sequencer/account_links.h"

namespace kestrel {

AccountLinks::AccountLinks(const Genesis& genesis) {
  for (const Login& login : genesis.logins) {
    for (std::size_t index = 0; login.account_ids.size() > 1 && index < login.account_ids.size();
         ++index) {
      bindings_.emplace_hint(bindings_.end(), login.account_ids[index], login.credential.username,
                             index);
    }
  }
}

// An event changes one index, and the login's size decides whether index 0 counts.
void AccountLinks::apply_binding(const StreamEvent& event, ReferenceData& data) {
  const auto binding = event.get_body<AccountBinding>();
  const auto visit_bindings = [&](auto visit) {
    const Login* const login = data.find_login(binding.username);
    const std::size_t account_count = login == nullptr ? 0 : login->account_ids.size();
    for (const std::uint16_t index : {std::uint16_t{0}, binding.user_ref_index}) {
      if (account_count > 1 && index < account_count && login->account_ids[index] != kNoAccount) {
        visit(Binding{login->account_ids[index], binding.username, index});
      }
    }
  };
  visit_bindings([this](const Binding& entry) { bindings_.erase(entry); });
  data.apply_event(event);
  visit_bindings([this](const Binding& entry) { bindings_.insert(entry); });
}

std::vector<AccountId> AccountLinks::list_linked_accounts(AccountId account_id,
                                                          const ReferenceData& data) const {
  std::set<AccountId> linked_ids{account_id};
  std::set<Username> visited_usernames;
  for (std::vector<AccountId> pending_ids{account_id}; !pending_ids.empty();) {
    const AccountId current_id = pending_ids.back();
    pending_ids.pop_back();
    for (auto binding = bindings_.lower_bound({current_id, Username{}, 0});
         binding != bindings_.end() && std::get<AccountId>(*binding) == current_id; ++binding) {
      if (const auto& username = std::get<Username>(*binding);
          visited_usernames.insert(username).second) {
        for (const AccountId id : data.find_login(username)->account_ids) {
          if (linked_ids.insert(id).second) {
            pending_ids.push_back(id);
          }
        }
      }
    }
  }
  linked_ids.erase(account_id);
  return {linked_ids.begin(), linked_ids.end()};
}

}  // namespace kestrel

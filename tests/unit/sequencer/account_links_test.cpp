#include "sequencer/account_links.h"

#include <gtest/gtest.h>

#include <random>

namespace kestrel {
namespace {

constexpr std::uint32_t kAccountCount = 24;
constexpr std::uint32_t kLoginCount = 8;

Username make_username(std::uint64_t index) {
  return *pad_text<Username>(fmt::format("L{}", index));
}

/// Reads every login until none adds an account.
std::vector<AccountId> scan_linked_accounts(AccountId account_id, const ReferenceData& data) {
  std::set<AccountId> linked_ids{account_id};
  for (std::uint32_t round = 0; round < kLoginCount; ++round) {
    for (const auto& [username, login] : data.get_logins()) {
      if (std::ranges::any_of(login.account_ids,
                              [&](AccountId id) { return linked_ids.contains(id); })) {
        linked_ids.insert(login.account_ids.begin(), login.account_ids.end());
      }
    }
  }
  linked_ids.erase(account_id);
  return {linked_ids.begin(), linked_ids.end()};
}

TEST(AccountLinksTest, IndexEqualsAScanOfAllLoginsAfterEachBinding) {
  std::mt19937_64 random{1};
  Genesis genesis;
  genesis.logins = {{{.username = make_username(0)}, {AccountId{1}}},
                    {{.username = make_username(1)}, {AccountId{1}, AccountId{2}, AccountId{3}}}};
  ReferenceData data{genesis};
  AccountLinks links{genesis};
  for (int step = 0; step < 1'000; ++step) {
    const Username username = make_username(random() % kLoginCount);
    const Login* const login = data.find_login(username);
    const std::size_t size = login == nullptr ? 0 : login->account_ids.size();
    const bool is_removal = size > 0 && random() % 3 == 0;
    const AccountBinding binding{
        username, static_cast<std::uint16_t>(is_removal ? size - 1 : random() % (size + 1)),
        is_removal ? kNoAccount : static_cast<AccountId>(random() % kAccountCount)};
    links.apply_binding(make_event(EventType::kAccountBound, kNoAccount, binding), data);
    for (std::uint32_t id = 0; id < kAccountCount; ++id) {
      ASSERT_EQ(links.list_linked_accounts(AccountId{id}, data),
                scan_linked_accounts(AccountId{id}, data))
          << "account " << id << " at step " << step;
    }
  }
}

}  // namespace
}  // namespace kestrel

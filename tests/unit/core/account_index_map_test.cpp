#include "core/account_index_map.h"

#include <gtest/gtest.h>

#include <vector>

namespace kestrel {
namespace {

TEST(AccountIndexMapTest, NumbersAccountsInInsertionOrder) {
  const std::pair<const char*, std::vector<std::uint32_t>> test_cases[] = {
      {"empty", {}},
      {"consecutive", {5, 6, 7}},
      {"gap that is filled later", {1, 2, 9, 4, 3}},
      {"descending", {7, 6, 0}},
      {"highest id first", {UINT32_MAX - 1, 0, 1}}};
  for (const auto& [name, ids] : test_cases) {
    AccountIndexMap map;
    for (AccountIndex index = 0; index < ids.size(); ++index) {
      EXPECT_EQ(map.find_index(AccountId{ids[index]}), kNoAccountIndex) << name;
      EXPECT_EQ(map.add_account(AccountId{ids[index]}), index) << name;
    }
    for (AccountIndex index = 0; index < ids.size(); ++index) {
      EXPECT_EQ(map.find_index(AccountId{ids[index]}), index) << name;
    }
    EXPECT_EQ(map.find_index(AccountId{8}), kNoAccountIndex) << name;
  }
}

}  // namespace
}  // namespace kestrel

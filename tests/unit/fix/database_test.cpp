#include "fix/database.h"

#include <gtest/gtest.h>

#include "support/scratch_files.h"

namespace kestrel::fix {
namespace {

using DatabaseTest = ScratchFilesTest;

TEST_F(DatabaseTest, NeedsNoTemporaryDirectory) {
  const auto database = Database::open(directory_, Database::Durability::kWrite).value();
  const auto count_descriptors = [] {
    return std::ranges::distance(std::filesystem::directory_iterator{"/proc/self/fd"});
  };
  database->execute_statement("SELECT 1 FROM logins");
  const auto initial_count = count_descriptors();
  auto max_count = initial_count;
  // SQLite keeps the 20 MB of distinct values in a temporary table, as it does a reset's reports.
  database->query_rows(
      "WITH RECURSIVE numbers(number) AS (SELECT 1 UNION ALL SELECT number + 1 FROM numbers "
      "WHERE number < 200) SELECT DISTINCT randomblob(100000) FROM numbers",
      [&](SQLite::Statement&) { max_count = std::max(max_count, count_descriptors()); });
  ASSERT_TRUE(database->commit());
  EXPECT_EQ(max_count, initial_count);
}

}  // namespace
}  // namespace kestrel::fix

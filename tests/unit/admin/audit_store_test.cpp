#include "admin/audit_store.h"

#include <gmock/gmock.h>

#include <fstream>

#include "support/scratch_files.h"

namespace kestrel::admin {
namespace {

using testing::ElementsAre;

class AuditStoreTest : public ScratchFilesTest {
 protected:
  std::unique_ptr<AuditStore> open_store(const char* directory_name, const char* file_name) {
    return AuditStore::open(directory_ / directory_name, file_name).value();
  }

  static std::vector<std::string> read_outcomes(const AuditStore& store, std::size_t limit = 1000,
                                                const Json& filter = Json::object()) {
    std::vector<std::string> outcomes;
    const auto records = store.read_records(filter, limit);
    for (const Json& record : records.value()) {
      outcomes.push_back(record.at("outcome"));
    }
    return outcomes;
  }
};

TEST_F(AuditStoreTest, OutcomeSupersedesItsAttemptAndFilterMatchesWholeValues) {
  const auto store = open_store("a", "a.jsonl");
  ASSERT_TRUE(store->write_record(1, {{"time", "1"}, {"account_id", 7}, {"outcome", "unknown"}}));
  ASSERT_TRUE(store->write_record(2, {{"time", "2"}, {"account_id", 77}, {"outcome", "unknown"}}));
  ASSERT_TRUE(store->write_record(1, {{"time", "1"}, {"account_id", 7}, {"outcome", "applied"}}));
  EXPECT_THAT(read_outcomes(*store), ElementsAre("applied", "unknown"));
  EXPECT_THAT(read_outcomes(*store, 10, {{"account_id", 7}}), ElementsAre("applied"));
}

TEST_F(AuditStoreTest, AccountFilterMatchesTheAccountsOfALogin) {
  const auto store = open_store("a", "a.jsonl");
  for (const std::string account_ids : {R"(["1","7"])", "[7]", "7", R"(["77",null])"}) {
    const std::uint64_t number = store->allocate_number();
    ASSERT_TRUE(
        store->write_record(number, {{"time", std::to_string(number)},
                                     {"arguments", {{"account_ids", Json::parse(account_ids)}}},
                                     {"outcome", account_ids}}));
  }
  EXPECT_THAT(read_outcomes(*store, 10, {{"account_id", 7}}),
              ElementsAre(R"(["1","7"])", "[7]", "7"));
}

TEST_F(AuditStoreTest, RestartDropsOnlyATornLastLine) {
  ASSERT_TRUE(open_store("a", "a.jsonl")->write_record(1, {{"time", "1"}, {"outcome", "first"}}));
  std::ofstream{directory_ / "a/a.jsonl", std::ios::app} << R"({"time":"2","outc)";
  const auto store = open_store("a", "b.jsonl");
  ASSERT_TRUE(store->write_record(1, {{"time", "3"}, {"outcome", "second"}}));
  EXPECT_THAT(read_outcomes(*store), ElementsAre("first", "second"));
  EXPECT_THAT(read_outcomes(*store, 1), ElementsAre("second"));
}

TEST_F(AuditStoreTest, CorruptLineIsAnErrorAndNotAnOmission) {
  ASSERT_TRUE(open_store("a", "a.jsonl")->write_record(1, {{"time", "1"}}));
  std::ofstream{directory_ / "a/a.jsonl", std::ios::app} << "corrupt\n";
  EXPECT_FALSE(open_store("a", "b.jsonl")->read_records(Json::object(), 10));
}

TEST_F(AuditStoreTest, CopiesSeveralChunksAndIgnoresRepeatedOnes) {
  const auto source = open_store("a", "a.jsonl");
  const auto copy = open_store("b", "b.jsonl");
  std::vector<std::string> expected_outcomes;
  for (char letter = 'a'; letter < 'k'; ++letter) {
    const std::string& outcome = expected_outcomes.emplace_back(300'000, letter);
    ASSERT_TRUE(
        source->write_record(letter, {{"time", outcome.substr(0, 1)}, {"outcome", outcome}}));
  }
  while (copy->get_file_sizes() != source->get_file_sizes()) {
    const std::uint64_t offset = copy->get_file_sizes()["a.jsonl"];
    const std::string lines = source->read_lines("a.jsonl", offset).value();
    ASSERT_TRUE(copy->copy_lines("a.jsonl", offset, lines));
    ASSERT_TRUE(copy->copy_lines("a.jsonl", offset, lines));
  }
  EXPECT_TRUE(read_outcomes(*copy) == expected_outcomes);
}

TEST_F(AuditStoreTest, RefusesNamesOutsideItsDirectory) {
  ASSERT_TRUE(open_store("b", "b.jsonl")->write_record(1, {{"time", "1"}}));
  const auto store = open_store("a", "a.jsonl");
  EXPECT_FALSE(store->read_lines("../b/b.jsonl", 0));
  EXPECT_FALSE(store->copy_lines("../b/b.jsonl", 0, "{}\n"));
}

}  // namespace
}  // namespace kestrel::admin

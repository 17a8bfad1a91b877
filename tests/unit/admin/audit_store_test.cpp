#include "admin/audit/audit_store.h"

#include <gmock/gmock.h>

#include <fstream>
#include <random>

#include "support/scratch_files.h"
#include "wire/sequencer_messages.h"

namespace kestrel::admin {
namespace {

using testing::ElementsAre;

class AuditStoreTest : public ScratchFilesTest {
 protected:
  std::unique_ptr<AuditStore> open_store(const char* directory_name, const char* file_name) {
    return AuditStore::open(directory_ / directory_name, file_name).value();
  }

  static Result<> write_record(AuditStore& store, std::uint64_t number, Json record) {
    store.append_record(number, std::move(record));
    return store.sync_own_file();
  }

  static void copy_own_file(const AuditStore& source, AuditStore& destination) {
    const std::string& name = source.get_own_file_name();
    const std::uint64_t offset = destination.get_file_sizes()[name];
    ASSERT_TRUE(destination.copy_lines(name, offset, source.read_lines(name, offset).value()));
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

TEST_F(AuditStoreTest, LineOfTheLargestImportIsCopiedAndRecovered) {
  const std::string padding(kMaxAdminBatchSize * std::size("4294967295"), '1');
  const auto source = open_store("a", "a.jsonl");
  auto destination = open_store("b", "b.jsonl");
  ASSERT_TRUE(write_record(*source, 1, {{"time", "1"}, {"outcome", "first"}, {"text", padding}}));
  ASSERT_NO_FATAL_FAILURE(copy_own_file(*source, *destination));

  destination.reset();
  std::ofstream{directory_ / "b" / "a.jsonl", std::ios::app} << padding;  // A torn line.
  destination = open_store("b", "c.jsonl");
  EXPECT_EQ(destination->get_file_sizes(), source->get_file_sizes());
  ASSERT_TRUE(write_record(*destination, 1, {{"time", "0"}, {"outcome", "second"}}));
  EXPECT_THAT(read_outcomes(*destination), ElementsAre("first", "second"));
}

TEST_F(AuditStoreTest, ActionWithoutAnEventIsListedAtItsCompletion) {
  const auto store = open_store("a", "a.jsonl");
  for (const std::uint64_t sequence : {5, 0}) {
    ASSERT_TRUE(write_record(*store, store->allocate_number(),
                             {{"time", "1"}, {"outcome", "applied"}, {"sequence", sequence}}));
  }
  EXPECT_EQ(store->read_records(Json::object(), 1).value().at(0).at("sequence"), 0);
}

TEST_F(AuditStoreTest, OutcomeSupersedesItsAttemptAndFilterMatchesWholeValues) {
  const auto store = open_store("a", "a.jsonl");
  ASSERT_TRUE(write_record(*store, 1, {{"time", "1"}, {"account_id", 7}, {"outcome", "unknown"}}));
  ASSERT_TRUE(write_record(*store, 2, {{"time", "2"}, {"account_id", 77}, {"outcome", "unknown"}}));
  ASSERT_TRUE(write_record(*store, 1, {{"time", "1"}, {"account_id", 7}, {"outcome", "applied"}}));
  EXPECT_THAT(read_outcomes(*store), ElementsAre("unknown", "applied"));
  EXPECT_THAT(read_outcomes(*store, 10, {{"account_id", 7}}), ElementsAre("applied"));
}

TEST_F(AuditStoreTest, AccountFilterMatchesTheAccountsOfALogin) {
  const auto store = open_store("a", "a.jsonl");
  for (const std::string account_ids : {R"(["1","7"])", "[7]", "7", R"(["77",null])"}) {
    const std::uint64_t number = store->allocate_number();
    ASSERT_TRUE(write_record(*store, number,
                             {{"time", std::to_string(number)},
                              {"arguments", {{"account_ids", Json::parse(account_ids)}}},
                              {"outcome", account_ids}}));
  }
  EXPECT_THAT(read_outcomes(*store, 10, {{"account_id", 7}}),
              ElementsAre(R"(["1","7"])", "[7]", "7"));
}

TEST_F(AuditStoreTest, RestartDropsOnlyATornLastLine) {
  ASSERT_TRUE(write_record(*open_store("a", "a.jsonl"), 1, {{"time", "1"}, {"outcome", "first"}}));
  std::ofstream{directory_ / "a/a.jsonl", std::ios::app} << R"({"time":"2","outc)";
  const auto store = open_store("a", "b.jsonl");
  ASSERT_TRUE(write_record(*store, 1, {{"time", "3"}, {"outcome", "second"}}));
  EXPECT_THAT(read_outcomes(*store), ElementsAre("first", "second"));
  EXPECT_THAT(read_outcomes(*store, 1), ElementsAre("second"));
}

TEST_F(AuditStoreTest, CorruptLineIsAnErrorAndNotAnOmission) {
  ASSERT_TRUE(write_record(*open_store("a", "a.jsonl"), 1, {{"time", "1"}}));
  std::ofstream{directory_ / "a/a.jsonl", std::ios::app} << "corrupt\n";
  EXPECT_FALSE(open_store("a", "b.jsonl")->read_records(Json::object(), 10));
}

TEST_F(AuditStoreTest, EveryFlippedBitInvalidatesALine) {
  const auto store = open_store("a", "a.jsonl");
  store->append_record(1, {{"time", "1"}, {"outcome", "applied"}});
  const std::string line = store->read_lines("a.jsonl", 0).value();
  EXPECT_TRUE(AuditStore::is_valid_line(line));
  for (std::size_t bit = 0; bit < 8 * line.size(); ++bit) {
    std::string corrupt_line = line;
    corrupt_line[bit / 8] = static_cast<char>(line[bit / 8] ^ (1 << (bit % 8)));
    EXPECT_FALSE(AuditStore::is_valid_line(corrupt_line)) << corrupt_line;
    EXPECT_FALSE(store->copy_lines("b.jsonl", 0, corrupt_line)) << corrupt_line;
  }
}

TEST_F(AuditStoreTest, KnownOutcomeInAnyFileSupersedesAnUnknownOne) {
  const auto first = open_store("a", "a.jsonl");
  const auto second = open_store("b", "b.jsonl");
  second->append_record(1, {{"time", "1"}, {"attempt", {7}}, {"outcome", "applied"}});
  copy_own_file(*second, *first);
  first->append_record(1, {{"time", "1"}, {"attempt", {7}}, {"outcome", "unknown"}});
  first->append_record(2, {{"time", "2"}, {"attempt", {8}}, {"outcome", "refused"}});
  EXPECT_THAT(read_outcomes(*first), ElementsAre("applied", "refused"));
}

TEST_F(AuditStoreTest, CopiesSeveralChunksAndIgnoresRepeatedOnes) {
  const auto source = open_store("a", "a.jsonl");
  const auto copy = open_store("b", "b.jsonl");
  std::vector<std::string> expected_outcomes;
  for (char letter = 'a'; letter < 'k'; ++letter) {
    const std::string& outcome = expected_outcomes.emplace_back(300'000, letter);
    ASSERT_TRUE(
        write_record(*source, letter, {{"time", outcome.substr(0, 1)}, {"outcome", outcome}}));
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
  ASSERT_TRUE(write_record(*open_store("b", "b.jsonl"), 1, {{"time", "1"}}));
  const auto store = open_store("a", "a.jsonl");
  EXPECT_FALSE(store->read_lines("../b/b.jsonl", 0));
  EXPECT_FALSE(store->copy_lines("../b/b.jsonl", 0, "{}\n"));
}

TEST_F(AuditStoreTest, OrderIgnoresTheWallClock) {
  const auto first = open_store("a", "a.jsonl");
  const auto second = open_store("b", "b.jsonl");
  const auto isolated = open_store("c", "c.jsonl");
  first->append_record(1, {{"time", "9"}, {"outcome", "deposit"}, {"sequence", 5}});
  first->append_record(2, {{"time", "8"}, {"outcome", "refusal"}});
  copy_own_file(*first, *second);
  second->append_record(1, {{"time", "7"}, {"outcome", "later refusal"}});
  isolated->append_record(1, {{"time", "6"}, {"outcome", "kill"}, {"sequence", 6}});
  copy_own_file(*isolated, *second);
  EXPECT_THAT(read_outcomes(*second), ElementsAre("deposit", "refusal", "later refusal", "kill"));
  ASSERT_TRUE(second->sync_own_file());

  const auto restarted = open_store("b", "d.jsonl");
  restarted->append_record(1, {{"time", "5"}, {"outcome", "newest"}});
  EXPECT_THAT(read_outcomes(*restarted, 2), ElementsAre("kill", "newest"));
}

TEST_F(AuditStoreTest, LateOutcomeIsListedAtItsSequence) {
  const auto store = open_store("a", "a.jsonl");
  store->append_record(1, {{"time", "1"}, {"attempt", {1}}, {"outcome", "unknown"}});
  store->append_record(2, {{"time", "2"}, {"outcome", "applied"}, {"sequence", 3}});
  store->append_record(3,
                       {{"time", "1"}, {"attempt", {1}}, {"outcome", "applied"}, {"sequence", 1}});
  store->append_record(4, {{"time", "3"}, {"outcome", "duplicate"}, {"sequence", 1}});
  const auto records = store->read_records(Json::object(), 10).value();
  std::vector<Json> times;
  std::ranges::transform(records, std::back_inserter(times),
                         [](const Json& record) { return record.at("time"); });
  EXPECT_THAT(times, ElementsAre("1", "2", "3"));
}

TEST_F(AuditStoreTest, EveryLimitGivesASuffixOfTheWholeList) {
  std::mt19937 random{1};
  const std::array stores{open_store("a", "a.jsonl"), open_store("b", "b.jsonl")};
  std::vector<Json> open_records;
  const auto append_record = [&](const Json& record) {
    const std::size_t index = random() % 2;
    stores[index]->append_record(stores[index]->allocate_number(), record);
    copy_own_file(*stores[index], *stores[1 - index]);
  };
  constexpr std::size_t kAttemptCount = 60;
  for (std::size_t index = 1; index <= kAttemptCount; ++index) {
    Json record{{"time", std::to_string(index)}, {"attempt", {index}}, {"outcome", "unknown"}};
    append_record(record);
    record.update(random() % 4 == 0 ? Json{{"outcome", "refused"}}
                                    : Json{{"outcome", "applied"}, {"sequence", index}});
    open_records.insert(open_records.end(), 1 + random() % 2, record);
    if (random() % 8 == 0 || index == kAttemptCount) {
      std::ranges::shuffle(open_records, random);
      std::ranges::for_each(std::exchange(open_records, {}), append_record);
    }
  }
  const auto records = stores[0]->read_records(Json::object(), 1000).value();
  ASSERT_EQ(records.size(), kAttemptCount);
  for (std::size_t limit = 0; limit <= kAttemptCount; ++limit) {
    EXPECT_EQ(stores[0]->read_records(Json::object(), limit).value(),
              std::vector(records.end() - limit, records.end()))
        << limit;
  }
}

TEST_F(AuditStoreTest, RecordsOfVersion1PrecedeAllOthers) {
  write_file("old-0.jsonl", R"({"time":"9","outcome":"second","sequence":7,"number":1,"version":1})"
                            "\n");
  write_file("old-1.jsonl", R"({"time":"8","outcome":"first","number":1,"version":1})"
                            "\n");
  const auto store = open_store("", "a.jsonl");
  store->append_record(1, {{"time", "1"}, {"outcome", "third"}});
  EXPECT_THAT(read_outcomes(*store), ElementsAre("first", "second", "third"));
}

TEST_F(AuditStoreTest, RecordReachesAPeerWhileTheDiskFailsAndTheDiskAfterwards) {
  const auto store = open_store("a", "a.jsonl");
  const auto peer = open_store("b", "b.jsonl");
  ASSERT_TRUE(write_record(*store, 1, {{"time", "1"}, {"outcome", "unknown"}}));
  copy_own_file(*store, *peer);
  std::filesystem::rename(directory_ / "a", directory_ / "moved");
  EXPECT_FALSE(write_record(*store, 1, {{"time", "1"}, {"outcome", "applied"}}));
  copy_own_file(*store, *peer);
  EXPECT_THAT(read_outcomes(*peer), ElementsAre("applied"));

  std::filesystem::rename(directory_ / "moved", directory_ / "a");
  ASSERT_TRUE(store->sync_own_file());
  EXPECT_THAT(read_outcomes(*open_store("a", "c.jsonl")), ElementsAre("applied"));
}

}  // namespace
}  // namespace kestrel::admin

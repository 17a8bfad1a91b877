#include "checker/verify.h"

#include <gmock/gmock.h>

#include "scenario.h"

namespace kestrel::history {
namespace {

void invert_byte(const std::filesystem::path& path, std::streamoff offset) {
  std::fstream file{path, std::ios::binary | std::ios::in | std::ios::out};
  const int value = file.seekg(offset).get();
  file.seekp(offset).put(static_cast<char>(~value));
}

TEST_P(Scenario, RecordedHistoryGivesTheSameResult) {
  ASSERT_TRUE(checker_->record_history(directory_));
  log_in();
  get_shard().on_withdrawal_request(kAccount, Money{1});
  refuse_order(1, {1, 1'000});
  refuse_order(2, {1, 999});
  for (std::uint32_t id = 3; id < 3 + kBalance; ++id) {
    accept_order(id, {});
    execute_trade(make_trade(id, 1, 1));
  }
  get_shard().on_session_end(session_id_);
  log_in();
  accept_order(2'000, {});
  receive_cancel(2'000, 1);
  get_shard().on_quiescence();
  receive_balance(kBalance, 0, kBalance);
  const CheckResult result =
      expect_findings({{Promise::kExposure, "order 2000"}, {Promise::kNoWrongRefusal, "order 2:"}});

  EXPECT_EQ(verify_history(directory_).value(), result);
}

TEST_P(Scenario, EveryDamagedByteAndTruncationIsAnError) {
  ASSERT_TRUE(checker_->record_history(directory_));
  log_in();
  accept_order(1, {});
  expect_findings({});

  for (const auto& path : {get_log_path(directory_), get_client_path(directory_, 1)}) {
    for (std::uintmax_t offset = 0; offset < file_size(path); ++offset) {
      invert_byte(path, offset);
      ASSERT_FALSE(verify_history(directory_)) << path << " at offset " << offset;
      invert_byte(path, offset);
    }
  }
  ASSERT_TRUE(verify_history(directory_));
  const auto path = get_client_path(directory_, 1);
  while (file_size(path) > 0) {
    resize_file(path, file_size(path) - 1);
    const auto result = verify_history(directory_);
    ASSERT_FALSE(result) << "size " << file_size(path);
    EXPECT_THAT(result.error().message, testing::HasSubstr("clients-1.history"));
  }
}

TEST_P(Scenario, GenesisAmountOutOfRangeIsAnError) {
  for (const Money amount : {Money{INT64_MIN}, Money{-1}, kMaxBalance + Money{1}}) {
    std::filesystem::remove_all(directory_);
    Checker checker{{.accounts = {{.balance = Money{1}}}}};
    ASSERT_TRUE(checker.record_history(directory_));
    ASSERT_TRUE(checker.finish_checks());
    std::filesystem::remove(get_log_path(directory_));
    HistoryWriter writer;
    ASSERT_TRUE(writer.open_file(get_log_path(directory_)));
    writer.write_record({RecordType::kAccount, 0, to_bytes(AccountConfig{.filled = amount})});
    writer.write_record({RecordType::kConfig, 0, to_bytes(ConfigRecord{Sequence{}, 1, 1, 1})});
    ASSERT_TRUE(writer.close_file());

    const auto result = verify_history(directory_);
    ASSERT_FALSE(result) << amount.units;
    EXPECT_THAT(result.error().message, testing::HasSubstr("invalid balance 0 or filled"));
  }
}

TEST_P(Scenario, ExistingHistoryIsNotOverwritten) {
  ASSERT_TRUE(checker_->record_history(directory_));
  expect_findings({});
  reset_checker();

  EXPECT_FALSE(checker_->record_history(directory_));
  EXPECT_TRUE(verify_history(directory_));
}

}  // namespace
}  // namespace kestrel::history

#include "sequencer/request_log.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <random>
#include <utility>
#include <vector>

namespace kestrel {
namespace {

using enum RequestStatus;

CompletedRequest make_request(std::uint64_t id, int date = 0) {
  return {.request_id = RequestId{id}, .request_date = Date(date), .request_id_high = 1};
}

TEST(RequestLogTest, IdsDifferInEitherHalfUnlessTheOutcomeIsConverted) {
  const RequestLog log{{.completed_requests = {make_request(1), {.request_id = RequestId{2}}}}};
  EXPECT_NE(log.find_request(make_request(1)), nullptr);
  EXPECT_EQ(log.find_request({.request_id = RequestId{1}, .request_id_high = 2}), nullptr);
  EXPECT_NE(log.find_request(make_request(2)), nullptr);
}

TEST(RequestLogTest, FullTableRefusesOnlyItsOwnKindAndEvictsNothing) {
  RequestLog log{{}, 2};
  log.add_request(make_request(1));
  EXPECT_EQ(log.check_new_id(make_request(2)), kOk);
  log.add_request(make_request(2));
  EXPECT_EQ(log.check_new_id(make_request(3)), kRequestTableFull);
  log.add_request(make_request(3));  // A kill.
  EXPECT_NE(log.find_request(make_request(1)), nullptr);
  EXPECT_NE(log.find_request(make_request(3)), nullptr);

  EXPECT_EQ(log.check_new_id(make_request(4, 100)), kOk);
  log.add_request(make_request(4, 100));
  log.add_request(make_request(5, 100));
  EXPECT_EQ(log.check_new_id(make_request(6, 130)), kRequestTableFull);
  EXPECT_EQ(log.check_new_id(make_request(6, 131)), kOk);
}

/// Expected to fail: request-id-capacity in journal/bugs.
TEST(RequestLogTest, KnownBugChosenIdIsAcceptedAfterTheCapacity) {
  RequestLog log{{}, 1};
  log.add_request(make_request(1));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(log.check_new_id(make_request(2)), kOk), "kOk");
}

TEST(RequestLogTest, FrozenFilterRefusesOnlyTransfersWithChosenIds) {
  const RequestLog log{{.expired_transfer_filter = {UINT64_MAX}}};
  EXPECT_EQ(log.check_new_id({.is_transfer = true}), kRequestIdExpired);
  EXPECT_EQ(log.check_new_id({.is_transfer = true, .request_date = Date{1}}), kOk);
  EXPECT_EQ(log.check_new_id({}), kOk);
}

/// Returns a log of capacity 4 after the kills 1 to `kill_count`, all on day 100.
RequestLog make_log_of_kills(std::uint64_t kill_count) {
  RequestLog log{{}, 4};
  for (std::uint64_t id = 1; id <= kill_count; ++id) {
    CompletedRequest kill{.request_id = RequestId{id}};
    kill.request_date = log.select_storage_date(kill, Date{100});
    log.add_request(kill, true);
  }
  return log;
}

TEST(RequestLogTest, KillsBeyondTheChosenCapacityUseHalfOfTheDatedCapacity) {
  const RequestLog log = make_log_of_kills(20);
  for (std::uint64_t id = 1; id <= 10; ++id) {
    const CompletedRequest* kill = log.find_request({.request_id = RequestId{id}});
    ASSERT_NE(kill, nullptr) << id;
    EXPECT_EQ(kill->request_date, id <= 8 ? Date{} : Date{100});
  }
  EXPECT_EQ(log.check_new_id(make_request(21, 100)), kOk);
}

TEST(RequestLogTest, KnownBugKillBeyondBothCapacitiesIsStored) {
  const bool is_stored =
      make_log_of_kills(11).find_request({.request_id = RequestId{11}}) != nullptr;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_stored), "is_stored");
}

TEST(RequestLogTest, KnownBugNewTransferIdThatMatchesTheFrozenFilterIsAccepted) {
  const RequestLog log{{.expired_transfer_filter = {UINT64_MAX}}};
  const RequestStatus status = log.check_new_id({.request_id = RequestId{7}, .is_transfer = true});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, kOk), "kOk");
}

TEST(RequestLogTest, ClockThatWasAheadNeitherDropsNorExpiresCurrentIds) {
  RequestLog log{{}};
  log.add_request(make_request(1, 100), true);
  log.add_request(make_request(2, 140), true);
  EXPECT_EQ(log.check_new_id(make_request(3, 100)), kRequestIdExpired);  // By the sender's clock.
  Genesis genesis;
  log.copy_to_genesis(genesis, Date{100});
  const RequestLog next_log{genesis};
  for (const RequestLog* each_log : {&std::as_const(log), &next_log}) {
    EXPECT_NE(each_log->find_request(make_request(1, 100)), nullptr);
    EXPECT_NE(each_log->find_request(make_request(2, 140)), nullptr);
    EXPECT_EQ(each_log->check_new_id(make_request(3, 100), true), kOk);
  }
}

TEST(RequestLogTest, DroppedIdIsExpiredWhateverTheSendersClockSays) {
  RequestLog log{{}, 1};
  log.add_request(make_request(1, 100), true);
  log.add_request(make_request(2, 140), true);
  EXPECT_EQ(log.find_request(make_request(1, 100)), nullptr);
  EXPECT_EQ(log.check_new_id(make_request(1, 100), true), kRequestIdExpired);
}

TEST(RequestLogTest, EveryUsedIdIsFoundOrExpiredAndTheStateStopsGrowing) {
  std::mt19937_64 random{1};
  RequestLog log{{}};
  std::vector<CompletedRequest> used_requests;
  for (int day = 100; day < 300; ++day) {
    for (int count = 0; count < 10; ++count) {
      const auto request = make_request(used_requests.size(), day - static_cast<int>(random() % 3));
      ASSERT_EQ(log.check_new_id(request), kOk);
      log.add_request(used_requests.emplace_back(request));
    }
    if (day % 70 == 0) {
      Genesis genesis;
      log.copy_to_genesis(genesis);
      log = RequestLog{genesis};
    }
    const ByteBuffer checkpoint = serialize_state(log);
    ASSERT_LE(checkpoint.size(), 34 * 10 * (sizeof(CompletedRequest) + 8));
    Bytes bytes = checkpoint;
    log.load_state(bytes);
    for (const CompletedRequest& request : used_requests) {
      const bool may_be_expired = to_underlying(request.request_date) + 30 < day;
      ASSERT_TRUE(log.find_request(request) != nullptr ||
                  (may_be_expired && log.check_new_id(request) == kRequestIdExpired));
    }
  }
}

}  // namespace
}  // namespace kestrel

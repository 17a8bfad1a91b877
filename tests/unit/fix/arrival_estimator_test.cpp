#include "fix/arrival_estimator.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <vector>

#include "fix/reports.h"

namespace kestrel::fix {
namespace {

using testing::ElementsAre;

/// The parameter is the offset of the client's clock. Times are milliseconds since the connect.
class ArrivalEstimatorTest : public testing::TestWithParam<int> {
 protected:
  static ClockReading make_time(int time_ms) {
    return {.monotonic = MonotonicTime{1h + time_ms * 1ms},
            .wall = WallTime{500'000h + time_ms * 1ms}};
  }

  /// Returns the arrival times of one read, whose messages were sent at `sending_times_ms`.
  std::vector<std::int64_t> read_messages(const std::vector<int>& sending_times_ms,
                                          int receive_time_ms, SocketRead read = {}) {
    std::vector<InboundMessage> messages;
    for (const int time_ms : sending_times_ms) {
      const std::string text = format_timestamp(make_time(time_ms + GetParam()).wall);
      messages.push_back({.text = "\00152=" + text.substr(0, timestamp_size_) + "\001"});
    }
    read.time = make_time(receive_time_ms).monotonic;
    read.receive_time = make_time(receive_time_ms).wall;
    estimator_.set_arrival_times(read, messages);
    last_message_ = messages.back();
    std::vector<std::int64_t> times(messages.size());
    std::ranges::transform(messages, times.begin(), [](const InboundMessage& message) {
      return (message.arrival_time - make_time(0).wall) / 1ms;
    });
    return times;
  }

  /// Also outlasts the uncertainty of the first message's offset.
  void establish_offset(int step_ms) {
    read_messages({step_ms - 9990}, -9990);
    read_messages({step_ms + 10}, 10);
  }

  InboundMessage last_message_;
  std::size_t timestamp_size_ = std::string::npos;
  ArrivalEstimator estimator_{make_time(0)};
};

INSTANTIATE_TEST_SUITE_P(ClockOffsets, ArrivalEstimatorTest, testing::Values(-60'000, 0, 60'000));

TEST_P(ArrivalEstimatorTest, LaterMessageDoesNotHideAWait) {
  EXPECT_THAT(read_messages({100, 700, 900}, 900), ElementsAre(99, 699, 900));
}

TEST_P(ArrivalEstimatorTest, WholeSecondsNeverGiveTooLateATime) {
  timestamp_size_ = 17;
  EXPECT_THAT(read_messages({3000, 4999, 5999}, 5999), ElementsAre(2999, 3999, 5999));
}

TEST_P(ArrivalEstimatorTest, NoMessagePrecedesAnEmptySocket) {
  timestamp_size_ = 17;
  estimator_.on_socket_empty(make_time(5490));
  EXPECT_THAT(read_messages({5500, 5500}, 5500), ElementsAre(5490, 5500));
}

TEST_P(ArrivalEstimatorTest, MalformedSendingTimeGivesTheEarliestTime) {
  timestamp_size_ = 5;
  EXPECT_THAT(read_messages({500, 900}, 900), ElementsAre(0, 900));
}

TEST_P(ArrivalEstimatorTest, TimestampOfLaterInputIsOnlyABound) {
  EXPECT_THAT(read_messages({100}, 900, {.has_trailing_input = true}), ElementsAre(0));
  EXPECT_THAT(read_messages({200}, 900, {.is_full = true}), ElementsAre(99));
}

TEST_P(ArrivalEstimatorTest, BacklogIncludesTheSendBufferUntilItsTimeout) {
  read_messages({10}, 10);
  EXPECT_THAT(read_messages({100}, 9000, {.is_full = true}), ElementsAre(99));
  estimator_.on_socket_empty(make_time(9010));
  EXPECT_THAT(read_messages({200, 8000}, 9050), ElementsAre(199, 7999));
  EXPECT_THAT(read_messages({14'000}, 14'000), ElementsAre(14'000));
}

TEST_P(ArrivalEstimatorTest, BurstThatIsReadAtOnceIsNoBacklog) {
  timestamp_size_ = 17;
  for (const int time_ms : {900, 1900}) {
    estimator_.on_socket_empty(make_time(time_ms - 10));
    EXPECT_THAT(read_messages({time_ms}, time_ms, {.is_full = true}), ElementsAre(time_ms - 10));
  }
}

TEST_P(ArrivalEstimatorTest, TimeAdvancesInABacklogThatStartsWithTheFirstRead) {
  read_messages({0, 1}, 1, {.is_full = true});
  for (int time_ms = 1000; time_ms < 200'000; time_ms += 1000) {
    ASSERT_THAT(read_messages({time_ms}, time_ms, {.is_full = true}), ElementsAre(time_ms - 1));
  }
}

TEST_P(ArrivalEstimatorTest, NetworkDelayIsSubtractedEvenIfItExceedsTheOffsetWindow) {
  read_messages({10}, 10);
  estimator_.on_socket_empty(make_time(99'990));
  EXPECT_THAT(read_messages({100, 200}, 100'000), ElementsAre(99, 199));
  EXPECT_THAT(read_messages({70'000}, 100'001), ElementsAre(69'999));
  EXPECT_THAT(read_messages({80'000, 100'002}, 100'002), ElementsAre(79'999, 100'002));
}

TEST_P(ArrivalEstimatorTest, NetworkDelayWithWholeSecondsGivesTheLowerBoundFromTwoSeconds) {
  timestamp_size_ = 17;
  read_messages({999}, 999);
  EXPECT_THAT(read_messages({2000}, 5000), ElementsAre(1999));
  EXPECT_THAT(read_messages({6000}, 8500), ElementsAre(7999));
}

TEST_P(ArrivalEstimatorTest, ExactTimestampReplacesTheOffsetOfAClockThatWasSet) {
  read_messages({5010}, 10);
  read_messages({20}, 20);  // Of the step, the 10 ms between the messages may be a network delay.
  EXPECT_THAT(read_messages({700, 900}, 900), ElementsAre(689, 889));
}

TEST_P(ArrivalEstimatorTest, ClockStepDoesNotHideANetworkDelay) {
  read_messages({1510}, 10);
  EXPECT_THAT(read_messages({100}, 5000), ElementsAre(testing::Le(100)));
}

TEST_P(ArrivalEstimatorTest, ClockStepBetweenDistantMessagesCountsAsADelayForTwoWindows) {
  read_messages({5010}, 10);
  EXPECT_THAT(read_messages({30'000}, 30'000), ElementsAre(24'999));
  for (const int time_ms : {61'000, 62'000, 122'000}) {
    read_messages({time_ms}, time_ms);
  }
  EXPECT_THAT(read_messages({122'700, 122'900}, 122'900), ElementsAre(122'699, 122'900));
}

TEST_P(ArrivalEstimatorTest, WholeSecondsWithAZeroFractionAreNoDelay) {
  read_messages({0}, 0);
  EXPECT_THAT(read_messages({1000}, 1900), ElementsAre(1900));
}

TEST_P(ArrivalEstimatorTest, ZeroFractionAfterAnyOtherHasMillisecondResolution) {
  read_messages({10}, 10);
  EXPECT_THAT(read_messages({1000}, 1900), ElementsAre(999));
}

TEST_P(ArrivalEstimatorTest, SendingTimesACenturyApartDoNotOverflowTheOffset) {
  read_messages({10}, 10);
  read_messages({61'000}, 61'000);  // Starts the second window.
  for (int pair_count = 1; pair_count <= 10; ++pair_count) {
    std::vector<InboundMessage> messages{{.text = "\00152=20991231-23:59:59.999\001"},
                                         {.text = "\00152=20000101-00:00:00.000\001"}};
    const int time_ms = 61'000 + 1000 * pair_count;
    const ClockReading now = make_time(time_ms);
    estimator_.set_arrival_times({.time = now.monotonic, .receive_time = now.wall}, messages);
    EXPECT_THAT(read_messages({time_ms + 500}, time_ms + 500), ElementsAre(time_ms + 500));
  }
}

TEST_P(ArrivalEstimatorTest, LaterMessageRevealsTheDelayBehindAForwardStep) {
  establish_offset(-1500);
  read_messages({100}, 5000);
  const InboundMessage order = last_message_;
  EXPECT_EQ(order.min_sending_time, make_time(10).wall);
  read_messages({5010}, 5010);
  EXPECT_EQ(estimator_.revise_arrival_time(order), make_time(99).wall);
}

TEST_P(ArrivalEstimatorTest, LaterMessageRevealsTheDelayOfTheFirst) {
  read_messages({100}, 5000);
  const InboundMessage order = last_message_;
  EXPECT_LT(order.min_sending_time, make_time(100).wall);
  read_messages({5010}, 5010);
  EXPECT_EQ(estimator_.revise_arrival_time(order), make_time(99).wall);
}

TEST_P(ArrivalEstimatorTest, ClockOffsetIgnoresAnOldOrRefusedSendingTime) {
  read_messages({10}, 10);
  read_messages({-30'000}, 20);
  read_messages({600'000}, 30);
  EXPECT_EQ(estimator_.get_clock_offset(), GetParam() * 1ms);
}

TEST_P(ArrivalEstimatorTest, JitterLeavesTheOffsetCertain) {
  establish_offset(0);
  read_messages({1000}, 1200);
  EXPECT_EQ(last_message_.min_sending_time, WallTime::max());
  EXPECT_EQ(estimator_.get_last_delay(), 0s);
}

/// Expected to fail: forward-clock-step in journal/bugs.
TEST_P(ArrivalEstimatorTest, KnownBugForwardStepThatEqualsTheDelayIsDetected) {
  establish_offset(-4900);
  read_messages({100}, 5000);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(last_message_.min_sending_time < make_time(100).wall),
                          "min_sending_time");
}

/// Expected to fail: backlogs-1 in journal/bugs.
TEST_P(ArrivalEstimatorTest, KnownBugFirstMessageAfterABackwardStepIsNotDelayed) {
  establish_offset(4000);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(read_messages({9000}, 9000), ElementsAre(9000)), "{ 4999 }");
}

/// Expected to fail: backlogs-4 in journal/bugs.
TEST_P(ArrivalEstimatorTest, KnownBugDelayOfEveryMessageIsSubtracted) {
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(read_messages({100}, 5000), ElementsAre(testing::Le(100))),
                          "{ 5000 }");
}

}  // namespace
}  // namespace kestrel::fix

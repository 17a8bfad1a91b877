#include "fix/day_confirmer.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "fix/logon.h"
#include "support/scratch_files.h"

namespace kestrel::fix {
namespace {

using enum ouch::EventCode;

constexpr std::optional<std::uint32_t> kStale;
constexpr Duration kOvernightClose = 16h;

/// The gateway's side is played by the test. Starts before the first Logon, 1 s into day 2.
class DayConfirmerTest : public ScratchFilesTest, protected OrderTracker::Output {
 protected:
  void send_report(const Message& /*report*/) override {}
  void send_cancel(const Order& /*order*/, Quantity /*open_quantity*/) override {}
  void send_rename(const Order& /*order*/) override {}

  /// Starts a connection whose input through `last_early_number` precedes the Logon answer.
  void log_on(int last_early_number, bool is_reset = false) {
    confirmer_.emplace(store_, tracker_.emplace(store_, now_, static_cast<Output&>(*this)), clock_);
    start_gateway_session();
    confirmer_->on_logon({.is_reset = is_reset, .sending_time = now_ + client_clock_offset_});
    confirmer_->on_early_input_end(last_early_number + 1);
  }

  void advance_time(Duration duration) {
    clock_ = {.monotonic = clock_.monotonic + duration, .wall = now_ + duration};
  }

  void start_gateway_session() {
    tracker_->start_recovery({});
    tracker_->on_system_event({.code = kStartOfDay});
  }

  void send_day() {
    tracker_->on_query_answer(
        {.timestamp = ouch::to_timestamp(now_ + gateway_clock_offset_),
         .execution_cursor = ouch::ExecutionCursor{},
         .trading_day = day_number_,
         .day_start_time = static_cast<std::uint64_t>(day_start_time_.time_since_epoch() / 1ns),
         .account_epoch = Epoch{get_generation_base(generation_) + 1},
         .close_duration = static_cast<std::uint64_t>(close_duration_ / 1ns)},
        clock_);
  }

  void finish_recovery() {
    send_day();
    tracker_->on_account_ready(0, RecoveryOutcome::kComplete);
    apply_events();
  }

  void apply_events() {
    while (tracker_->has_pending_work()) {
      tracker_->process_slice();
      confirmer_->on_tracker_slice();
    }
  }

  void close_market() {
    tracker_->on_system_event({.code = kEndOfDay});
    apply_events();
  }

  void start_next_day() {
    ++day_number_;
    day_start_time_ = now_ + gateway_clock_offset_;
    tracker_->on_system_event({.code = kStartOfDay});
  }

  void open_market() {
    start_next_day();
    send_day();
    apply_events();
  }

  /// `fields` override those of an order that was sent now, by an accurate clock.
  std::optional<std::uint32_t> find_day(int number, Message fields = {}) {
    fields.insert({{Tag::kMsgSeqNum, std::to_string(number)},
                   {Tag::kSendingTime, format_timestamp(now_)},
                   {Tag::kTransactTime, format_timestamp(now_)}});
    return confirmer_->find_request_day(fields, now_);
  }

  std::unique_ptr<Database> database_ =
      Database::open(directory_, Database::Durability::kWrite).value();
  WallTime day_start_time_{24h * 20'000 + 9h};
  ClockReading clock_{.wall = day_start_time_ + 1s};
  WallTime& now_ = clock_.wall;
  Duration gateway_clock_offset_{};
  Duration client_clock_offset_{};
  Duration close_duration_{};
  std::uint32_t day_number_ = 2;
  std::uint8_t generation_ = 0;
  LoginStore store_{*database_, "U1", now_};
  std::optional<OrderTracker> tracker_;
  std::optional<DayConfirmer> confirmer_;
};

TEST_F(DayConfirmerTest, LogonAnswerConfirmsTheDayOfLaterRequests) {
  log_on(2);
  finish_recovery();
  EXPECT_EQ(find_day(2), kStale);
  EXPECT_EQ(find_day(3, {{Tag::kSendingTime, format_timestamp(now_ - kMaxClockSkew)}}), 2);
  EXPECT_FALSE(confirmer_->needs_test_request());
}

TEST_F(DayConfirmerTest, UnconfirmedRequestMustFollowTheOpenByTheClockSkew) {
  advance_time(1h);
  log_on(9);
  finish_recovery();
  const std::string bound = format_timestamp(day_start_time_ + kMaxClockSkew);
  const std::string later_time = format_timestamp(day_start_time_ + kMaxClockSkew + 1ms);
  EXPECT_EQ(find_day(5, {{Tag::kSendingTime, bound}}), kStale);
  EXPECT_EQ(find_day(5, {{Tag::kSendingTime, later_time}}), 2);
  EXPECT_EQ(find_day(5, {{Tag::kPossDupFlag, "Y"}, {Tag::kOrigSendingTime, bound}}), kStale);
  EXPECT_EQ(find_day(5, {{Tag::kPossDupFlag, "Y"}, {Tag::kOrigSendingTime, later_time}}), 2);
}

// After a short close, an order of yesterday from a clock that has stepped back looks the same.
TEST_F(DayConfirmerTest, KnownBugOrderOfTodayBehindItsLogonIsNotStale) {
  log_on(2);
  finish_recovery();
  const bool is_stale = find_day(2) == kStale;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_stale), "is_stale");
}

TEST_F(DayConfirmerTest, LaterTestAnswerDatesAnUnconfirmedRequestDespiteAnOffsetOrAStep) {
  log_on(2);
  finish_recovery();
  EXPECT_FALSE(confirmer_->lacks_clock_sample(2)) << "no earlier day has shown the client's clock";
  for (const Duration offset : {0s, 0s, 100s, 100s, -100s, -100s}) {
    const Duration old_offset = std::exchange(client_clock_offset_, offset);
    const auto find_day_at = [&](WallTime time) {
      return find_day(2, {{Tag::kSendingTime, format_timestamp(time)}});
    };
    ++day_number_;
    day_start_time_ = now_ + 1s;
    advance_time(2s);
    log_on(3, /*is_reset=*/true);
    finish_recovery();
    EXPECT_TRUE(confirmer_->lacks_clock_sample(2));
    confirmer_->on_test_request_sent();
    advance_time(10ms);
    confirmer_->on_test_answer_seen(
        {{Tag::kMsgSeqNum, "4"}, {Tag::kSendingTime, format_timestamp(now_ + offset)}});
    EXPECT_FALSE(confirmer_->lacks_clock_sample(2));
    const WallTime start_time = day_start_time_ + std::max(offset, old_offset);
    EXPECT_EQ(find_day_at(start_time - 1ms), kStale) << "day: " << day_number_;
    EXPECT_EQ(find_day_at(start_time + 20ms), day_number_);
  }
}

TEST_F(DayConfirmerTest, ResendOfYesterdayIsStaleAfterAStepOfTheClientsClock) {
  log_on(1);
  finish_recovery();
  const std::string first_time = format_timestamp(now_);
  advance_time(1s);
  close_market();
  advance_time(1s);
  open_market();
  advance_time(1s);
  client_clock_offset_ = -60s;
  log_on(1, /*is_reset=*/true);
  finish_recovery();
  const std::string stepped_time = format_timestamp(now_ + client_clock_offset_);
  const Message resend{
      {Tag::kPossResend, "Y"}, {Tag::kSendingTime, stepped_time}, {Tag::kTransactTime, first_time}};
  confirmer_->on_message(resend);
  EXPECT_EQ(find_day(2, resend), kStale);
  EXPECT_EQ(find_day(3, {{Tag::kSendingTime, stepped_time}}), 3);
}

TEST_F(DayConfirmerTest, DuplicateOfYesterdayIsStaleAfterAClockStepWithinTheSession) {
  log_on(1);
  finish_recovery();
  const std::string first_time = format_timestamp(now_);
  advance_time(1s);
  close_market();
  advance_time(1s);
  open_market();
  confirmer_->on_test_request_sent();
  confirmer_->on_test_request_answered(2);
  advance_time(1s);
  const std::string stepped_time = format_timestamp(now_ - 60s);
  const Message resend{{Tag::kPossDupFlag, "Y"},
                       {Tag::kSendingTime, stepped_time},
                       {Tag::kOrigSendingTime, first_time}};
  confirmer_->on_message(resend);
  EXPECT_EQ(find_day(3, resend), kStale);
  EXPECT_EQ(find_day(4, {{Tag::kSendingTime, stepped_time}}), 3);
}

TEST_F(DayConfirmerTest, ResendOfYesterdayIsStaleAfterAClockStepOnTheLoginsFirstDay) {
  log_on(1);
  finish_recovery();
  const WallTime first_time = now_ - 60s;  // Before the close.
  const WallTime stepped_time = now_ - 60s;
  const Message resend{{Tag::kPossDupFlag, "Y"},
                       {Tag::kSendingTime, format_timestamp(stepped_time)},
                       {Tag::kOrigSendingTime, format_timestamp(first_time)}};
  confirmer_->on_message(resend);
  EXPECT_EQ(find_day(2, resend), kStale);
}

// The client's clock was 60 s ahead until shortly before the login's first Logon.
TEST_F(DayConfirmerTest, AfterAShortCloseOnlyAResendFromTheLoginsSessionsIsOfItsFirstDay) {
  advance_time(40s);
  const WallTime logon_time = now_;
  log_on(1);
  finish_recovery();
  store_.save_state();
  EXPECT_EQ(LoginStore(*database_, "U1", now_).get_client_clock_offsets().first_sending_time,
            logon_time);
  advance_time(10s);
  log_on(1, /*is_reset=*/true);
  finish_recovery();
  const auto find_resend_day = [&](WallTime time) {
    return find_day(2, {{Tag::kPossResend, "Y"}, {Tag::kTransactTime, format_timestamp(time)}});
  };
  EXPECT_EQ(find_resend_day(logon_time - 1ms), kStale);
  EXPECT_EQ(find_resend_day(logon_time), 2);
  EXPECT_EQ(find_resend_day(now_ + 1s), kStale);
}

TEST_F(DayConfirmerTest, SlowClockIsNoStepAfterACloseOfAFewMinutes) {
  close_duration_ = kMaxClockSkew + 2s;
  client_clock_offset_ = -30s;
  advance_time(10s);
  log_on(1);
  finish_recovery();
  const WallTime logon_time = now_ + client_clock_offset_;
  advance_time(1s);
  const auto find_resend_day = [&](Tag flag, Tag time_tag, WallTime time) {
    const Message resend{{flag, "Y"},
                         {Tag::kSendingTime, format_timestamp(now_ + client_clock_offset_)},
                         {time_tag, format_timestamp(time)}};
    confirmer_->on_message(resend);
    return find_day(2, resend);
  };
  EXPECT_EQ(find_resend_day(Tag::kPossDupFlag, Tag::kOrigSendingTime, logon_time), 2);
  EXPECT_EQ(find_resend_day(Tag::kPossResend, Tag::kTransactTime, logon_time), 2);
  // A clock that was ahead had this time before the close.
  EXPECT_EQ(find_resend_day(Tag::kPossResend, Tag::kTransactTime, logon_time - 1s), kStale);
}

TEST_F(DayConfirmerTest, LongCloseDatesAnOrderBehindTheLoginsFirstLogon) {
  close_duration_ = kMaxClockSkew;
  log_on(2);
  finish_recovery();
  EXPECT_TRUE(confirmer_->lacks_clock_sample(2));
  confirmer_->on_test_request_sent();
  advance_time(10ms);
  confirmer_->on_test_answer_seen(
      {{Tag::kMsgSeqNum, "3"}, {Tag::kSendingTime, format_timestamp(now_)}});
  EXPECT_EQ(find_day(2, {{Tag::kSendingTime, format_timestamp(day_start_time_)}}), kStale);
  EXPECT_EQ(find_day(2, {{Tag::kSendingTime, format_timestamp(day_start_time_ + 20ms)}}), 2);
}

TEST_F(DayConfirmerTest, FirstDayNeedsNoConfirmation) {
  day_number_ = 1;
  day_start_time_ = {};
  log_on(9);
  finish_recovery();
  EXPECT_EQ(find_day(5, {{Tag::kPossResend, "Y"}, {Tag::kTransactTime, "00010101-00:00:00"}}), 1);
}

TEST_F(DayConfirmerTest, OpenOrFailoverBeforeTheEndMarkerVoidsTheLogonAnswer) {
  for (const bool is_failover : {false, true}) {
    log_on(1, /*is_reset=*/true);
    is_failover ? start_gateway_session() : start_next_day();
    finish_recovery();
    EXPECT_EQ(find_day(2), kStale) << "is_failover: " << is_failover;
    EXPECT_TRUE(confirmer_->needs_test_request());
    advance_time(kMaxClockSkew + 1s);
    EXPECT_EQ(find_day(2), day_number_);
    day_start_time_ = now_ - 1s;
  }
}

TEST_F(DayConfirmerTest, RequestBeforeTheFirstEndMarkerIsNotStale) {
  log_on(1);
  finish_recovery();
  log_on(1, /*is_reset=*/true);
  EXPECT_EQ(find_day(1), kStale);
  EXPECT_EQ(find_day(2), 2);
}

TEST_F(DayConfirmerTest, ConfirmationOutlivesItsConnectionUntilAReset) {
  log_on(4);
  finish_recovery();
  for (const bool is_reset : {false, true}) {
    log_on(9, is_reset);
    finish_recovery();
    EXPECT_EQ(find_day(4), kStale);
    EXPECT_EQ(find_day(5), is_reset ? kStale : 2);
  }
}

TEST_F(DayConfirmerTest, ResetWithinTheSessionKeepsTheDay) {
  log_on(9);
  finish_recovery();
  confirmer_->on_logon({.is_reset = true, .sending_time = now_});
  EXPECT_EQ(find_day(2), 2);
}

TEST_F(DayConfirmerTest, ResendIsStaleIfItIsOlderThanTheDay) {
  close_duration_ = kOvernightClose;
  log_on(1);
  finish_recovery();
  for (const Duration offset : {-100s, 0s, 100s}) {
    for (const auto& [flag, time_tag] : {std::pair{Tag::kPossResend, Tag::kTransactTime},
                                         std::pair{Tag::kPossDupFlag, Tag::kOrigSendingTime}}) {
      for (const Duration age : {1000ms, 1001ms}) {
        EXPECT_EQ(find_day(2, {{flag, "Y"},
                               {Tag::kSendingTime, format_timestamp(now_ + offset)},
                               {time_tag, format_timestamp(now_ + offset - age)}}),
                  age > 1s ? kStale : 2);
      }
    }
  }
}

TEST_F(DayConfirmerTest, TimesCenturiesApartDoNotOverflowTheAgeOfAResend) {
  close_duration_ = kOvernightClose;
  log_on(1);
  finish_recovery();
  for (const std::string year : {"0001", "1500", "1700", "1970", "2000", "2300", "2600", "9999"}) {
    const std::string time = year + "0101-00:00:00";
    const auto expected_day = year <= "2000" ? kStale : 2;
    EXPECT_EQ(find_day(2, {{Tag::kPossResend, "Y"}, {Tag::kTransactTime, time}}), expected_day)
        << time;
    EXPECT_EQ(find_day(2, {{Tag::kPossDupFlag, "Y"}, {Tag::kOrigSendingTime, time}}), expected_day)
        << time;
  }
}

TEST_F(DayConfirmerTest, AgeOfTheDayDependsOnNoWallClock) {
  close_duration_ = kOvernightClose;
  log_on(1);
  finish_recovery();
  int number = 2;
  for (const Duration offset : {-11h, 0h, 11h}) {
    for (const Duration step : {-100s, 0s, 100s}) {
      gateway_clock_offset_ = offset;
      start_next_day();
      advance_time(30h);
      send_day();
      apply_events();
      confirmer_->on_test_request_sent();
      confirmer_->on_test_request_answered(number++);
      now_ += step;
      const auto find_resend_day = [&](Duration age) {
        return find_day(
            number, {{Tag::kPossResend, "Y"}, {Tag::kTransactTime, format_timestamp(now_ - age)}});
      };
      EXPECT_EQ(find_resend_day(30h), day_number_);
      EXPECT_EQ(find_resend_day(30h + 1ms), kStale);
    }
  }
}

/// Plays a client whose clock is 100 s behind, and whose resends are delayed by 10 s.
class DelayedResendTest : public DayConfirmerTest {
 protected:
  static constexpr Duration kClockOffset = -100s;
  static constexpr Duration kResendDelay = 10s;

  DelayedResendTest() {
    client_clock_offset_ = kClockOffset;
    close_duration_ = kOvernightClose;
  }

  void exchange_test_request(Duration delivery_delay) {
    confirmer_->on_test_request_sent();
    advance_time(delivery_delay);
    confirmer_->on_test_request_answered(next_number_++);
    confirmer_->on_message({{Tag::kSendingTime, format_timestamp(now_ + kClockOffset)}});
  }

  /// Expects that exactly the resends that were first sent from `first_time` on have today's day.
  void expect_first_accepted_time(WallTime first_time) {
    const std::string sending_time = format_timestamp(now_ + kClockOffset);
    advance_time(kResendDelay);
    for (const auto& [flag, time_tag] : {std::pair{Tag::kPossResend, Tag::kTransactTime},
                                         std::pair{Tag::kPossDupFlag, Tag::kOrigSendingTime}}) {
      for (const WallTime time : {first_time - 1ms, first_time}) {
        const Message resend{{flag, "Y"},
                             {Tag::kSendingTime, sending_time},
                             {time_tag, format_timestamp(time + kClockOffset)}};
        confirmer_->on_message(resend);
        EXPECT_EQ(find_day(next_number_++, resend), time < first_time ? kStale : day_number_);
      }
    }
  }

  int next_number_ = 2;
};

TEST_F(DelayedResendTest, LogonAnswerBoundsTheDelay) {
  log_on(1);
  finish_recovery();
  expect_first_accepted_time(day_start_time_);
}

TEST_F(DelayedResendTest, FastestAnswerOfTheConnectionSetsTheMargin) {
  log_on(1);
  finish_recovery();
  advance_time(5s);
  for (const Duration delivery_delay : {300ms, 20ms, 500ms}) {
    exchange_test_request(delivery_delay);
  }
  expect_first_accepted_time(day_start_time_ + 20ms);
}

TEST_F(DelayedResendTest, AnswerDuringTheCloseNeedsNoMargin) {
  log_on(1);
  finish_recovery();
  exchange_test_request(0s);
  advance_time(1s);
  close_market();
  exchange_test_request(500ms);
  open_market();
  advance_time(1s);
  expect_first_accepted_time(day_start_time_);
}

TEST_F(DelayedResendTest, MarginIsAtMostTheClockSkew) {
  log_on(1);
  finish_recovery();
  advance_time(1h);
  expect_first_accepted_time(day_start_time_ + kMaxClockSkew - kClockOffset);
}

TEST_F(DayConfirmerTest, ResendDuringTheCloseIsNotOfTheNextDay) {
  log_on(1);
  finish_recovery();
  close_market();
  confirmer_->on_test_request_sent();
  confirmer_->on_test_request_answered(2);
  EXPECT_EQ(find_day(3), 3);
  EXPECT_EQ(find_day(3, {{Tag::kPossResend, "Y"}}), 2);
}

TEST_F(DayConfirmerTest, NewGenerationKeepsOnlyTheConfirmationOfTheDayThatItContinues) {
  log_on(1);
  finish_recovery();
  const auto start_generation = [&] {
    ++generation_;
    start_gateway_session();
    finish_recovery();
  };
  start_generation();
  EXPECT_EQ(find_day(2), 2);
  close_market();
  confirmer_->on_test_request_sent();
  confirmer_->on_test_request_answered(3);
  start_generation();  // A restore has opened day 2 again.
  close_market();
  open_market();
  EXPECT_EQ(find_day(4), kStale);
}

/// The adapter learns of each close and open late, and the client's input is delayed. The client's
/// clock has any value.
TEST_F(DayConfirmerTest, OrderHasTheDayOfItsSendingWhateverTheClocksAndDelays) {
  struct Input {
    int number = 0;
    bool is_heartbeat = false;
    int phase = 0;                    // Of the market when an order was sent.
    std::uint32_t confirmed_day = 0;  // By the Heartbeats before it.
  };
  // An even phase is an open day, and an odd one the close that follows it.
  const auto get_target_day = [](int phase) { return static_cast<std::uint32_t>(phase + 1) / 2; };
  std::mt19937 random{1};
  int market_phase = 4;
  int adapter_phase = 4;
  int next_number = 2;
  std::uint32_t client_day = 2;
  std::optional<std::uint32_t> unread_request_day;
  bool is_request_outstanding = false;
  std::deque<Input> inputs;
  std::map<bool, int> outcome_counts;
  log_on(1);
  finish_recovery();
  for (int step = 0; step < 20'000; ++step) {
    advance_time(std::chrono::seconds{random() % 300});
    const unsigned choice = random() % 40;
    if (choice == 0) {
      ++market_phase;
    } else if (choice < 4 && adapter_phase < market_phase) {
      ++adapter_phase % 2 == 0 ? open_market() : close_market();
    } else if (choice < 12 && !is_request_outstanding &&
               (confirmer_->needs_test_request() || choice == 4)) {
      confirmer_->on_test_request_sent();
      unread_request_day = get_target_day(adapter_phase);
      is_request_outstanding = true;
    } else if (choice < 18 && unread_request_day) {
      client_day = *std::exchange(unread_request_day, std::nullopt);
      inputs.push_back({next_number++, true});
    } else if (choice >= 18 && choice < 26) {
      inputs.push_back({next_number++, false, market_phase, client_day});
    } else if (choice >= 26 && !inputs.empty()) {
      const Input input = inputs.front();
      inputs.pop_front();
      if (input.is_heartbeat) {
        confirmer_->on_test_request_answered(input.number);
        is_request_outstanding = false;
        continue;
      }
      const WallTime sending_time = now_ + std::chrono::seconds{random() % 2000} - 1000s;
      const auto day =
          find_day(input.number, {{Tag::kSendingTime, format_timestamp(sending_time)}});
      ASSERT_LE(day.value_or(0), get_target_day(input.phase)) << "step " << step;
      ASSERT_EQ(day, input.confirmed_day < day_number_ ? kStale : input.confirmed_day);
      ++outcome_counts[day.has_value()];
    }
  }
  EXPECT_GT(outcome_counts[false], 100);
  EXPECT_GT(outcome_counts[true], 100);
  EXPECT_GE(client_day + 5, day_number_) << "TestRequests have stopped";
}

}  // namespace
}  // namespace kestrel::fix

#include "sequencer/action_times.h"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

using enum EventType;

constexpr LogTime kNow{1000h};

AdminRequest make_request(EventType type, std::uint32_t account_id = 1) {
  return {.event = {.account_id = AccountId{account_id}, .type = type}};
}

AdminRequest make_limits(std::uint8_t changed_fields) {
  AdminRequest request = make_request(kLimitsChanged);
  request.kept_fields.mask = static_cast<std::uint8_t>(~changed_fields);
  return request;
}

AdminRequest make_restriction(std::uint16_t instrument_id, bool is_restricted) {
  return {.event = make_event(kSymbolRestricted, AccountId{1},
                              SymbolRestriction{InstrumentId{instrument_id}, is_restricted})};
}

AdminRequest make_instrument_change(const char* symbol, InstrumentChange change) {
  return {.instrument_change = change,
          .event = make_event(kInstrumentChanged, kNoAccount,
                              Instrument{.symbol = *pad_text<Symbol>(symbol)})};
}

AdminRequest make_login_change(const char* username, std::uint8_t changed_fields) {
  return {.kept_fields = {static_cast<std::uint8_t>(~changed_fields)},
          .event = make_event(kCredentialChanged, kNoAccount,
                              Credential{*pad_text<Username>(username)})};
}

TEST(ActionTimesTest, OnlyALaterChangeOfTheSameSettingSupersedes) {
  using enum InstrumentChange;
  constexpr auto kQuantity = KeptFields::kMaxOrderQuantity;
  constexpr auto kOpenOrders = KeptFields::kMaxOpenOrders;
  constexpr auto kEnabled = KeptFields::kIsEnabled;
  struct TestCase {
    const char* name;
    AdminRequest earlier;
    AdminRequest later;
    bool is_superseded;
  };
  const TestCase test_cases[] = {
      {"reinstate, kill", make_request(kAccountReinstated), make_request(kAccountKilled), true},
      {"kill, reinstate", make_request(kAccountKilled), make_request(kAccountReinstated), false},
      {"other account", make_request(kAccountReinstated), make_request(kAccountKilled, 2), false},
      {"shared limit", make_limits(kQuantity | kOpenOrders), make_limits(kQuantity), true},
      {"other limit", make_limits(kOpenOrders), make_limits(kQuantity), false},
      {"same restriction", make_restriction(1, false), make_restriction(1, true), true},
      {"other restriction", make_restriction(2, false), make_restriction(1, true), false},
      {"same halt", make_instrument_change("A", kSetHalted),
       make_instrument_change("A", kSetHalted), true},
      {"other halt", make_instrument_change("B", kSetHalted),
       make_instrument_change("A", kSetHalted), false},
      {"halt, bands", make_instrument_change("A", kSetHalted),
       make_instrument_change("A", kSetBands), false},
      {"same login", make_login_change("A", kEnabled), make_login_change("A", kEnabled), true},
      {"other login", make_login_change("B", kEnabled), make_login_change("A", kEnabled), false},
      {"password, disabling", make_login_change("A", KeptFields::kPasswordHash),
       make_login_change("A", kEnabled), false},
      {"market", make_request(kMarketChanged), make_request(kMarketChanged), true},
      {"deposits", make_request(kDeposit), make_request(kDeposit), false},
  };
  for (const auto& [name, earlier, later, is_superseded] : test_cases) {
    ActionTimes times;  // The log's time stands still.
    const LogTime earlier_time = times.read_clock(kNow);
    times.record_action(later, times.read_clock(kNow), kNow);
    EXPECT_EQ(times.is_superseded(earlier, earlier_time), is_superseded) << name;
    EXPECT_FALSE(times.is_superseded(earlier, times.read_clock(kNow - 1h))) << name;
  }
}

TEST(ActionTimesTest, OnlyAKillCountsAsIssuedAtItsCommit) {
  ActionTimes times;
  const LogTime issue_time = times.read_clock(kNow);
  times.record_action(make_limits(UINT8_MAX), issue_time, kNow + 2s);
  times.record_action(make_request(kAccountKilled), issue_time, kNow + 2s);
  EXPECT_FALSE(times.is_superseded(make_limits(UINT8_MAX), issue_time + 1s));
  EXPECT_TRUE(times.is_superseded(make_request(kAccountReinstated), issue_time + 1s));
}

TEST(ActionTimesTest, FutureIssueTimeBlocksNoLaterAction) {
  ActionTimes times;
  times.record_action(make_limits(UINT8_MAX), times.read_clock(kNow) + 1h, kNow);
  EXPECT_FALSE(times.is_superseded(make_limits(UINT8_MAX), times.read_clock(kNow)));
}

TEST(ActionTimesTest, ActionFromBeforeAGenerationOrAnUpgradeIsSuperseded) {
  struct TestCase {
    const char* name;
    unsigned generation;
    LogTime previous_entry_time;
    bool is_superseded;
  };
  const TestCase test_cases[] = {
      {"new cluster", 0, LogTime{}, false},
      {"new generation", 1, LogTime{}, true},
      {"log of an earlier release", 0, kNow - 1h, true},
  };
  for (const auto& [name, generation, previous_entry_time, is_superseded] : test_cases) {
    ActionTimes times{generation};
    times.on_view_started({previous_entry_time, kNow});
    times.on_view_started({kNow + 2s, kNow + 1h + 2s});
    const LogTime reading = times.read_clock(kNow + 1h + 3s);
    const AdminRequest reinstatement = make_request(kAccountReinstated);
    EXPECT_EQ(times.is_superseded(reinstatement, reading - 3100ms), is_superseded) << name;
    EXPECT_FALSE(times.is_superseded(reinstatement, reading - 2900ms)) << name;
  }
}

/// Two actions are issued at every pair of instants around two gaps. Each reads the clock either at
/// once or after the gaps, and the later one applies first.
TEST(ActionTimesTest, NoActionUndoesALaterOneAcrossGapsBetweenViews) {
  constexpr int kEndSecond = 20;
  struct Gap {
    Duration log_duration;
    Duration min_elapsed;
    Duration max_elapsed;
  };
  for (const Gap gap : {Gap{4s, 4s, 4s}, Gap{9s, 1s, 9s}, Gap{1h, 0s, Duration::max()}}) {
    ActionTimes times;
    std::vector<std::pair<int, LogTime>> issue_times;  // With the true second of each.
    LogTime log_time = kNow;
    for (int second = 0; second < kEndSecond; ++second) {
      if (second == 3 || second == 11) {  // Each gap lasts 4 s.
        times.on_view_started(
            {log_time, log_time + gap.log_duration, gap.min_elapsed, gap.max_elapsed});
        log_time += gap.log_duration;
        second += 4;
      }
      issue_times.emplace_back(second, times.read_clock(log_time));
      log_time += 1s;
    }
    for (int second = 0; second < kEndSecond; ++second) {
      issue_times.emplace_back(second, times.read_clock(log_time) - (kEndSecond - second) * 1s);
    }
    for (const auto& [first_second, first_time] : issue_times) {
      for (const auto& [other_second, other_time] : issue_times) {
        ActionTimes copy = times;
        copy.record_action(make_limits(UINT8_MAX), first_time, log_time);
        const bool is_superseded = copy.is_superseded(make_limits(UINT8_MAX), other_time);
        const bool is_order_known = gap.min_elapsed == gap.max_elapsed && first_second >= 7;
        if (other_second < first_second || (is_order_known && other_second > first_second)) {
          EXPECT_EQ(is_superseded, other_second < first_second)
              << "seconds " << first_second << " and " << other_second;
        }
      }
    }
  }
}

TEST(ActionTimesTest, DroppedTimeStillSupersedes) {
  ActionTimes times;
  const LogTime issue_time = times.read_clock(kNow);
  for (std::uint32_t account_id = 0; account_id <= ActionTimes::kCapacity; ++account_id) {
    EXPECT_FALSE(times.is_superseded(make_limits(UINT8_MAX), issue_time));
    times.record_action(make_request(kAccountKilled, account_id), LogTime::max(), kNow);
  }
  const AdminRequest reinstatement = make_request(kAccountReinstated, 0);
  EXPECT_TRUE(times.is_superseded(reinstatement, issue_time));
  EXPECT_FALSE(times.is_superseded(reinstatement, times.read_clock(kNow)));
}

}  // namespace
}  // namespace kestrel

#include "sequencer/action_times.h"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

using enum EventType;

constexpr WallTime kNow{1000h};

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
    const WallTime earlier_time = times.read_clock(kNow);
    times.record_action(later, times.read_clock(kNow), kNow);
    EXPECT_EQ(times.is_superseded(earlier, earlier_time), is_superseded) << name;
    EXPECT_FALSE(times.is_superseded(earlier, times.read_clock(kNow - 1h))) << name;
  }
}

TEST(ActionTimesTest, OnlyAKillCountsAsIssuedAtItsCommit) {
  ActionTimes times;
  times.record_action(make_limits(UINT8_MAX), kNow, kNow + 2s);
  times.record_action(make_request(kAccountKilled), kNow, kNow + 2s);
  EXPECT_FALSE(times.is_superseded(make_limits(UINT8_MAX), kNow + 1s));
  EXPECT_TRUE(times.is_superseded(make_request(kAccountReinstated), kNow + 1s));
}

TEST(ActionTimesTest, FutureIssueTimeBlocksNoLaterAction) {
  ActionTimes times;
  times.record_action(make_limits(UINT8_MAX), kNow + 1h, kNow);
  EXPECT_FALSE(times.is_superseded(make_limits(UINT8_MAX), times.read_clock(kNow)));
}

TEST(ActionTimesTest, DroppedTimeStillSupersedes) {
  ActionTimes times;
  const WallTime issue_time = times.read_clock(kNow);
  for (std::uint32_t account_id = 0; account_id <= ActionTimes::kCapacity; ++account_id) {
    EXPECT_FALSE(times.is_superseded(make_limits(UINT8_MAX), issue_time));
    times.record_action(make_request(kAccountKilled, account_id), WallTime::max(), kNow);
  }
  const AdminRequest reinstatement = make_request(kAccountReinstated, 0);
  EXPECT_TRUE(times.is_superseded(reinstatement, issue_time));
  EXPECT_FALSE(times.is_superseded(reinstatement, times.read_clock(kNow)));
}

}  // namespace
}  // namespace kestrel

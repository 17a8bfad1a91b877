#include "sequencer/sequencer.h"

#include <gmock/gmock.h>

#include <random>
#include <set>

#include "channel/service_machine.h"
#include "core/checkpoint_section.h"
#include "stream/request_key.h"
#include "support/service_harness.h"

namespace kestrel {
namespace {

constexpr NodeId kAdmin{Role::kAdmin};
constexpr NodeId kGatewayA = make_gateway_node(GatewayId{0});
constexpr NodeId kGatewayB = make_gateway_node(GatewayId{1});
constexpr NodeId kEngine = make_engine_node(EngineId{0});
constexpr AccountId kAccount{7};
constexpr AccountId kOtherAccount{70};
constexpr Username kUsername = *pad_text<Username>("NORTH");
constexpr Date kToday{20'000};
constexpr Sequence kAnySequence{UINT64_MAX};  // As `max_sequence`, it excludes a conflict.
constexpr WallTime kNow{std::chrono::days{to_underlying(kToday)}};

StreamEvent make_market_change(MarketPhase phase) {
  return make_event(EventType::kMarketChanged, kNoAccount, MarketState{.phase = phase});
}

class SequencerTest : public testing::Test {
 protected:
  SequencerTest() {
    for (const NodeId peer : {kAdmin, kGatewayA, kGatewayB}) {
      harness_.open_channel(peer);
    }
  }

  /// Restarts from a checkpoint before each message, so that every test also covers checkpoints.
  void send_message(NodeId peer, const auto& message) {
    const ByteBuffer checkpoint = serialize_state(*sequencer_);
    Bytes bytes = checkpoint;
    sequencer_.emplace(harness_.context, harness_.channels, sink_).load_state(bytes);
    apply_messages(peer, to_bytes(message));
  }

  /// Returns the most events that one slice published.
  std::size_t apply_messages(NodeId peer, Bytes messages) {
    std::size_t event_count = events_.size();
    sequencer_->on_messages(peer, messages, {.wall = time_});
    std::size_t max_count = events_.size() - event_count;
    while (sequencer_->has_unfinished_command()) {
      event_count = events_.size();
      sequencer_->resume_command();
      max_count = std::max(max_count, events_.size() - event_count);
    }
    return max_count;
  }

  AcquireReply acquire_account(NodeId gateway, Epoch expected_epoch = {}) {
    send_message(gateway, AcquireRequest{.account_id = kAccount, .expected_epoch = expected_epoch});
    return harness_.take_messages<AcquireReply>(gateway).at(0);
  }

  void send_request(std::uint64_t request_id, const StreamEvent& event) {
    send_message(kAdmin, AdminRequest{.request_id = RequestId{request_id}, .event = event});
  }

  void send_batch(std::uint64_t request_id, const std::vector<StreamEvent>& events) {
    for (const StreamEvent& event : events) {
      send_message(kAdmin, AdminRequest{.is_continued = &event != &events.back(),
                                        .request_id = RequestId{request_id},
                                        .event = event});
    }
  }

  void send_transfer(std::uint64_t request_id, EventType type, Money amount) {
    send_request(request_id, make_event(type, kAccount, Transfer{.amount = amount}));
  }

  WithdrawalDecision take_withdrawal(NodeId gateway) {
    const auto request = harness_.take_messages<WithdrawalRequest>(gateway).at(0);
    return {.account_id = request.account_id,
            .epoch = request.epoch,
            .request_id = request.request_id,
            .amount = request.amount,
            .sequence = request.sequence};
  }

  void confirm_commands(std::uint8_t engine_index) {
    const NodeId engine = make_engine_node(EngineId{engine_index});
    for (const EngineCommand& command : harness_.take_messages<EngineCommand>(engine)) {
      send_message(engine, CommandApplied{.sequence = command.event.sequence});
    }
  }

  void confirm_all_commands() {
    for (std::uint8_t index = 0; index < sequencer_->get_state().get_market().engine_count;
         ++index) {
      confirm_commands(index);
    }
  }

  void close_market(std::uint64_t request_id) {
    send_request(request_id, make_market_change(MarketPhase::kClosing));
    confirm_all_commands();
  }

  /// Returns the newest reply.
  AdminReply take_reply(NodeId peer = kAdmin) {
    const auto replies = harness_.take_messages<AdminReply>(peer);
    return replies.at(replies.size() - 1);
  }

  AccountLedger get_ledger() const { return sequencer_->get_state().find_ledger(kAccount).value(); }

  ServiceHarness harness_{
      make_sequencer_node(),
      {.instruments =
           {{*pad_text<Symbol>("ACME"), {}, {}, false, Price{1}, Price{1}, Price{9}, Price{9}}},
       .accounts = {{kAccount, Money{1'000}}, {kOtherAccount, Money{1'000}}},
       .logins = {{{kUsername}, {kAccount, kOtherAccount}}}}};
  WallTime time_ = kNow;
  std::vector<StreamEvent> events_;
  EventSink sink_{
      [this](EventSpan events) { events_.insert(events_.end(), events.begin(), events.end()); }};
  std::optional<Sequencer> sequencer_{std::in_place, harness_.context, harness_.channels, sink_};
};

class MarketCallTest : public SequencerTest {
 protected:
  using enum TradingAction::Kind;

  void send_action(const TradingAction& action) {
    send_request(++request_id_, make_event(EventType::kTradingAction, kNoAccount, action));
  }

  PhasedListing add_instrument() {
    const Instrument instrument{.symbol = *pad_text<Symbol>(fmt::format("N{}", ++request_id_)),
                                .tick_size = Price{1},
                                .lower_band = Price{1},
                                .upper_band = Price{9}};
    send_message(kAdmin, AdminRequest{.instrument_change = InstrumentChange::kAdd,
                                      .request_id = RequestId{request_id_},
                                      .event = make_event(EventType::kInstrumentChanged, kNoAccount,
                                                          instrument)});
    return harness_.take_messages<EngineCommand>(kEngine).back().event.get_body<PhasedListing>();
  }

  std::uint64_t request_id_ = 0;
};

TEST_F(MarketCallTest, HaltRestartsTheDuration) {
  send_action({.kind = kCall, .duration_ms = 10'000});
  time_ += 4s;
  EXPECT_EQ(add_instrument().get_elapsed_time(), 4s);
  send_action({.kind = kHalt});
  time_ += 1h;
  send_action({.kind = kResume});
  time_ += 2s;
  const PhasedListing listing = add_instrument();
  EXPECT_EQ(listing.phase, TradingPhase::kCall);
  EXPECT_EQ(listing.get_elapsed_time(), 2s);
}

TEST_F(MarketCallTest, TimedCallLastsThroughItsExtension) {
  send_action({.kind = kCall, .cross = CrossType::kClosing, .duration_ms = 10'000});
  send_message(kEngine, StatusReport{.status = {.phase = TradingPhase::kCall}});
  time_ += 10'500ms;
  EXPECT_EQ(add_instrument().phase, TradingPhase::kCall);
  send_message(kEngine, StatusReport{.status = {.phase = TradingPhase::kCrossing}});
  EXPECT_EQ(add_instrument().phase, TradingPhase::kClosed);
}

TEST_F(MarketCallTest, HaltDoesNotReviveAFinishedCall) {
  send_action({.kind = kCall, .duration_ms = 10'000});
  time_ += 11s;
  send_action({.kind = kHalt});
  EXPECT_EQ(add_instrument().phase, TradingPhase::kContinuous);
}

TEST_F(MarketCallTest, ActivationFindsAnUnconfirmedCall) {
  sequencer_->set_rule_version(RuleVersion::kRelease040);
  apply_messages(kAdmin,
                 to_bytes(AdminRequest{.request_id = RequestId{++request_id_},
                                       .event = make_event(EventType::kTradingAction, kNoAccount,
                                                           TradingAction{.kind = kCall})}));
  EXPECT_TRUE(sequencer_->get_state().get_market_call().is_empty());
  sequencer_->set_rule_version(RuleVersion::kRelease041);
  EXPECT_EQ(add_instrument().phase, TradingPhase::kCall);
}

class ClosingBandTest : public SequencerTest {
 protected:
  ClosingBandTest() { set_band(1); }

  void set_band(std::uint64_t request_id) {
    const Instrument instrument{
        .symbol = get_instrument().symbol, .lower_band = Price{99}, .upper_band = Price{101}};
    send_message(kAdmin, AdminRequest{.instrument_change = InstrumentChange::kSetBands,
                                      .request_id = RequestId{request_id},
                                      .event = make_event(EventType::kInstrumentChanged, kNoAccount,
                                                          instrument)});
  }

  void report_auction_start() {
    send_message(kEngine, StatusReport{.status = {.phase = TradingPhase::kCrossing}});
  }

  void report_closing_auction() {
    send_message(kEngine, StatusReport{.status = {.phase = TradingPhase::kClosed,
                                                  .closing_price = Price{100},
                                                  .auction_count = 1}});
  }

  Instrument get_instrument() const {
    return *sequencer_->get_state().get_reference_data().find_instrument(InstrumentId{});
  }
};

TEST_F(ClosingBandTest, ReplacesABandThatPrecededTheAuction) {
  confirm_all_commands();
  report_auction_start();
  report_closing_auction();
  EXPECT_EQ(get_instrument().upper_band, Price{110});
}

TEST_F(ClosingBandTest, YieldsToABandThatIsRepeatedDuringTheAuction) {
  confirm_all_commands();
  report_auction_start();
  set_band(2);
  confirm_all_commands();
  report_closing_auction();
  EXPECT_EQ(get_instrument().upper_band, Price{101});
}

TEST_F(ClosingBandTest, YieldsToABandThatTheEngineAppliesAfterTheAuction) {
  report_auction_start();
  report_closing_auction();
  confirm_all_commands();
  EXPECT_EQ(get_instrument().upper_band, Price{101});
}

/// The rule of releases before 0.4.0, to which their stored logs must still replay.
class LegacyLoginTest : public SequencerTest {};

TEST_F(LegacyLoginTest, LoginThatHasWaitedYieldsToALaterOne) {
  const auto log_in = [&](NodeId gateway, std::uint32_t age_ms) {
    send_message(gateway,
                 LoginAcquireRequest{.age_us = age_ms * 1000, .acquire = {.account_id = kAccount}});
    return harness_.take_messages<AcquireReply>(gateway).at(0);
  };
  const AcquireReply first = log_in(kGatewayA, 300);
  send_transfer(1, EventType::kDeposit, Money{1});
  EXPECT_EQ(log_in(kGatewayB, 400).status, RequestStatus::kStaleEpoch);
  const AcquireReply second = log_in(kGatewayB, 200);
  EXPECT_EQ(second.status, RequestStatus::kOk);
  EXPECT_EQ(second.previous_sequence, first.grant_sequence);
  EXPECT_EQ(second.conflict_age_ms, 300);
}

TEST_F(LegacyLoginTest, LoginTrustsItsWallClockOnlyWithinTheRoundTrip) {
  const auto log_in = [&](NodeId gateway, Duration round_trip) {
    send_message(gateway, LoginAcquireRequest{.send_time = kNow - 5s,
                                              .min_send_time = LogTime{} - round_trip,
                                              .acquire = {.account_id = kAccount}});
    return harness_.take_messages<AcquireReply>(gateway).at(0).status;
  };
  EXPECT_EQ(log_in(kGatewayA, 0ms), RequestStatus::kOk);
  EXPECT_EQ(log_in(kGatewayB, 600ms), RequestStatus::kStaleEpoch);
  EXPECT_EQ(log_in(kGatewayB, 1ms), RequestStatus::kOk);
}

TEST_F(LegacyLoginTest, RestartKeepsTheLoginOrderAndReportsNoGrantAge) {
  const auto log_in = [&](NodeId gateway, Duration log_time, Duration age = {}) {
    const LoginAcquireRequest request{.age_us = static_cast<std::uint32_t>(age / 1us),
                                      .acquire = {.uses_v3_rules = true, .account_id = kAccount}};
    sequencer_->on_messages(gateway, to_bytes(request), {kNow, LogTime{log_time}});
    return harness_.take_messages<AcquireReply>(gateway).at(0);
  };
  log_in(kGatewayB, 1s);
  EXPECT_EQ(log_in(kGatewayA, 2s).conflict_age_ms, 0);
  sequencer_->on_log_time_skipped(1h / 1ms);
  EXPECT_EQ(log_in(kGatewayB, 1h + 3s, 1010ms).status, RequestStatus::kStaleEpoch);
  const AcquireReply reply = log_in(kGatewayB, 1h + 3s, 990ms);
  EXPECT_EQ(reply.status, RequestStatus::kOk);
  EXPECT_EQ(reply.conflict_age_ms, 0);
}

// The logs of 0.3.0 have neither `uses_grant_age` nor view gaps.
TEST_F(LegacyLoginTest, LogTimeJumpIsNotReportedAsGrantAge) {
  const LoginAcquireRequest request{.acquire = {.uses_v3_rules = true, .account_id = kAccount}};
  sequencer_->on_messages(kGatewayA, to_bytes(request), {kNow, LogTime{1s}});
  sequencer_->on_messages(kGatewayB, to_bytes(request), {kNow, LogTime{1s + 220ms}});
  EXPECT_EQ(harness_.take_messages<AcquireReply>(kGatewayB).at(0).conflict_age_ms, 0);
}

class LegacyLoginAgeTest : public SequencerTest {
 protected:
  void SetUp() override {
    SequencerTest::SetUp();
    sequencer_->set_rule_version(RuleVersion::kViewGaps);
  }

  AcquireReply send_login(NodeId gateway, Duration log_time, Duration age = {}) {
    const LoginAcquireRequest request{
        .age_us = static_cast<std::uint32_t>(age / 1us),
        .acquire = {.uses_v3_rules = true, .uses_grant_age = true, .account_id = kAccount}};
    sequencer_->on_messages(gateway, to_bytes(request), {kNow, LogTime{log_time}});
    return harness_.take_messages<AcquireReply>(gateway).at(0);
  }
};

TEST_F(LegacyLoginAgeTest, GrantAgeExcludesClockDriftAndViewGaps) {
  EXPECT_EQ(send_login(kGatewayA, 1s).conflict_age_ms, 0);
  EXPECT_EQ(send_login(kGatewayB, 3s).conflict_age_ms, 1998);
  sequencer_->on_view_started({.end_time = LogTime{1h}});
  sequencer_->on_view_started({.end_time = LogTime{300ms}});
  EXPECT_EQ(send_login(kGatewayA, 1h + 4300ms).conflict_age_ms, 999);
}

TEST_F(LegacyLoginAgeTest, GrantsOfDifferentViewsAreNotConcurrent) {
  send_login(kGatewayA, 1s, 500ms);
  sequencer_->on_view_started({.end_time = LogTime{60ms}});
  EXPECT_EQ(send_login(kGatewayB, 1070ms, 520ms).conflict_age_ms, 9);
}

TEST_F(LegacyLoginTest, OnlyAnotherSessionFailsAConditionalLogin) {
  const auto log_in = [&](NodeId gateway, Epoch expected_epoch) {
    send_message(gateway, LoginAcquireRequest{.acquire = {.uses_v3_rules = true,
                                                          .account_id = kAccount,
                                                          .expected_epoch = expected_epoch}});
    return harness_.take_messages<AcquireReply>(gateway).at(0).status;
  };
  EXPECT_EQ(log_in(kGatewayA, {}), RequestStatus::kOk);
  send_message(kGatewayB, AcquireRequest{.is_sessionless = true,
                                         .uses_v3_rules = true,
                                         .account_id = kAccount,
                                         .expected_epoch = Epoch{2}});
  harness_.confirm_messages(kGatewayB);
  // The first session has missed the reports of epoch 3, so it cannot continue.
  EXPECT_EQ(acquire_account(kGatewayA, Epoch{2}).status, RequestStatus::kStaleEpoch);
  EXPECT_EQ(log_in(kGatewayA, Epoch{4}), RequestStatus::kStaleEpoch);
  EXPECT_EQ(log_in(kGatewayA, Epoch{2}), RequestStatus::kOk);
  EXPECT_EQ(log_in(kGatewayB, Epoch{2}), RequestStatus::kStaleEpoch);

  send_request(1, {.account_id = kAccount, .type = EventType::kAccountKilled});
  confirm_all_commands();
  EXPECT_EQ(log_in(kGatewayA, {}), RequestStatus::kAccountKilled);
  EXPECT_EQ(log_in(kGatewayB, Epoch{4}), RequestStatus::kStaleEpoch);
}

TEST_F(LegacyLoginTest, OnlyAnotherClientRaisesThePriorEpochOfAToken) {
  const LoginAcquireRequest login{.acquire = {.account_id = kAccount}};
  const auto log_in = [&](NodeId gateway, std::uint64_t token) {
    send_message(gateway, TokenAcquireRequest{.client_token = token, .login = login});
    return harness_.take_messages<TokenAcquireReply>(gateway).at(0).prior_epoch;
  };
  EXPECT_EQ(log_in(kGatewayA, 8), Epoch{1});
  EXPECT_EQ(log_in(kGatewayA, 9), Epoch{2});
  EXPECT_EQ(log_in(kGatewayB, 9), Epoch{2});
  EXPECT_EQ(acquire_account(kGatewayB, Epoch{4}).epoch, Epoch{5});  // A renewal.
  EXPECT_EQ(log_in(kGatewayA, 9), Epoch{2});
  send_message(kGatewayA, login);
  EXPECT_EQ(harness_.take_messages<AcquireReply>(kGatewayA).at(0).epoch, Epoch{7});

  // The session at A regains the account after a login during the kill, whose gateway is gone.
  send_request(1, {.account_id = kAccount, .type = EventType::kAccountKilled});
  confirm_all_commands();
  EXPECT_EQ(log_in(kGatewayB, 9), Epoch{8});
  harness_.channels.get_channel(kGatewayB).state.nonce = 0;
  send_request(2, {.account_id = kAccount, .type = EventType::kAccountReinstated});
  EXPECT_EQ(acquire_account(kGatewayA, Epoch{7}).epoch, Epoch{9});
  EXPECT_EQ(log_in(kGatewayA, 9), Epoch{9});
}

TEST_F(LegacyLoginTest, CurrentRulesDropItsState) {
  const auto has_section = [&] {
    const ByteBuffer checkpoint = serialize_state(*sequencer_);
    Bytes sections = checkpoint;
    std::ignore = consume_section(sections, SectionTag::kExchangeState);
    return consume_section(sections, SectionTag::kLastLogins).has_value();
  };
  send_message(kGatewayA, LoginAcquireRequest{.acquire = {.account_id = kAccount}});
  sequencer_->set_rule_version(RuleVersion::kViewGaps);
  EXPECT_TRUE(has_section());
  sequencer_->set_rule_version(RuleVersion::kRelease040);
  EXPECT_FALSE(has_section());
}

class ConditionalLoginTest : public SequencerTest {
 protected:
  ConditionalLoginReply send_login(NodeId gateway, ConditionalLoginRequest request) {
    request.account_id = request.account_id == AccountId{} ? kAccount : request.account_id;
    send_message(gateway, request);
    const auto reply = harness_.take_messages<ConditionalLoginReply>(gateway).at(0);
    return reply;
  }

  AcquireReply send_renewal(NodeId gateway, const ConditionalLoginReply& login) {
    send_message(gateway, RenewalRequest{.account_id = kAccount,
                                         .expected_epoch = login.acquire.epoch,
                                         .ordinal = login.ordinal});
    const auto reply = harness_.take_messages<AcquireReply>(gateway).at(0);
    return reply;
  }

  void kill_account() {
    send_request(1, {.account_id = kAccount, .type = EventType::kAccountKilled});
    confirm_all_commands();
  }
};

TEST_F(ConditionalLoginTest, FirstMatchingRowDecides) {
  using enum RequestStatus;
  struct TestCase {
    const char* name;
    ConditionalLoginRequest last_request;
    ConditionalLoginRequest request;
    bool has_applied_last_grant;
    RequestStatus expected_status;
  };
  const ConditionalLoginRequest numbered{.run = 7, .number = 5};
  const TestCase test_cases[] = {
      {"plain after plain", {}, {}, true, kOk},
      {"plain that overlaps plain", {}, {}, false, kConflict},
      {"run 0 has no order of numbers", {.number = 5}, {.number = 4}, true, kOk},
      {"plain after numbered", numbered, {}, true, kOk},
      {"lower number", numbered, {.run = 7, .number = 4}, true, kStaleEpoch},
      {"lower number that overlaps", numbered, {.run = 7, .number = 4}, false, kStaleEpoch},
      {"equal number", numbered, numbered, true, kOk},
      {"higher number that overlaps", numbered, {.run = 7, .number = 6}, false, kConflict},
      {"takeover from another run", numbered, {.run = 8, .number = 1}, true, kOk},
      {"reconnect", numbered, {.is_reconnect = true, .run = 7, .number = 6}, true, kOk},
      {"older reconnect",
       numbered,
       {.is_reconnect = true, .run = 7, .number = 4},
       true,
       kStaleEpoch},
      {"reconnect after another run",
       numbered,
       {.is_reconnect = true, .run = 8},
       true,
       kStaleEpoch},
      {"reconnect that overlaps plain", {}, {.is_reconnect = true, .run = 8}, false, kStaleEpoch},
  };
  for (TestCase test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    sequencer_.emplace(harness_.context, harness_.channels, sink_);
    events_.clear();
    const Sequence grant_sequence =
        send_login(kGatewayA, test_case.last_request).acquire.grant_sequence;
    test_case.request.max_sequence = grant_sequence - (test_case.has_applied_last_grant ? 0 : 1);
    test_case.request.tag = 99;
    const ConditionalLoginReply reply = send_login(kGatewayB, test_case.request);
    const std::uint64_t login_count = test_case.expected_status == kOk ? 2 : 1;
    EXPECT_EQ(reply.acquire.status, test_case.expected_status);
    EXPECT_EQ(reply.acquire.tag, 99U);
    EXPECT_EQ(reply.ordinal, LoginOrdinal{login_count});
    EXPECT_EQ(events_.size(), login_count);
  }
}

TEST_F(ConditionalLoginTest, AccountsHaveSeparateRecords) {
  send_login(kGatewayA, {.run = 7});
  const auto reply =
      send_login(kGatewayB, {.is_reconnect = true, .account_id = kOtherAccount, .run = 8});
  EXPECT_EQ(reply.acquire.status, RequestStatus::kOk);
  const auto unknown = send_login(kGatewayB, {.account_id = AccountId{8}});
  EXPECT_EQ(unknown.acquire.status, RequestStatus::kUnknownAccount);
  EXPECT_EQ(unknown.ordinal, LoginOrdinal{});
}

TEST_F(ConditionalLoginTest, RepeatConflictsAgainAfterEachFurtherLogin) {
  for (const RequestStatus expected_status : {RequestStatus::kOk, RequestStatus::kAccountKilled}) {
    if (expected_status == RequestStatus::kAccountKilled) {
      kill_account();
    }
    send_login(kGatewayA, {.max_sequence = kAnySequence});
    const ConditionalLoginReply first = send_login(kGatewayB, {});
    EXPECT_EQ(first.acquire.status, RequestStatus::kConflict);
    send_login(kGatewayA, {.conflict_ordinal = first.ordinal});
    const ConditionalLoginReply second = send_login(kGatewayB, {.conflict_ordinal = first.ordinal});
    EXPECT_EQ(second.acquire.status, RequestStatus::kConflict);
    EXPECT_EQ(send_login(kGatewayB, {.conflict_ordinal = second.ordinal}).acquire.status,
              expected_status);
  }
}

TEST_F(ConditionalLoginTest, LoginToAKilledAccountConflictsUntilTheNextEvent) {
  kill_account();
  const Sequence sequence = events_.back().sequence;
  send_login(kGatewayA, {});
  EXPECT_EQ(send_login(kGatewayB, {.max_sequence = sequence}).acquire.status,
            RequestStatus::kConflict);
  EXPECT_EQ(send_login(kGatewayB, {.max_sequence = sequence + 1}).acquire.status,
            RequestStatus::kAccountKilled);
}

TEST_F(ConditionalLoginTest, OnlyTheLastLoginRenewsAfterAKill) {
  const ConditionalLoginReply before_kill = send_login(kGatewayA, {});
  kill_account();
  const ConditionalLoginReply first = send_login(kGatewayB, {.max_sequence = kAnySequence});
  const ConditionalLoginReply second = send_login(kGatewayB, {.max_sequence = kAnySequence});
  EXPECT_EQ(send_renewal(kGatewayB, second).status, RequestStatus::kAccountKilled);
  send_request(2, {.account_id = kAccount, .type = EventType::kAccountReinstated});
  EXPECT_EQ(send_renewal(kGatewayB, first).status, RequestStatus::kStaleEpoch);
  const auto nonce = std::exchange(harness_.channels.get_channel(kGatewayB).state.nonce, 0);
  EXPECT_EQ(send_renewal(kGatewayA, before_kill).status, RequestStatus::kStaleEpoch);
  harness_.channels.get_channel(kGatewayB).state.nonce = nonce;
  EXPECT_EQ(send_renewal(kGatewayB, second).status, RequestStatus::kOk);
}

TEST_F(ConditionalLoginTest, WithdrawalElsewhereEndsRenewalsButNoReconnect) {
  const ConditionalLoginReply login = send_login(kGatewayA, {.run = 7, .number = 1});
  send_message(kGatewayB, AcquireRequest{.is_sessionless = true,
                                         .account_id = kAccount,
                                         .expected_epoch = login.acquire.epoch});
  EXPECT_EQ(send_renewal(kGatewayA, login).status, RequestStatus::kStaleEpoch);
  const ConditionalLoginReply reply = send_login(
      kGatewayA,
      {.is_reconnect = true, .max_sequence = login.acquire.grant_sequence, .run = 7, .number = 2});
  EXPECT_EQ(reply.acquire.status, RequestStatus::kOk);
  EXPECT_EQ(reply.prior_epoch, login.prior_epoch);
}

TEST_F(ConditionalLoginTest, RunIsTheDefaultClientToken) {
  const auto get_prior_epoch = [&](std::uint64_t client_token, std::uint64_t run) {
    return send_login(kGatewayA,
                      {.max_sequence = kAnySequence, .client_token = client_token, .run = run})
        .prior_epoch;
  };
  EXPECT_EQ(get_prior_epoch(0, 7), Epoch{1});
  EXPECT_EQ(get_prior_epoch(0, 7), Epoch{1});
  EXPECT_EQ(get_prior_epoch(7, 8), Epoch{1});
  EXPECT_EQ(get_prior_epoch(0, 8), Epoch{4});
  EXPECT_EQ(get_prior_epoch(0, 0), Epoch{5});
  EXPECT_EQ(get_prior_epoch(0, 0), Epoch{6});
}

TEST_F(ConditionalLoginTest, OnlyAnotherSessionFailsTheEpochCondition) {
  const auto log_in = [&](NodeId gateway, Epoch expected_epoch) {
    return send_login(gateway, {.expected_epoch = expected_epoch, .max_sequence = kAnySequence})
        .acquire.status;
  };
  EXPECT_EQ(log_in(kGatewayA, {}), RequestStatus::kOk);
  send_message(
      kGatewayB,
      AcquireRequest{.is_sessionless = true, .account_id = kAccount, .expected_epoch = Epoch{2}});
  EXPECT_EQ(log_in(kGatewayA, Epoch{4}), RequestStatus::kStaleEpoch);
  EXPECT_EQ(log_in(kGatewayA, Epoch{2}), RequestStatus::kOk);
  EXPECT_EQ(log_in(kGatewayB, Epoch{2}), RequestStatus::kStaleEpoch);
  kill_account();
  EXPECT_EQ(log_in(kGatewayA, {}), RequestStatus::kAccountKilled);
  EXPECT_EQ(log_in(kGatewayB, Epoch{4}), RequestStatus::kStaleEpoch);
}

TEST_F(ConditionalLoginTest, FailedEpochConditionLeavesTheRecord) {
  const ConditionalLoginReply first = send_login(kGatewayA, {});
  const ConditionalLoginReply second = send_login(kGatewayB, {.max_sequence = kAnySequence});
  const ConditionalLoginReply refused =
      send_login(kGatewayA, {.expected_epoch = first.acquire.epoch, .max_sequence = kAnySequence});
  EXPECT_EQ(refused.acquire.status, RequestStatus::kStaleEpoch);
  EXPECT_EQ(refused.ordinal, second.ordinal);
  EXPECT_EQ(
      send_login(kGatewayA, {.expected_epoch = second.acquire.epoch, .max_sequence = kAnySequence})
          .acquire.status,
      RequestStatus::kOk);
}

TEST_F(SequencerTest, ConditionalAcquireNeverTakesAnAccountBack) {
  const AcquireReply first = acquire_account(kGatewayA);
  const AcquireReply second = acquire_account(kGatewayB);
  EXPECT_GT(second.epoch, first.epoch);
  EXPECT_EQ(acquire_account(kGatewayA, first.epoch).status, RequestStatus::kStaleEpoch);
  ASSERT_EQ(events_.size(), 2U);
  EXPECT_EQ(events_[1].previous_sequence, first.grant_sequence);
  EXPECT_EQ(events_[1].owner, GatewayId{1});
  EXPECT_EQ(events_[1].get_body<EpochChange>().previous_owner, GatewayId{0});
}

TEST_F(SequencerTest, DepositAppliesOnceAndItsIdCannotBeReused) {
  send_transfer(1, EventType::kDeposit, Money{5});
  const AdminReply original = take_reply();
  send_transfer(1, EventType::kDeposit, Money{5});
  const AdminReply duplicate = take_reply();
  EXPECT_TRUE(duplicate.is_duplicate);
  EXPECT_EQ(duplicate.sequence, original.sequence);
  send_transfer(1, EventType::kDeposit, Money{6});
  EXPECT_EQ(take_reply().status, RequestStatus::kRequestIdConflict);
  EXPECT_EQ(events_.size(), 1U);
}

TEST_F(SequencerTest, RepeatsChangeNothingAfterManyRequestsAndInTheNextGeneration) {
  acquire_account(kGatewayA);
  send_transfer(1, EventType::kDeposit, Money{5});
  send_transfer(2, EventType::kWithdrawal, Money{5});
  send_message(kGatewayA, take_withdrawal(kGatewayA));
  send_request(3, {.account_id = kAccount, .type = EventType::kAccountReinstated});
  close_market(4);
  send_request(5, make_market_change(MarketPhase::kOpen));
  close_market(6);
  AdminRequest deposit{.event =
                           make_event(EventType::kDeposit, kAccount, Transfer{.amount = Money{1}})};
  for (std::uint64_t request_id = 10; request_id < 110'000; ++request_id) {
    deposit.request_id = RequestId{request_id};
    apply_messages(kAdmin, to_bytes(deposit));
  }
  EXPECT_EQ(take_reply().status, RequestStatus::kOk);

  const auto expect_repeats_change_nothing = [&] {
    events_.clear();
    for (const auto& [request_id, event] :
         {std::pair{1, make_event(EventType::kDeposit, kAccount, Transfer{.amount = Money{5}})},
          {2, make_event(EventType::kWithdrawal, kAccount, Transfer{.amount = Money{5}})},
          {3, {.account_id = kAccount, .type = EventType::kAccountReinstated}},
          {5, make_market_change(MarketPhase::kOpen)}}) {
      apply_messages(kAdmin,
                     to_bytes(AdminRequest{.request_id = RequestId(request_id), .event = event}));
      const AdminReply reply = take_reply();
      EXPECT_TRUE(reply.is_duplicate && reply.status == RequestStatus::kOk) << request_id;
    }
    EXPECT_TRUE(events_.empty());
  };
  expect_repeats_change_nothing();
  sequencer_->get_request_log().copy_to_genesis(harness_.genesis);
  sequencer_.emplace(harness_.context, harness_.channels, sink_);
  expect_repeats_change_nothing();
}

TEST_F(SequencerTest, ExpiredIdIsRefusedUnlessItIsAKill) {
  std::uint64_t request_id = 0;
  const auto send_dated_request = [&](EventType type, int age_days) {
    send_message(kAdmin, AdminRequest{.request_id = RequestId{++request_id},
                                      .event = {.account_id = kAccount, .type = type},
                                      .request_date = Date(to_underlying(kToday) - age_days)});
    confirm_all_commands();
    return take_reply().status;
  };
  EXPECT_EQ(send_dated_request(EventType::kAccountReinstated, -400), RequestStatus::kOk);
  EXPECT_EQ(send_dated_request(EventType::kAccountReinstated, 0), RequestStatus::kOk);
  EXPECT_EQ(send_dated_request(EventType::kAccountReinstated, 30), RequestStatus::kOk);
  EXPECT_EQ(send_dated_request(EventType::kAccountReinstated, 31),
            RequestStatus::kRequestIdExpired);
  EXPECT_EQ(send_dated_request(EventType::kAccountKilled, 31), RequestStatus::kOk);
  EXPECT_TRUE(get_ledger().is_killed);
}

TEST_F(SequencerTest, RecentIdIsAcceptedAfterARequestUnderAClockThatWasAhead) {
  const auto send_dated_request = [&](std::uint32_t id, int age_days) {
    send_message(kAdmin, AdminRequest{.request_id = RequestId{id},
                                      .event = make_event(EventType::kDeposit, kAccount,
                                                          Transfer{.amount = Money{1}}),
                                      .request_date = Date(to_underlying(kToday) - age_days),
                                      .is_date_recent = true,
                                      .attempt_id = id});
    return take_reply().status;
  };
  EXPECT_EQ(send_dated_request(1, 0), RequestStatus::kOk);
  EXPECT_EQ(send_dated_request(2, 40), RequestStatus::kOk);
}

TEST_F(SequencerTest, ReplyNamesTheAttemptThatApplied) {
  for (const auto& [amount, expected_index] : {std::pair{1U, 11U}, {0U, 0U}}) {
    for (const std::uint32_t attempt_id : {11, 12}) {
      send_message(kAdmin, AdminRequest{.request_id = RequestId{amount},
                                        .event = make_event(EventType::kDeposit, kAccount,
                                                            Transfer{.amount = Money{amount}}),
                                        .attempt_id = attempt_id});
      EXPECT_EQ(take_reply().refused_index, expected_index);
    }
  }
}

TEST_F(SequencerTest, RefusesAmountsOutOfRange) {
  for (const std::int64_t units : {std::int64_t{0}, std::int64_t{-1}, INT64_MAX}) {
    send_transfer(units, EventType::kDeposit, Money{units});
    EXPECT_EQ(take_reply().status, RequestStatus::kInvalidArgument) << units;
  }
  send_transfer(1, EventType::kDeposit, kMaxBalance);
  EXPECT_EQ(take_reply().status, RequestStatus::kBalanceTooLarge);
  EXPECT_TRUE(events_.empty());
}

TEST_F(SequencerTest, WithdrawalCommitsOnlyUnderTheCurrentEpoch) {
  acquire_account(kGatewayA);
  send_transfer(1, EventType::kWithdrawal, Money{600});
  const WithdrawalDecision stale_decision = take_withdrawal(kGatewayA);
  acquire_account(kGatewayB);
  send_message(kGatewayA, stale_decision);
  EXPECT_EQ(take_reply().status, RequestStatus::kUnavailable);
  EXPECT_EQ(take_reply(kGatewayA).status, RequestStatus::kStaleEpoch);
  EXPECT_EQ(events_.back().type, EventType::kEpochGranted);

  send_transfer(1, EventType::kWithdrawal, Money{600});
  send_message(kGatewayB, take_withdrawal(kGatewayB));
  EXPECT_EQ(events_.back().type, EventType::kWithdrawal);
  EXPECT_EQ(take_reply().sequence, events_.back().sequence);
}

TEST_F(SequencerTest, KillSwitchRepliesAfterEveryEngineAndBlocksGrants) {
  send_request(1, {.account_id = kAccount, .type = EventType::kAccountKilled});
  confirm_commands(0);
  EXPECT_EQ(take_reply().status, RequestStatus::kUnconfirmed);
  EXPECT_FALSE(get_ledger().is_kill_confirmed());
  confirm_commands(1);
  EXPECT_EQ(take_reply().status, RequestStatus::kOk);
  EXPECT_TRUE(get_ledger().is_kill_confirmed());
  send_request(3, {.account_id = kAccount, .type = EventType::kAccountKilled});
  EXPECT_TRUE(get_ledger().is_kill_confirmed());
  confirm_all_commands();
  EXPECT_EQ(acquire_account(kGatewayA).status, RequestStatus::kAccountKilled);
  send_request(2, {.account_id = kAccount, .type = EventType::kAccountReinstated});
  EXPECT_EQ(acquire_account(kGatewayA).status, RequestStatus::kOk);
}

TEST_F(SequencerTest, ReinstatementIsUnavailableUntilEveryEngineHasTheKill) {
  send_request(1, {.account_id = kAccount, .type = EventType::kAccountKilled});
  confirm_commands(0);
  send_request(2, {.account_id = kAccount, .type = EventType::kAccountReinstated});
  EXPECT_EQ(take_reply().status, RequestStatus::kUnavailable);
  EXPECT_EQ(acquire_account(kGatewayA).status, RequestStatus::kAccountKilled);
  confirm_commands(1);
  send_request(2, {.account_id = kAccount, .type = EventType::kAccountReinstated});
  EXPECT_EQ(acquire_account(kGatewayA).status, RequestStatus::kOk);
}

TEST_F(SequencerTest, DayRollResetsFilledOnlyAfterEveryEnginesLastTrade) {
  const StreamEvent start_day = make_event(EventType::kMarketChanged, kNoAccount, MarketState{});
  send_request(1, make_event(EventType::kMarketChanged, kNoAccount,
                             MarketState{.phase = MarketPhase::kClosing}));
  confirm_commands(0);
  send_request(2, start_day);
  EXPECT_EQ(take_reply().status, RequestStatus::kWrongMarketPhase);
  send_message(make_engine_node(EngineId{1}),
               Trade{.quantity = 1, .price = Price{5}, .maker = {kAccount}, .taker = {kAccount}});
  confirm_commands(1);
  send_request(3, start_day);

  std::vector<EventType> types(events_.size());
  std::ranges::transform(events_, types.begin(), &StreamEvent::type);
  using enum EventType;
  EXPECT_THAT(types, testing::ElementsAre(kMarketChanged, kTradeReport, kTradeReport,
                                          kMarketChanged, kFilledReset, kMarketChanged));
  EXPECT_EQ(events_.back().get_body<MarketState>().day_number, 2U);
}

TEST_F(SequencerTest, StepOfTheWallClockDoesNotMoveTheActionClock) {
  sequencer_->on_messages(kAdmin, to_bytes(ActionTimeRequest{}), {kNow, LogTime{1s}});
  sequencer_->on_messages(kAdmin, to_bytes(ActionTimeRequest{}), {kNow + 1h, LogTime{3s}});
  const auto replies = harness_.take_messages<ActionTimeReply>(kAdmin);
  EXPECT_EQ(replies.at(1).time - replies.at(0).time, 2s);
}

TEST_F(SequencerTest, SupersededReinstatementStaysRefused) {
  send_message(kAdmin, ActionTimeRequest{});
  OrderedAdminRequest reinstatement{
      .issue_time = harness_.take_messages<ActionTimeReply>(kAdmin).at(0).time,
      .request = {.request_id = RequestId{1},
                  .event = {.account_id = kAccount, .type = EventType::kAccountReinstated}}};
  send_message(kAdmin,
               OrderedAdminRequest{.request = {.request_id = RequestId{2},
                                               .event = {.account_id = kAccount,
                                                         .type = EventType::kAccountKilled}}});
  confirm_all_commands();
  for (int attempt = 0; attempt < 2; ++attempt) {
    send_message(kAdmin, reinstatement);
    EXPECT_EQ(take_reply().status, RequestStatus::kSuperseded);
    reinstatement.issue_time = LogTime::max();
  }
  EXPECT_TRUE(get_ledger().is_killed);
}

TEST_F(SequencerTest, SequenceOfAKillOrACloseFollowsItsLastTrade) {
  const StreamEvent kill{.account_id = kAccount, .type = EventType::kAccountKilled};
  RequestId request_id{};
  for (const auto& events :
       {std::vector{kill, kill}, {make_market_change(MarketPhase::kClosing)}}) {
    std::vector<OrderedAdminRequest> requests;
    for (const StreamEvent& event : events) {
      request_id = RequestId{to_underlying(request_id) + 1};
      requests.push_back({.request = {.request_id = request_id, .event = event}});
      send_message(kAdmin, requests.back());
    }
    send_message(
        kEngine,
        Trade{.quantity = 1, .price = Price{1}, .maker = {kAccount}, .taker = {kOtherAccount}});
    confirm_all_commands();
    auto replies = harness_.take_messages<AdminReply>(kAdmin);
    std::erase_if(replies,
                  [](const AdminReply& reply) { return reply.status != RequestStatus::kOk; });
    EXPECT_EQ(replies.size(), requests.size());
    for (const OrderedAdminRequest& request : requests) {
      send_message(kAdmin, request);
      replies.push_back(take_reply());
    }
    EXPECT_NE(events_.back().type, EventType::kTradeReport);
    EXPECT_THAT(replies,
                testing::Each(testing::Field(&AdminReply::sequence, events_.back().sequence)));
  }
}

TEST_F(SequencerTest, UnnamedDayStartIsRefusedOnlyNearTheLastUnnamedOne) {
  const auto roll_day = [&](std::uint64_t id, std::uint16_t hour, Date date = Date{1}) {
    const auto take_final_status = [&] {
      confirm_commands(0);
      confirm_commands(1);
      return take_reply().status;
    };
    send_message(make_engine_node(EngineId{1}),
                 Trade{.quantity = 1, .price = Price{5}, .maker = {kAccount}, .taker = {kAccount}});
    send_request(100 + id, make_event(EventType::kMarketChanged, kNoAccount,
                                      MarketState{.phase = MarketPhase::kClosing}));
    take_final_status();
    send_message(kAdmin, AdminRequest{.request_hour = CyclicHour{hour},
                                      .request_id = RequestId{id},
                                      .event = make_event(EventType::kMarketChanged, kNoAccount,
                                                          MarketState{}),
                                      .request_date = date});
    return take_final_status();
  };
  using enum RequestStatus;
  EXPECT_EQ(roll_day(1, 0), kOk);
  EXPECT_EQ(roll_day(2, 0), kOk);  // The log of an earlier release.
  EXPECT_EQ(roll_day(3, UINT16_MAX), kOk);
  EXPECT_EQ(roll_day(3, 1), kOk);  // A duplicate in the next hour.
  EXPECT_EQ(roll_day(4, UINT16_MAX - 1), kRepeatedDayStart);
  EXPECT_EQ(roll_day(5, 12), kRepeatedDayStart);
  EXPECT_EQ(roll_day(6, 12, Date{}), kOk);
  EXPECT_EQ(roll_day(7, 13), kOk);
  EXPECT_EQ(events_.back().get_body<MarketState>().day_number, 6U);
}

StreamEvent make_creation(std::uint32_t account_id) {
  return make_event(EventType::kAccountCreated, AccountId{account_id}, Transfer{});
}

TEST_F(SequencerTest, DelayedCopyOfARefusedWithdrawalStaysRefused) {
  acquire_account(kGatewayA);
  send_transfer(1, EventType::kWithdrawal, Money{2'000});
  WithdrawalDecision decision = take_withdrawal(kGatewayA);
  decision.status = RequestStatus::kInsufficientBalance;
  send_message(kGatewayA, decision);
  EXPECT_EQ(take_reply().status, RequestStatus::kInsufficientBalance);
  send_transfer(2, EventType::kDeposit, Money{2'000});
  EXPECT_EQ(take_reply().status, RequestStatus::kOk);
  send_transfer(1, EventType::kWithdrawal, Money{2'000});
  EXPECT_EQ(take_reply().status, RequestStatus::kInsufficientBalance);
}

TEST_F(SequencerTest, BatchAppliesEntirelyOrNotAtAll) {
  send_batch(1, {make_creation(8), make_creation(9), make_creation(7)});
  const AdminReply refusal = take_reply();
  EXPECT_EQ(refusal.status, RequestStatus::kAccountExists);
  EXPECT_EQ(refusal.refused_index, 2U);
  send_batch(2, {make_creation(8), make_creation(8)});
  EXPECT_EQ(take_reply().refused_index, 1U);
  EXPECT_TRUE(events_.empty());

  for (const bool is_duplicate : {false, true}) {
    send_batch(3, {make_creation(8), make_creation(9)});
    EXPECT_EQ(take_reply().is_duplicate, is_duplicate);
    EXPECT_EQ(events_.size(), 2U);
  }
}

TEST_F(SequencerTest, ClosedChannelDiscardsItsPartialBatch) {
  send_message(kAdmin, AdminRequest{.is_continued = true, .event = make_creation(8)});
  sequencer_->on_channel_closed(kAdmin);
  send_batch(1, {make_creation(9)});
  ASSERT_EQ(events_.size(), 1U);
  EXPECT_EQ(events_[0].account_id, AccountId{9});
}

TEST_F(SequencerTest, ControlIsConfirmedOnlyByEveryEnginesLastCommand) {
  const StreamEvent controls[] = {
      make_event(EventType::kLimitsChanged, kAccount, AccountLimits{Money{1}}),
      make_event(EventType::kSymbolRestricted, kAccount, SymbolRestriction{}),
      make_event(EventType::kCredentialChanged, kNoAccount, Credential{kUsername, false})};
  std::vector<AccountId> account_ids;
  for (const StreamEvent& control : controls) {
    send_request(to_underlying(control.type), control);
    EXPECT_EQ(take_reply().unconfirmed_engines, 0b11U);
    confirm_commands(1);
    for (const EngineCommand& command : harness_.take_messages<EngineCommand>(kEngine)) {
      send_request(to_underlying(control.type), control);
      const AdminReply reply = take_reply();
      EXPECT_EQ(reply.status, RequestStatus::kUnconfirmed);
      EXPECT_EQ(reply.unconfirmed_engines, 0b01U);
      account_ids.push_back(command.event.account_id);
      send_message(kEngine, CommandApplied{.sequence = command.event.sequence});
    }
    EXPECT_EQ(take_reply().status, RequestStatus::kOk);
  }
  EXPECT_THAT(account_ids, testing::ElementsAre(kAccount, kAccount, kAccount, kOtherAccount));
}

TEST_F(SequencerTest, WithdrawalDecisionThatPredatesAControlIsRefused) {
  acquire_account(kGatewayA);
  send_transfer(1, EventType::kWithdrawal, Money{600});
  const WithdrawalDecision stale_decision = take_withdrawal(kGatewayA);
  send_request(2, make_event(EventType::kLimitsChanged, kAccount, AccountLimits{}));
  send_message(kGatewayA, stale_decision);
  EXPECT_EQ(take_reply().status, RequestStatus::kUnavailable);

  send_transfer(1, EventType::kWithdrawal, Money{600});
  const WithdrawalDecision decision = take_withdrawal(kGatewayA);
  send_message(kGatewayA, stale_decision);
  EXPECT_EQ(take_reply(kGatewayA).status, RequestStatus::kUnavailable);
  EXPECT_EQ(get_ledger().balance, Money{1'000});
  send_message(kGatewayA, decision);
  EXPECT_EQ(get_ledger().balance, Money{400});
}

TEST_F(SequencerTest, KilledAccountCanWithdrawWhatItsLastTradeLeaves) {
  send_request(1, {.account_id = kAccount, .type = EventType::kAccountKilled});
  confirm_commands(1);
  send_transfer(2, EventType::kWithdrawal, Money{901});
  EXPECT_EQ(take_reply().status, RequestStatus::kUnavailable);
  send_message(
      kEngine,
      Trade{.quantity = 20, .price = Price{5}, .maker = {kAccount}, .taker = {kOtherAccount}});
  confirm_commands(0);
  send_transfer(2, EventType::kWithdrawal, Money{901});
  EXPECT_EQ(take_reply().status, RequestStatus::kInsufficientBalance);
  send_transfer(3, EventType::kWithdrawal, Money{900});
  EXPECT_EQ(take_reply().status, RequestStatus::kOk);
  EXPECT_EQ(get_ledger().balance, Money{100});
}

TEST_F(SequencerTest, OnlyAMarketOpenAddsEnginesWhateverTheConfigSays) {
  harness_.config.engine_count = 5;
  const Instrument instrument{
      *pad_text<Symbol>("NEW"), {}, EngineId{2}, false, Price{1}, Price{1}, Price{9}};
  close_market(1);
  EXPECT_EQ(sequencer_->get_state().get_market().phase, MarketPhase::kClosed);
  send_request(2, make_event(EventType::kInstrumentChanged, kNoAccount, instrument));
  EXPECT_EQ(take_reply().status, RequestStatus::kInvalidArgument);
  send_message(kAdmin, AdminRequest{.request_id = RequestId{3},
                                    .event = make_market_change(MarketPhase::kOpen),
                                    .engine_count = 3});
  EXPECT_EQ(take_reply().unconfirmed_engines, 0b111U);
  send_request(4, make_event(EventType::kInstrumentChanged, kNoAccount, instrument));
  confirm_all_commands();
  EXPECT_EQ(take_reply().status, RequestStatus::kOk);
}

TEST_F(SequencerTest, MarketOpenCarriesThePositionOfEarlierDays) {
  for (std::uint64_t day = 1; day <= 2; ++day) {
    send_message(kEngine, Trade{.maker_side = Side::kSellShort,
                                .taker_side = Side::kBuy,
                                .quantity = 2,
                                .price = Price{5},
                                .maker = {kAccount},
                                .taker = {kOtherAccount}});
    close_market(2 * day);
    send_request(2 * day + 1, make_market_change(MarketPhase::kOpen));
    EXPECT_EQ(get_ledger().carried_position - MoneyCounter{}, Money{-10 * std::int64_t(day)});
  }
}

TEST_F(SequencerTest, LongRequestsRunInSlicesAndLaterMessagesWait) {
  constexpr std::uint32_t kCount = 2'000;
  ByteBuffer messages;
  ByteBuffer trades;
  for (std::uint32_t id = 100; id < 100 + kCount; ++id) {
    append_value(messages, AdminRequest{.is_continued = true, .event = make_creation(id)});
    append_value(
        trades,
        Trade{
            .quantity = 1, .price = Price{5}, .maker = {AccountId{id}}, .taker = {AccountId{id}}});
  }
  append_value(messages, AdminRequest{.event = make_event(EventType::kLimitsChanged, AccountId{100},
                                                          AccountLimits{})});
  append_value(messages, AdminRequest{.request_id = RequestId{1}, .event = make_creation(8)});
  EXPECT_LE(apply_messages(kAdmin, messages), 65U);
  ASSERT_EQ(events_.size(), kCount + 2);
  EXPECT_EQ(events_.back().account_id, AccountId{8});
  EXPECT_TRUE(harness_.take_messages<EngineCommand>(kEngine).empty());

  apply_messages(kEngine, trades);
  close_market(2);
  events_.clear();
  const AdminRequest market_open{.request_id = RequestId{3},
                                 .event = make_market_change(MarketPhase::kOpen)};
  EXPECT_LE(apply_messages(kAdmin, to_bytes(market_open)), 64U);
  ASSERT_EQ(events_.size(), kCount + 1);
  EXPECT_EQ(events_.back().type, EventType::kMarketChanged);
}

class ImportTest : public SequencerTest {
 protected:
  std::uint32_t draw_below(std::uint32_t count) { return random_() % count; }

  /// Draws from few names and amounts, so that requests conflict.
  StreamEvent draw_event() {
    const AccountId account_id{5 + draw_below(4)};
    const FirmName firm_name = *pad_text<FirmName>(std::array{"default", "A", "B"}[draw_below(3)]);
    const Username username = *pad_text<Username>(std::array{"NORTH", "X", "Y"}[draw_below(3)]);
    const Money amount{500 * draw_below(5)};
    const std::array events{
        make_event(EventType::kFirmChanged, kNoAccount,
                   FirmChange{{.name = firm_name, .limit = amount}, FirmAction::kSetLimit}),
        make_event(EventType::kAccountCreated, account_id,
                   AccountOpeningRequest{{.amount = amount}, firm_name}),
        make_event(EventType::kFirmAssigned, account_id, FirmAssignment{firm_name}),
        make_event(EventType::kExposureModeSet, account_id,
                   static_cast<ExposureMode>(draw_below(2))),
        make_event(EventType::kLimitsChanged, account_id, AccountLimits{amount}),
        make_event(EventType::kCredentialChanged, kNoAccount, Credential{username}),
        make_event(EventType::kAccountBound, kNoAccount,
                   AccountBinding{.username = username, .account_id = account_id})};
    return events[draw_below(events.size())];
  }

  /// As an admin node does, it puts the bindings last.
  std::vector<StreamEvent> draw_batch() {
    std::vector<StreamEvent> events;
    for (std::uint32_t count = 1 + draw_below(4); count > 0; --count) {
      const StreamEvent event = draw_event();
      events.insert(event.type == EventType::kAccountBound ? events.end() : events.begin(), event);
    }
    return events;
  }

  RequestStatus submit_import(std::uint64_t id, const std::vector<StreamEvent>& events,
                              bool is_dry_run) {
    events_.clear();
    for (const StreamEvent& event : events) {
      send_message(kAdmin, AdminRequest{.is_continued = &event != &events.back(),
                                        .request_id = RequestId{id},
                                        .import_mode = ImportMode::kUpdate,
                                        .is_dry_run = is_dry_run,
                                        .event = event});
    }
    confirm_all_commands();
    return take_reply().status;
  }

  std::map<FirmId, Money> sum_credits() const {
    const ExchangeState& state = sequencer_->get_state();
    std::map<FirmId, Money> sums;
    for (AccountIndex index = 0; index < state.get_ledgers().get_count(); ++index) {
      const AccountLedger ledger = state.get_ledgers().get_ledger(index);
      sums[ledger.firm_id] +=
          state.get_risk_settings().compute_credit(ledger.account_id, ledger.balance);
    }
    return sums;
  }

  std::mt19937 random_{1};
};

TEST_F(ImportTest, SliceAppliesAtMost64Rows) {
  constexpr std::uint32_t kRowCount = 1'000;
  ByteBuffer messages;
  for (std::uint32_t index = 0; index < kRowCount; ++index) {
    append_value(messages, AdminRequest{.is_continued = index + 1 < kRowCount,
                                        .request_id = RequestId{1},
                                        .import_mode = ImportMode::kUpdate,
                                        .event = make_event(EventType::kAccountCreated,
                                                            AccountId{100 + index}, Transfer{})});
  }
  EXPECT_LE(apply_messages(kAdmin, messages), 64U);
  EXPECT_EQ(events_.size(), kRowCount);
}

TEST_F(ImportTest, RandomImportsMatchTheirDryRunsAndKeepLimitsAndLoginsValid) {
  std::map<RequestStatus, int> status_counts;
  for (std::uint64_t id = 1; id <= 1'500; ++id) {
    if (id % 50 == 0) {  // Retained credit and bindings only accumulate.
      sequencer_.emplace(harness_.context, harness_.channels, sink_);
    }
    const std::vector<StreamEvent> batch = draw_batch();
    std::map<FirmId, Money> old_sums = sum_credits();
    const RequestStatus status = submit_import(id, batch, /*is_dry_run=*/true);
    ASSERT_TRUE(events_.empty());
    ASSERT_EQ(submit_import(id, batch, /*is_dry_run=*/false), status);
    ASSERT_TRUE(status == RequestStatus::kOk || events_.empty());
    ++status_counts[status];
    const ExchangeState& state = sequencer_->get_state();
    for (const auto& [firm_id, sum] : sum_credits()) {
      const Money limit = state.get_risk_settings().get_firm(firm_id).limit;
      ASSERT_TRUE(limit == Money{} || sum <= std::max(limit, old_sums[firm_id])) << id;
    }
    for (const auto& [username, login] : state.get_reference_data().get_logins()) {
      for (const AccountId account_id : login.account_ids) {
        ASSERT_EQ(state.find_ledger(account_id)->firm_id,
                  state.find_ledger(login.account_ids.front())->firm_id)
            << id;
      }
    }
  }
  for (const RequestStatus status :
       {RequestStatus::kOk, RequestStatus::kFirmLimitExceeded, RequestStatus::kFirmMismatch}) {
    EXPECT_GE(status_counts[status], 10);
  }
}

class OperatorTest : public SequencerTest {
 protected:
  OperatorId create_operator(std::string_view name, FirmId firm_id = kAllFirms) {
    const Operator entry{.name = {*pad_text<PaddedText<16>>(name)}, .firm_id = firm_id};
    send_message(kAdmin,
                 AdminRequest{.is_new_login = true,
                              .request_id = RequestId{++last_request_id_},
                              .event = make_event(EventType::kOperatorChanged, kNoAccount, entry)});
    return events_.back().get_body<Operator>().id;
  }

  RequestStatus submit_event(OperatorId operator_id, const StreamEvent& event) {
    send_message(kAdmin, AdminRequest{.request_id = RequestId{++last_request_id_},
                                      .operator_id = operator_id,
                                      .event = event});
    confirm_all_commands();
    return take_reply().status;
  }

  const StreamEvent deposit_ =
      make_event(EventType::kDeposit, kAccount, Transfer{.amount = Money{1}});
  std::uint64_t last_request_id_ = 100;
};

TEST_F(OperatorTest, DelayedRequestOfARevokedTokenIsRefusedAndLeavesItsIdFree) {
  const OperatorId revoked_id = create_operator("anna");
  auto revocation = events_.back().get_body<Operator>();
  revocation.is_revoked = true;
  ASSERT_EQ(submit_event({}, make_event(EventType::kOperatorChanged, kNoAccount, revocation)),
            RequestStatus::kOk);
  const OperatorId successor_id = create_operator("anna");
  EXPECT_EQ(submit_event(revoked_id, deposit_), RequestStatus::kOperatorRevoked);
  --last_request_id_;
  EXPECT_EQ(submit_event(successor_id, deposit_), RequestStatus::kOk);
  EXPECT_EQ(get_ledger().balance, Money{1'001});
}

TEST_F(OperatorTest, FirmsOperatorLosesAnAccountThatLeavesAndNeverHasTheMarket) {
  const OperatorId operator_id = create_operator("anna", kDefaultFirm);
  EXPECT_EQ(submit_event(operator_id, deposit_), RequestStatus::kOk);
  const FirmName name = *pad_text<FirmName>("OTHER");
  submit_event({}, make_event(EventType::kFirmChanged, kNoAccount, FirmChange{{.name = name}}));
  const auto assignment = make_event(EventType::kFirmAssigned, kAccount, FirmAssignment{name});
  EXPECT_EQ(submit_event(operator_id, assignment), RequestStatus::kVenueOnly);
  EXPECT_EQ(submit_event({}, assignment), RequestStatus::kOk);
  EXPECT_EQ(submit_event(operator_id, deposit_), RequestStatus::kUnknownAccount);
  EXPECT_EQ(submit_event(operator_id, make_market_change(MarketPhase::kClosing)),
            RequestStatus::kVenueOnly);
}

TEST_F(OperatorTest, OnlyAControlThatItsOperatorMayIssueIsUrgent) {
  const auto is_urgent = [&](const auto& message) {
    return sequencer_->has_urgent_message(to_bytes(message));
  };
  const OperatorId operator_id = create_operator("anna", kDefaultFirm);
  const StreamEvent kill{.account_id = kAccount, .type = EventType::kAccountKilled};
  const StreamEvent limits{.account_id = kAccount, .type = EventType::kLimitsChanged};
  const auto count_urgent_controls = [&](OperatorId id) {
    const OrderedAdminRequest limit_request{.is_urgent = true,
                                            .request = {.operator_id = id, .event = limits}};
    return std::ranges::count_if(
        std::array{OrderedAdminRequest{.request = {.operator_id = id, .event = kill}},
                   limit_request, make_control_announcement(id, limits)},
        is_urgent);
  };
  EXPECT_FALSE(is_urgent(ActionTimeRequest{}));
  EXPECT_FALSE(is_urgent(OrderedAdminRequest{.request = {.event = deposit_}}));
  EXPECT_EQ(count_urgent_controls(operator_id), 3);

  const FirmName name = *pad_text<FirmName>("OTHER");
  submit_event({}, make_event(EventType::kFirmChanged, kNoAccount, FirmChange{{.name = name}}));
  submit_event({}, make_event(EventType::kFirmAssigned, kAccount, FirmAssignment{name}));
  EXPECT_EQ(count_urgent_controls(operator_id), 0);

  const OperatorId venue_id = create_operator("boris");
  auto revocation = events_.back().get_body<Operator>();
  EXPECT_EQ(count_urgent_controls(venue_id), 3);
  revocation.is_revoked = true;
  submit_event({}, make_event(EventType::kOperatorChanged, kNoAccount, revocation));
  EXPECT_EQ(count_urgent_controls(venue_id), 0);
}

TEST_F(OperatorTest, AnnouncementChangesNoState) {
  submit_event({}, deposit_);
  const ByteBuffer state = serialize_state(*sequencer_);
  send_message(kAdmin, make_control_announcement(
                           {}, {.account_id = kAccount, .type = EventType::kLimitsChanged}));
  EXPECT_EQ(serialize_state(*sequencer_), state);
}

/// In generation 1, with an operator of the default firm. The venue is the party `false`.
class EqualTransferTest : public OperatorTest, public testing::WithParamInterface<bool> {
 protected:
  EqualTransferTest() {
    harness_.genesis.generation = 1;
    sequencer_.emplace(harness_.context, harness_.channels, sink_);
    operator_id_ = create_operator("anna", kDefaultFirm);
    acquire_account(kGatewayA);
  }

  AdminRequest make_request(bool is_of_firm, EventType type) const {
    const RequestIdHash key = hash_request_id("wire-1", is_of_firm ? "default" : "");
    return {.request_id = key.request_id,
            .operator_id = is_of_firm ? operator_id_ : OperatorId{},
            .event = make_event(type, kAccount, Transfer{.amount = Money{5}}),
            .request_id_high = key.request_id_high};
  }

  void send_transfer_of(bool is_of_firm, EventType type) {
    send_message(kAdmin, TransferRequest::from_request(make_request(is_of_firm, type), "wire-1"));
  }

  OperatorId operator_id_{};
};

INSTANTIATE_TEST_SUITE_P(FirstParty, EqualTransferTest, testing::Bool());

TEST_P(EqualTransferTest, SecondPartyWaitsForAPendingWithdrawalAndGetsItsOutcome) {
  send_transfer_of(GetParam(), EventType::kWithdrawal);
  const WithdrawalDecision decision = take_withdrawal(kGatewayA);
  send_transfer_of(!GetParam(), EventType::kWithdrawal);
  EXPECT_EQ(take_reply().status, RequestStatus::kUnavailable);
  EXPECT_TRUE(harness_.take_messages<WithdrawalRequest>(kGatewayA).empty());
  send_message(kGatewayA, decision);
  const Sequence sequence = take_reply().sequence;

  send_transfer_of(!GetParam(), EventType::kWithdrawal);
  const AdminReply reply = take_reply();
  EXPECT_TRUE(reply.is_duplicate && reply.status == RequestStatus::kOk);
  EXPECT_EQ(reply.sequence, sequence);
  EXPECT_EQ(reply.request_id, make_request(!GetParam(), EventType::kWithdrawal).request_id);
  EXPECT_EQ(get_ledger().balance, Money{995});
}

TEST_P(EqualTransferTest, TransferOfBeforeTheActivationAppliesOnceAlsoIfItArrivesAfterIt) {
  sequencer_->set_rule_version(RuleVersion::kRelease040);
  apply_messages(kAdmin, to_bytes(make_request(GetParam(), EventType::kDeposit)));
  sequencer_->set_rule_version(RuleVersion::kRelease041);
  send_message(kAdmin, make_request(!GetParam(), EventType::kDeposit));
  EXPECT_EQ(take_reply().status, RequestStatus::kUnavailable);
  for (const bool is_of_firm : {false, true}) {
    send_transfer_of(is_of_firm, EventType::kDeposit);
    EXPECT_TRUE(take_reply().is_duplicate);
  }
  EXPECT_EQ(get_ledger().balance, Money{1'005});
}

TEST_F(OperatorTest, RetryByAnotherOperatorIsADuplicate) {
  AdminRequest request{
      .request_id = RequestId{1},
      .operator_id = create_operator("anna"),
      .event = make_event(EventType::kDeposit, kAccount, Transfer{.amount = Money{1}})};
  send_message(kAdmin, request);
  EXPECT_FALSE(take_reply().is_duplicate);
  request.operator_id = create_operator("boris");
  send_message(kAdmin, request);
  const AdminReply reply = take_reply();
  EXPECT_EQ(reply.status, RequestStatus::kOk);
  EXPECT_TRUE(reply.is_duplicate);
}

TEST_F(SequencerTest, UnsupportedFieldOfAnAdminRequestIsRefused) {
  send_message(kAdmin, AdminRequest{.request_id = RequestId{1},
                                    .reserved = {1},
                                    .event = make_event(EventType::kDeposit, kAccount,
                                                        Transfer{.amount = Money{1}})});
  EXPECT_EQ(take_reply().status, RequestStatus::kInvalidArgument);
  const Instrument instrument =
      sequencer_->get_state().get_reference_data().get_instruments().front();
  send_message(kAdmin, AdminRequest{.instrument_change = InstrumentChange{9},
                                    .request_id = RequestId{2},
                                    .event = make_event(EventType::kInstrumentChanged, kNoAccount,
                                                        instrument)});
  EXPECT_EQ(take_reply().status, RequestStatus::kInvalidArgument);
  EXPECT_TRUE(events_.empty());
}

TEST_F(SequencerTest, TradingEndsBeforeTheSequencesRunOut) {
  ByteBuffer checkpoint = serialize_state(*sequencer_);
  const Sequence last_sequence{get_generation_base(1) - ExchangeState::kReservedSequenceCount - 3};
  std::ranges::copy(to_bytes(last_sequence), checkpoint.begin() + sizeof(SectionHeader));
  Bytes bytes = checkpoint;
  sequencer_->load_state(bytes);
  const Trade trade{.quantity = 1, .price = Price{5}, .maker = {kAccount}, .taker = {kAccount}};
  send_message(kEngine, trade);
  EXPECT_EQ(sequencer_->get_state().get_market().phase, MarketPhase::kOpen);
  send_message(kEngine, trade);
  confirm_all_commands();
  EXPECT_EQ(sequencer_->get_state().get_market().phase, MarketPhase::kClosed);
  send_request(1, make_market_change(MarketPhase::kOpen));
  EXPECT_EQ(take_reply().status, RequestStatus::kSequencesExhausted);
}

// Every field takes boundary values, from every role. An assertion would end the test.
TEST_F(SequencerTest, NoRequestReachesAnAssertionOrBreaksALedger) {
  std::mt19937_64 random{1};
  const auto draw_value = [&]<typename Value>(std::initializer_list<Value> values) {
    return values.begin()[random() % values.size()];
  };
  for (std::uint64_t request_id = 1; request_id < 20'000; ++request_id) {
    std::array<std::int64_t, 5> words{};
    std::ranges::generate(words, [&] {
      return draw_value({0L, 0L, 1L, -1L, 1L << 32, INT64_MAX, INT64_MIN, kMaxBalance.units});
    });
    const auto type = static_cast<EventType>(draw_value({random() % 16, 64 + random() % 5}));
    const AdminRequest request{
        .instrument_change = InstrumentChange(random() % 6),
        .kept_fields = {draw_value({std::uint8_t{0}, std::uint8_t(random())})},
        .is_continued = random() % 8 == 0,
        .request_id = RequestId{request_id},
        .event =
            make_event(type, draw_value({kAccount, kNoAccount, AccountId(random() % 9)}), words),
        .engine_count = draw_value({std::uint8_t{0}, std::uint8_t{3}, std::uint8_t{255}})};
    apply_messages(draw_value({kAdmin, kAdmin, kGatewayA, kEngine}), to_bytes(request));
    if (request_id % 500 == 0) {
      confirm_all_commands();
    }
    ASSERT_TRUE(get_ledger().balance >= Money{} && get_ledger().balance <= kMaxBalance);
  }
  EXPECT_GT(events_.size(), 1'000U);
}

TEST_F(SequencerTest, NoPartOfACommandWithATradeOfAnUnknownAccountApplies) {
  ServiceMachine machine{harness_.context, harness_.channels, *sequencer_};
  const auto apply_trades = [&](AccountId maker_id, AccountId taker_id) {
    const std::array trades{Trade{.maker = {kAccount}, .taker = {kOtherAccount}},
                            Trade{.maker = {maker_id}, .taker = {taker_id}}};
    const Result<> result = machine.apply_command(
        {make_command_tag(CommandType::kMessages, kEngine), std::as_bytes(std::span{trades})}, {});
    return result ? "no error" : result.error().message;
  };
  EXPECT_THAT(apply_trades(AccountId{99}, kAccount), testing::HasSubstr("unknown account 99"));
  EXPECT_THAT(apply_trades(kAccount, kNoAccount), testing::HasSubstr("unknown account"));
  EXPECT_TRUE(events_.empty());
  EXPECT_EQ(apply_trades(kOtherAccount, kAccount), "no error");
  EXPECT_EQ(events_.size(), 4);
}

TEST_F(SequencerTest, LimitChangeLeavesTheKeptFields) {
  send_request(1, make_event(EventType::kLimitsChanged, kAccount, AccountLimits{Money{1}, 2, 3}));
  send_message(kAdmin, AdminRequest{.kept_fields = {KeptFields::kMaxOrderQuantity},
                                    .request_id = RequestId{2},
                                    .event = make_event(EventType::kLimitsChanged, kAccount,
                                                        AccountLimits{Money{5}})});
  EXPECT_EQ(events_.back().get_body<AccountLimits>(), (AccountLimits{Money{5}, 2, 0}));
}

/// Both accounts are in a firm whose limit their balances use up.
class FirmTest : public SequencerTest {
 protected:
  static constexpr FirmName kName = *pad_text<FirmName>("north");

  FirmTest() {
    change_firm(101, FirmAction::kCreate, Money{2'000});
    send_request(102, make_event(EventType::kFirmAssigned, kAccount, FirmAssignment{kName}));
    acquire_account(kGatewayA);  // From here on, it can have orders.
  }

  void change_firm(std::uint64_t request_id, FirmAction action, Money limit = {}) {
    send_request(request_id, make_event(EventType::kFirmChanged, kNoAccount,
                                        FirmChange{{kName, limit}, action}));
  }

  /// Returns the event's sequence.
  Sequence set_balance(std::uint64_t request_id, std::int64_t balance) {
    send_request(request_id,
                 make_event(EventType::kBalanceSet, kAccount, BalanceChange{Money{balance}}));
    return events_.back().sequence;
  }

  void report_usage(std::uint8_t engine_index, Sequence sequence, std::uint64_t open_buys) {
    send_message(
        make_engine_node(EngineId{engine_index}),
        UsageReport{.account_id = kAccount, .sequence = sequence, .buy_counter = {open_buys}});
  }

  std::int64_t get_credit() const {
    return sequencer_->get_state()
        .get_risk_settings()
        .compute_credit(kAccount, get_ledger().balance)
        .units;
  }
};

TEST_F(FirmTest, CreditFallsOnlyWithEveryEnginesReportOfTheNewestChange) {
  const Sequence first = set_balance(1, 100);
  report_usage(0, first, 0);
  const Sequence second = set_balance(2, 50);
  report_usage(1, first, 0);
  report_usage(0, second, 300);
  EXPECT_EQ(get_credit(), 1'000);
  report_usage(1, second, 400);
  EXPECT_EQ(get_credit(), 700);
}

TEST_F(FirmTest, SliceHasAtMost64UsageReportsAcrossCommands) {
  const UsageReport report{.account_id = kAccount, .sequence = set_balance(1, 100)};
  const auto apply_reports = [&](std::uint8_t engine_index, std::span<const UsageReport> reports) {
    sequencer_->on_messages(make_engine_node(EngineId{engine_index}), std::as_bytes(reports), {});
  };
  apply_reports(0, {&report, 1});
  std::vector reports(63, UsageReport{.account_id = kAccount});
  reports.push_back(report);
  apply_reports(1, reports);
  ASSERT_TRUE(sequencer_->has_unfinished_command());
  EXPECT_EQ(get_credit(), 1'000);
  sequencer_->resume_command();
  EXPECT_FALSE(sequencer_->has_unfinished_command());
  EXPECT_EQ(get_credit(), 100);
}

TEST_F(FirmTest, SwitchToGrossModeRetainsAllCreditUntilItsUseIsMeasured) {
  change_firm(1, FirmAction::kSetLimit);
  send_request(2, make_event(EventType::kExposureModeSet, kAccount, ExposureMode::kNet));
  send_request(3, make_event(EventType::kExposureModeSet, kAccount, ExposureMode::kGross));
  const Sequence sequence = events_.back().sequence;
  change_firm(4, FirmAction::kSetLimit, Money{3'000});
  send_request(5, make_event(EventType::kDeposit, kOtherAccount, Transfer{.amount = Money{1}}));
  EXPECT_EQ(get_credit(), kMaxFilled.units);
  EXPECT_EQ(events_.back().type, EventType::kFirmChanged);
  report_usage(0, sequence, 700);
  report_usage(1, sequence, 800);
  EXPECT_EQ(get_credit(), 1'500);
}

TEST_F(FirmTest, RepeatedModeCannotRaiseTheCredit) {
  send_request(1, make_event(EventType::kExposureModeSet, kAccount, ExposureMode::kGross));
  const Sequence sequence = events_.back().sequence;
  report_usage(0, sequence, 700);  // Reports can count a trade twice.
  report_usage(1, sequence, 800);
  EXPECT_EQ(get_credit(), 1'000);
}

TEST_F(FirmTest, CreditMoveIsCheckedAgainAtItsCommit) {
  acquire_account(kGatewayA);
  send_request(1, make_event(EventType::kWithdrawal, kAccount,
                             CreditMove{{.amount = Money{300}}, kOtherAccount, true}));
  const WithdrawalDecision decision = take_withdrawal(kGatewayA);
  send_request(2, make_event(EventType::kNextBalanceSet, kNoAccount,
                             AccountAmount{.account_id = kAccount, .amount = Money{900}}));
  send_message(kGatewayA, decision);
  EXPECT_EQ(take_reply().status, RequestStatus::kFirmLimitExceeded);
  EXPECT_EQ(take_reply(kGatewayA).status, RequestStatus::kFirmLimitExceeded);
  EXPECT_EQ(get_ledger().balance, Money{1'000});
}

TEST_F(FirmTest, KillIsOneEventThatReachesEachAccountAndBlocksAnEarlyReinstatement) {
  constexpr std::uint32_t kAddedCount = 2 * FirmControl{}.account_ids.size() - 1;
  for (std::uint32_t index = 0; index < kAddedCount; ++index) {
    send_request(1'000 + index, make_event(EventType::kAccountCreated, AccountId{1'000 + index},
                                           AccountOpeningRequest{{}, kName}));
  }
  send_request(1, make_event(EventType::kAccountCreated, AccountId{1}, Transfer{}));
  events_.clear();
  change_firm(2, FirmAction::kKill);
  ASSERT_EQ(events_.size(), 1);
  std::set<AccountId> account_ids;
  for (const FirmControl& control : harness_.peek_messages<FirmControl>(kEngine)) {
    EXPECT_EQ(control.sequence, events_[0].sequence);
    account_ids.insert(control.get_account_ids().begin(), control.get_account_ids().end());
  }
  EXPECT_EQ(account_ids.size(), kAddedCount + 2);
  EXPECT_FALSE(account_ids.contains(AccountId{1}));

  change_firm(3, FirmAction::kReinstate);
  EXPECT_EQ(take_reply().status, RequestStatus::kUnavailable);
  confirm_all_commands();
  change_firm(3, FirmAction::kReinstate);
  EXPECT_EQ(take_reply().status, RequestStatus::kOk);
}

TEST_F(SequencerTest, NetModeIsRefusedIfTheCountersMayHaveDifferentOrigins) {
  harness_.genesis.first_counted_generation.reset();
  sequencer_.emplace(harness_.context, harness_.channels, sink_);
  send_request(1, make_event(EventType::kExposureModeSet, kAccount, ExposureMode::kNet));
  EXPECT_EQ(take_reply().status, RequestStatus::kGenerationTooOld);
}

}  // namespace
}  // namespace kestrel

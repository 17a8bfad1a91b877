#include <gtest/gtest-spi.h>

#include "stream_fixture.h"

namespace kestrel {
namespace {

MatchNumber make_match_number(std::uint8_t engine_index, std::uint64_t number) {
  return MatchNumber{get_engine_base(EngineId{engine_index}, 0) + number};
}

class ExecutionLoaderTest : public StreamFixture {
 protected:
  static constexpr std::uint64_t kTag = 9;

  void SetUp() override { start_nodes(); }

  StreamEvent commit_match(std::uint8_t engine_index, std::uint64_t number,
                           Liquidity liquidity = Liquidity::kRemoved) {
    return get_event(commit_report(kAccount, make_match_number(engine_index, number), liquidity));
  }
  /// Replays the newest `execution_count` of each position.
  void start_load(const std::vector<ExecutionPosition>& positions,
                  const std::vector<std::uint64_t>& cursor = {}) {
    gateways_[0]->subscriber.replay_missed_executions(kTag, kAccount, get_chain_head(), positions,
                                                      cursor);
  }
  /// Starts a replay that waits for ever, so that every other one that exceeds a page reads the
  /// journal.
  void reserve_whole_buffer() {
    const ExecutionPosition position{make_match_number(2, 1), config_.stream.retention_event_count};
    gateways_[0]->subscriber.replay_missed_executions(kTag + 1, kOtherAccount, Sequence{},
                                                      {&position, 1}, {});
  }
  void start_day_replay(std::uint32_t day_number, const std::vector<ExecutionPosition>& positions) {
    gateways_[0]->subscriber.replay_day_executions(kTag, kAccount, get_chain_head(), day_number,
                                                   positions);
  }
  Sequence get_chain_head() { return gateways_[0]->ledgers.at(kAccount).last_sequence; }
  /// Commits matches `first` to `last` at engines 0 and 1, among another account's.
  std::vector<StreamEvent> commit_matches(std::uint64_t first, std::uint64_t last) {
    std::vector<StreamEvent> reports;
    for (std::uint64_t number = first; number <= last; ++number) {
      reports.push_back(commit_match(0, number));
      commit_trades(kOtherAccount, 1);
      reports.push_back(commit_match(1, number));
    }
    return reports;
  }
  void remove_file_from_every_replica(Sequence sequence) {
    const std::string name = JournalLayout::from_segment_size(config_.replication.segment_bytes)
                                 .format_name(sequence, JournalFileKind::kClosed);
    const ByteBuffer checkpoint = serialize_state(*servers_[0]);
    for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
      ASSERT_TRUE(endpoints_[make_sequencer_node(index)].disk.unlink_file(name));
      start_server(index);
      Bytes remaining = checkpoint;
      servers_[index]->load_state(remaining);
    }
    run_for(300ms);
  }
  bool run_until_loaded() {
    return run_until([&] { return gateways_[0]->executions.contains(kTag); }, 200ms);
  }
};

TEST_F(ExecutionLoaderTest, ReturnsEachEnginesRangeOldestFirstFromBeyondRetention) {
  commit_match(0, 1);
  const std::vector expected_reports{commit_match(0, 2), commit_match(1, 7), commit_match(0, 3)};
  commit_match(0, 4);
  commit_match(2, 1);
  commit_trades(kOtherAccount, 2000);
  log_in(kAccount);
  start_load(
      {{make_match_number(0, 3), 2}, {make_match_number(1, 7), 1}, {make_match_number(2, 1), 0}});
  ASSERT_TRUE(run_until_loaded());
  EXPECT_EQ(gateways_[0]->executions[kTag], expected_reports);
}

TEST_F(ExecutionLoaderTest, WaitsForBothReportsOfSelfTradeThatIsNotYetInTheStream) {
  commit_match(0, 1);
  std::vector expected_reports{commit_match(0, 2)};
  log_in(kAccount);
  start_load({{make_match_number(0, 3), 3}});
  EXPECT_FALSE(run_until_loaded());
  expected_reports.push_back(commit_match(0, 3, Liquidity::kAdded));
  EXPECT_FALSE(run_until_loaded());
  expected_reports.push_back(commit_match(0, 3));
  commit_match(0, 4);
  ASSERT_TRUE(run_until_loaded());
  EXPECT_EQ(gateways_[0]->executions[kTag], expected_reports);
}

TEST_F(ExecutionLoaderTest, SurvivesHistoryOutage) {
  const std::vector expected_reports{commit_match(0, 1)};
  commit_trades(kOtherAccount, 200);
  log_in(kAccount);
  drop_packets(MessageKind::kHistoryReply, kGatewayNode);
  start_load({{make_match_number(0, 1), 1}});
  run_for(10s);
  should_drop_ = {};
  ASSERT_TRUE(run_until_loaded());
  EXPECT_EQ(gateways_[0]->executions[kTag], expected_reports);
}

TEST_F(ExecutionLoaderTest, SurvivesRefusalsOfABackfillingReplica) {
  const std::vector expected_reports{commit_match(0, 1)};
  commit_trades(kOtherAccount, 200);
  log_in(kAccount);
  constexpr NodeId kEmptyReplica = make_sequencer_node(1);
  servers_[1].reset();
  endpoints_[kEmptyReplica].disk.erase_files();
  start_server(1);
  const ByteBuffer checkpoint = serialize_state(*servers_[0]);
  Bytes checkpoint_bytes = checkpoint;
  servers_[1]->load_state(checkpoint_bytes);
  should_drop_ = [&](const Packet& packet) {
    return packet.destination.role == Role::kSequencer && packet.destination != kEmptyReplica;
  };

  start_load({{make_match_number(0, 1), 1}});
  run_for(1s);
  ASSERT_GT(get_metric(kEmptyReplica, "replay_refusals_total"), 0);
  should_drop_ = {};
  ASSERT_TRUE(run_until_loaded());
  EXPECT_EQ(gateways_[0]->executions[kTag], expected_reports);
}

TEST_F(ExecutionLoaderTest, FailsIfCountExceedsTheChain) {
  commit_match(0, 1);
  log_in(kAccount);
  for (const std::uint64_t count : {std::uint64_t{2}, UINT64_MAX}) {
    gateways_[0]->executions.clear();
    start_load({{make_match_number(0, 1), count}});
    ASSERT_TRUE(run_until_loaded());
    EXPECT_EQ(gateways_[0]->executions[kTag], std::nullopt);
  }
}

TEST_F(ExecutionLoaderTest, LongReplayAfterACursorArrivesInPagesOnDemandDespiteLoss) {
  commit_matches(1, 100);
  const std::vector expected_reports = commit_matches(101, 3000);
  commit_matches(3001, 3010);
  log_in(kAccount);
  gateways_[0]->should_continue_replays = false;
  start_load({{make_match_number(0, 3000), 3000}, {make_match_number(1, 3000), 3000}}, {100, 100});
  EXPECT_FALSE(run_until_loaded());
  EXPECT_LE(gateways_[0]->paged_reports.at(kTag).size(), ExecutionLoader::kMaxPageSize);
  loss_rate_ = 0.02;
  gateways_[0]->should_continue_replays = true;
  gateways_[0]->subscriber.continue_execution_replay(kTag, kAccount);
  ASSERT_TRUE(run_until([&] { return gateways_[0]->executions.contains(kTag); }, 5s));
  EXPECT_EQ(gateways_[0]->executions[kTag], expected_reports);
}

TEST_F(ExecutionLoaderTest, MissedPagesThatFitTheSharedBufferNeedNoAccountQuery) {
  config_.stream.retention_event_count = 2'000;
  start_gateway(0);
  ASSERT_TRUE(run_until_current());
  commit_matches(1, 100);
  commit_grant(kAccount, 1);
  const std::vector expected_reports = commit_matches(101, 800);
  log_in(kAccount);
  for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
    drop_packets(MessageKind::kAccountRequest, make_sequencer_node(index));
  }
  const std::vector<ExecutionPosition> positions{{make_match_number(0, 800), 800},
                                                 {make_match_number(1, 800), 800}};
  for (int count = 0; count < 2; ++count) {  // Both together would exceed the buffer.
    start_load(positions, {100, 100});
    ASSERT_TRUE(run_until_loaded());
    EXPECT_EQ(gateways_[0]->executions.extract(kTag).mapped(), expected_reports);
  }
  for (const StreamEvent& report : expected_reports) {
    ASSERT_EQ(gateways_[0]->report_epochs.at(report.sequence),
              compute_ledger(kAccount, report.sequence).epoch);
  }
  reserve_whole_buffer();
  start_load(positions, {100, 100});
  EXPECT_FALSE(run_until_loaded());
}

TEST_F(ExecutionLoaderTest, EachReportHasTheEpochAtItsSequence) {
  std::uint64_t last_number = 0;
  for (const std::uint64_t match_count : {2, 400}) {  // One walk, and then pages.
    const std::uint64_t seen_count = last_number;
    std::vector<StreamEvent> reports;
    for (int session_index = 0; session_index < 3; ++session_index) {
      commit_grant(kAccount, 1);
      std::ranges::copy(commit_matches(last_number + 1, last_number + match_count),
                        std::back_inserter(reports));
      last_number += match_count;
    }
    log_in(kAccount);
    start_load({{make_match_number(0, last_number), last_number},
                {make_match_number(1, last_number), last_number}},
               {seen_count, seen_count});
    ASSERT_TRUE(run_until_loaded());
    gateways_[0]->executions.clear();
    for (const StreamEvent& report : reports) {
      ASSERT_EQ(gateways_[0]->report_epochs.at(report.sequence),
                compute_ledger(kAccount, report.sequence).epoch);
    }
  }
}

TEST_F(ExecutionLoaderTest, DayReplayWaitsForItsDayAndItsLastSelfTrade) {
  commit_matches(1, 100);
  log_in(kAccount);
  start_day_replay(
      2, {{make_match_number(0, 1001), 1002, 902}, {make_match_number(1, 1000), 1000, 900}});
  run_for(5ms);
  commit_market_open(2);
  std::vector expected_reports = commit_matches(101, 1000);
  expected_reports.push_back(commit_match(0, 1001, Liquidity::kAdded));
  EXPECT_FALSE(run_until_loaded());
  expected_reports.push_back(commit_match(0, 1001));
  commit_matches(1002, 1010);
  ASSERT_TRUE(run_until_loaded());
  EXPECT_EQ(gateways_[0]->executions[kTag], expected_reports);
}

TEST_F(ExecutionLoaderTest, ReplaysContinueFromAnEarlierGeneration) {
  std::vector day_reports = commit_matches(1, 10);
  std::vector missed_reports = commit_matches(11, 400);
  start_next_generation();
  missed_reports.push_back(commit_match(1, get_generation_base(1) + 1));
  day_reports.insert(day_reports.end(), missed_reports.begin(), missed_reports.end());
  log_in(kAccount);
  const std::vector<ExecutionPosition> positions{
      {}, {make_match_number(1, get_generation_base(1) + 1), 1, 1}};
  start_load(positions, {10, 10});
  ASSERT_TRUE(run_until_loaded());
  EXPECT_EQ(gateways_[0]->executions.extract(kTag).mapped(), missed_reports);
  start_day_replay(1, positions);
  ASSERT_TRUE(run_until_loaded());
  EXPECT_EQ(gateways_[0]->executions.extract(kTag).mapped(), day_reports);
}

TEST_F(ExecutionLoaderTest, CursorGenerationIsTheIndexAmongTheKeptGenerations) {
  const auto make_sequence = [](std::uint8_t generation, std::uint64_t offset) {
    return Sequence{get_generation_base(generation) + offset};
  };
  genesis_.previous_last_sequences = {make_sequence(2, 5), make_sequence(3, 0),
                                      make_sequence(6, 9)};
  const StreamSubscriber& subscriber = gateways_[0]->subscriber;
  EXPECT_EQ(subscriber.find_cursor_generation(make_sequence(2, 1)), 0);
  EXPECT_EQ(subscriber.find_cursor_generation(make_sequence(2, 5)), 0);
  EXPECT_EQ(subscriber.find_cursor_generation(make_sequence(6, 1)), 2);
  EXPECT_EQ(subscriber.find_cursor_generation(make_sequence(9, 1)), 3);
}

TEST_F(ExecutionLoaderTest, CursorOfAnAbandonedGenerationIsUnavailableAfterAnEarlierExecution) {
  start_next_generation();  // Generations 0 and 2 have no event, like skipped ones.
  commit_match(0, get_generation_base(1) + 1);
  start_next_generation();
  start_next_generation();
  const std::vector later_reports{commit_match(0, get_generation_base(3) + 1)};
  log_in(kAccount);
  const std::vector<ExecutionPosition> positions{
      {make_match_number(0, get_generation_base(3) + 1), 1, 1}};
  const auto replay_from = [&](std::uint64_t count) {
    EXPECT_TRUE(has_missed_executions(positions, std::array{count}, 3));
    gateways_[0]->executions.clear();
    start_load(positions, {count});
    EXPECT_TRUE(run_until_loaded());
    return gateways_[0]->executions[kTag];
  };
  EXPECT_EQ(replay_from(0).value().size(), 2);
  EXPECT_EQ(replay_from(get_generation_base(1) + 1), later_reports);
  EXPECT_EQ(replay_from(get_generation_base(2)), std::nullopt);
  EXPECT_EQ(replay_from(get_generation_base(2) + 5), std::nullopt);
  EXPECT_EQ(replay_from(get_generation_base(4)), std::nullopt);
}

TEST_F(ExecutionLoaderTest, DayOfTheFirstReleaseIgnoresCountsOfEarlierDays) {
  std::uint64_t number = 0;
  std::uint32_t day_number = 1;
  commit_match(2, 1);
  log_in(kAccount);
  for (const MarketPhase phase : {MarketPhase::kOpen, MarketPhase::kClosed}) {
    for (const std::uint64_t count : {3, 1000}) {
      commit_event(make_event(EventType::kFilledReset, kAccount, FilledReset{}));
      commit_event(
          make_event(EventType::kMarketChanged, kNoAccount, MarketState{++day_number, phase}));
      std::vector expected_reports = commit_matches(number + 1, number + count);
      number += count + 1;
      ASSERT_TRUE(run_until_current());
      start_day_replay(day_number, {{make_match_number(0, number), number, number},
                                    {make_match_number(1, number - 1), number, number},
                                    {make_match_number(2, 1), 1, 1}});
      EXPECT_FALSE(run_until_loaded());
      expected_reports.push_back(commit_match(0, number));
      ASSERT_TRUE(run_until_loaded());
      EXPECT_EQ(gateways_[0]->executions.extract(kTag).mapped(), expected_reports);
    }
  }
}

TEST_F(ExecutionLoaderTest, ResetStartsADayThatTheFirstReleaseClosed) {
  const std::vector earlier_reports = commit_matches(1, 3);
  commit_event(make_event(EventType::kFilledReset, kAccount, FilledReset{}));
  const std::vector day_reports = commit_matches(4, 5);
  commit_event(
      make_event(EventType::kMarketChanged, kNoAccount, MarketState{2, MarketPhase::kClosed}));
  log_in(kAccount);
  start_load({{make_match_number(0, 5), 5, 5}, {make_match_number(1, 5), 5, 5}});
  ASSERT_TRUE(run_until_loaded());
  EXPECT_GE(gateways_[0]->page_day_start, earlier_reports.back().sequence);
  EXPECT_LT(gateways_[0]->page_day_start, day_reports.front().sequence);
}

TEST_F(ExecutionLoaderTest, ResetStartsADayWhoseStartTheGenesisOmits) {
  std::vector<StreamEvent> all_reports;
  std::vector<StreamEvent> day_reports;
  Sequence earlier_day_end{};
  for (std::uint32_t day_number = 2; day_number <= 4; ++day_number) {
    earlier_day_end = get_last_sequence();
    commit_event(make_event(EventType::kFilledReset, kAccount, FilledReset{}));
    commit_market_open(day_number);
    day_reports = commit_matches(all_reports.size() + 1, all_reports.size() + 300);
    all_reports.insert(all_reports.end(), day_reports.begin(), day_reports.end());
  }
  genesis_.market = {4, MarketPhase::kClosed};
  for (int generation = 1; generation <= 2; ++generation) {
    start_next_generation();
    log_in(kAccount);
    start_day_replay(4, {{}});
    ASSERT_TRUE(run_until_loaded());
    EXPECT_EQ(gateways_[0]->executions.extract(kTag).mapped(), day_reports);
    start_load({{}}, {0});
    ASSERT_TRUE(run_until_loaded());
    EXPECT_EQ(gateways_[0]->executions.extract(kTag).mapped(), all_reports);
    EXPECT_GE(gateways_[0]->page_day_start, earlier_day_end);
    EXPECT_LT(gateways_[0]->page_day_start, day_reports.front().sequence);
  }
}

class TrimmedExecutionTest : public ExecutionLoaderTest {
 protected:
  void SetUp() override {
    config_.stream.journal_retention_bytes = 1;
    config_.stream.ledger_checkpoint_event_count = 1000;
    start_nodes();
  }

  /// Trims every event so far.
  void trim_journals() {
    const Sequence last_sequence = get_last_sequence();
    for (std::uint32_t day_number = 2; day_number < 8; ++day_number) {
      commit_trades(kOtherAccount, 1000);
      commit_market_open(day_number);
      run_for(200ms);
    }
    ASSERT_GT(
        JournalCatalog::load_progress(endpoints_[make_sequencer_node(1)].disk).trimmed_sequence,
        last_sequence);
  }
};

TEST_F(TrimmedExecutionTest, WaitsForAMatchInTransit) {
  commit_match(0, 1);
  trim_journals();
  log_in(kAccount);
  start_load({{make_match_number(0, 2), 2, 1}}, {1});
  EXPECT_FALSE(run_until_loaded());
  const std::vector expected_reports{commit_match(0, 2)};
  ASSERT_TRUE(run_until_loaded());
  EXPECT_EQ(gateways_[0]->executions[kTag], expected_reports);
}

TEST_F(TrimmedExecutionTest, DeliversTheRetainedReportsOfAnIncompleteReplay) {
  commit_match(0, 1);
  commit_match(2, 1);
  trim_journals();
  const std::vector expected_reports = commit_matches(2, 600);
  log_in(kAccount);
  start_load({{make_match_number(0, 600), 600, 599},
              {make_match_number(1, 600), 599, 599},
              {make_match_number(2, 1), 1, 0}});
  ASSERT_TRUE(run_until_loaded());
  EXPECT_EQ(gateways_[0]->incomplete_reports.at(kTag), expected_reports);
}

TEST_F(TrimmedExecutionTest, CursorOfAnEarlierGenerationNeedsOnlyTheAccountsOwnEvents) {
  genesis_.first_counted_generation = 1;
  trim_journals();
  commit_matches(1, 10);
  const std::vector expected_reports = commit_matches(11, 20);
  start_next_generation();
  log_in(kAccount);
  start_load({{}, {}}, {10, 10});
  ASSERT_TRUE(run_until_loaded());
  EXPECT_EQ(gateways_[0]->executions[kTag], expected_reports);
}

TEST_F(TrimmedExecutionTest, TotalsAlignACursorWhoseSeenReportsAreTrimmed) {
  commit_matches(1, 10);
  commit_match(2, 1);
  trim_journals();
  commit_matches(11, 20);
  std::vector expected_reports{commit_match(1, 21)};
  commit_match(0, 21);
  std::ranges::copy(commit_matches(22, 400), std::back_inserter(expected_reports));
  start_next_generation();
  start_next_generation();
  expected_reports.push_back(commit_match(2, get_generation_base(2) + 1));
  start_next_generation();
  log_in(kAccount);
  start_load({{}, {}, {}}, {21, 20, 1});
  ASSERT_TRUE(run_until_loaded());
  EXPECT_EQ(gateways_[0]->executions.extract(kTag).mapped(), expected_reports);

  start_load({{}, {}, {}}, {21, 20, 0});  // The missed report of engine 2 is trimmed.
  ASSERT_TRUE(run_until_loaded());
  EXPECT_EQ(gateways_[0]->incomplete_reports.at(kTag), expected_reports);
}

TEST_F(TrimmedExecutionTest, ReportOfAnEarlierGenerationHasItsEpochWithoutItsGrant) {
  commit_grant(kAccount, 1);
  commit_match(0, 1);
  trim_journals();
  std::map<Sequence, Epoch> expected_epochs;
  const auto commit_missed_match = [&](std::uint64_t number) {
    const Sequence sequence = commit_match(0, number).sequence;
    expected_epochs[sequence] = compute_ledger(kAccount, sequence).epoch;
  };
  commit_missed_match(2);
  start_next_generation();
  for (const std::uint64_t number : {1, 2}) {
    commit_grant(kAccount, 1);
    commit_missed_match(get_generation_base(1) + number);
  }
  start_next_generation();
  log_in(kAccount);
  for (const std::uint64_t seen_count : {1, 0}) {  // With 0, a missed report is trimmed.
    start_load({{}}, {seen_count});
    ASSERT_TRUE(run_until_loaded());
    gateways_[0]->executions.clear();
    EXPECT_EQ(std::exchange(gateways_[0]->report_epochs, {}), expected_epochs) << seen_count;
  }
}

TEST_F(TrimmedExecutionTest, CursorThatMissedNothingNeedsNoEventOfItsGeneration) {
  commit_matches(1, 10);
  trim_journals();
  start_next_generation();
  log_in(kAccount);
  start_load({{}, {}}, {10, 10});
  ASSERT_TRUE(run_until_loaded());
  EXPECT_EQ(gateways_[0]->executions.extract(kTag).mapped(), std::vector<StreamEvent>{});

  start_load({{}, {}}, {10, 12});  // Two of those executions are void.
  ASSERT_TRUE(run_until_loaded());
  EXPECT_EQ(gateways_[0]->incomplete_reports.at(kTag), std::vector<StreamEvent>{});
}

// stream-9
TEST_F(TrimmedExecutionTest, KnownBugCursorOfATrimmedGenerationWithoutTotalsIsAligned) {
  genesis_.first_counted_generation = 1;
  commit_match(0, 1);
  trim_journals();
  commit_match(0, 2);
  start_next_generation();
  log_in(kAccount);
  start_load({{}}, {1});
  ASSERT_TRUE(run_until_loaded());
  const bool is_complete = gateways_[0]->executions[kTag].has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_complete), "is_complete");
}

TEST_F(TrimmedExecutionTest, CursorInATrimmedGenerationRepeatsNoReport) {
  genesis_.first_counted_generation = 1;
  commit_match(0, 1);
  trim_journals();
  commit_match(0, 2);
  commit_match(0, 3);
  std::vector expected_reports{commit_match(1, 1)};
  start_next_generation();
  expected_reports.push_back(commit_match(0, get_generation_base(1) + 1));
  log_in(kAccount);
  start_load({{make_match_number(0, get_generation_base(1) + 1), 1, 1}, {}}, {1, 0});
  ASSERT_TRUE(run_until_loaded());
  EXPECT_EQ(gateways_[0]->incomplete_reports.at(kTag), expected_reports);
}

TEST_F(TrimmedExecutionTest, EarlierCursorGetsTheRetainedReportsOfThisGeneration) {
  commit_match(0, 1);
  start_next_generation();
  constexpr std::uint64_t kBase = get_generation_base(1);
  commit_match(0, kBase + 1);
  trim_journals();
  const std::vector expected_reports = commit_matches(kBase + 2, kBase + 600);
  log_in(kAccount);
  start_load({{make_match_number(0, kBase + 600), 600, 599},
              {make_match_number(1, kBase + 600), 599, 599}},
             {1, 0});
  ASSERT_TRUE(run_until_loaded());
  EXPECT_EQ(gateways_[0]->incomplete_reports.at(kTag), expected_reports);
}

TEST_F(TrimmedExecutionTest, ReportsThatOnlyMemoryHasDoNotHideTheRetainedOnes) {
  config_.stream.retention_event_count = 20'000;
  start_gateway(0);
  ASSERT_TRUE(run_until_current());
  commit_match(0, 1);
  trim_journals();
  const std::vector expected_reports = commit_matches(2, 600);
  log_in(kAccount);
  reserve_whole_buffer();
  start_load({{make_match_number(0, 600), 600, 599}, {make_match_number(1, 600), 599, 599}});
  ASSERT_TRUE(run_until_loaded());
  EXPECT_EQ(gateways_[0]->incomplete_reports.at(kTag), expected_reports);
}

TEST_F(TrimmedExecutionTest, WaitsForASlowReplicaThatRetainsMoreButNotForAStoppedOne) {
  constexpr NodeId kArchiveReplica = make_sequencer_node(2);
  config_.stream.journal_retention_bytes = 0;
  start_server(kArchiveReplica.replica_index);
  const std::vector expected_reports = commit_matches(1, 300);
  trim_journals();
  log_in(kAccount);
  get_extra_delay_ = [&](const Packet& packet) {
    return packet.destination == kArchiveReplica ? Duration{200ms} : Duration{};
  };
  const std::vector<ExecutionPosition> positions{{make_match_number(0, 300), 300},
                                                 {make_match_number(1, 300), 300}};
  const auto has_result = [&] { return gateways_[0]->executions.contains(kTag); };
  start_load(positions);
  ASSERT_TRUE(run_until(has_result, 5s));
  EXPECT_EQ(gateways_[0]->executions.extract(kTag).mapped(), expected_reports);

  servers_[kArchiveReplica.replica_index].reset();
  start_load(positions);
  // The walk and the read from the start are each refused once.
  ASSERT_TRUE(run_until(has_result, 2 * RefusalTracker::kSilenceTimeout + 300ms));
  EXPECT_EQ(gateways_[0]->executions.at(kTag), std::nullopt);
}

TEST_F(ExecutionLoaderTest, DayReplayContinuesAfterAHole) {
  std::vector expected_reports = commit_matches(1, 300);
  commit_trades(kOtherAccount, 1500);  // Includes the file of the sequences 1025 to 1536.
  std::ranges::copy(commit_matches(301, 600), std::back_inserter(expected_reports));
  log_in(kAccount);
  run_for(300ms);
  const std::vector<ExecutionPosition> positions{{make_match_number(0, 600), 600, 600},
                                                 {make_match_number(1, 600), 600, 600}};
  remove_file_from_every_replica(Sequence{1025});
  start_day_replay(1, positions);
  ASSERT_TRUE(run_until_loaded());
  EXPECT_EQ(gateways_[0]->executions.extract(kTag).mapped(), expected_reports);

  remove_file_from_every_replica(Sequence{2561});
  std::erase_if(expected_reports, [](const StreamEvent& event) {
    return SequenceRange{Sequence{2560}, Sequence{3072}}.contains(event.sequence);
  });
  start_day_replay(1, positions);
  ASSERT_TRUE(run_until_loaded());
  EXPECT_EQ(gateways_[0]->incomplete_reports.at(kTag), expected_reports);
}

TEST_F(ExecutionLoaderTest, ShortReplayContinuesBeforeAHoleThatHasOnlyALogin) {
  std::vector day_reports = commit_matches(1, 5);
  commit_trades(kOtherAccount, 600);
  const Sequence lost_sequence = commit_grant(kAccount, 0);
  commit_trades(kOtherAccount, 600);
  std::ranges::copy(commit_matches(6, 10), std::back_inserter(day_reports));
  commit_trades(kOtherAccount, 600);
  log_in(kAccount);
  run_for(300ms);
  remove_file_from_every_replica(lost_sequence);
  const std::vector<ExecutionPosition> positions{{make_match_number(0, 10), 10, 10},
                                                 {make_match_number(1, 10), 10, 10}};
  start_day_replay(1, positions);
  ASSERT_TRUE(run_until_loaded());
  EXPECT_EQ(gateways_[0]->executions.extract(kTag).mapped(), day_reports);
  start_load(positions, {2, 2});
  ASSERT_TRUE(run_until_loaded());
  EXPECT_EQ(gateways_[0]->executions[kTag],
            std::vector(day_reports.begin() + 4, day_reports.end()));
}

TEST_F(ExecutionLoaderTest, EpochBeforeAHoleDoesNotApplyAfterIt) {
  commit_grant(kAccount, 0);
  commit_trades(kOtherAccount, 600);
  commit_grant(kAccount, 0);
  commit_trades(kOtherAccount, 600);
  const std::vector expected_reports = commit_matches(1, 600);
  log_in(kAccount);
  run_for(300ms);
  remove_file_from_every_replica(Sequence{602});
  start_day_replay(1,
                   {{make_match_number(0, 600), 600, 600}, {make_match_number(1, 600), 600, 600}});
  ASSERT_TRUE(run_until_loaded());
  EXPECT_EQ(gateways_[0]->executions[kTag], expected_reports);
  EXPECT_EQ(gateways_[0]->report_epochs.at(expected_reports.front().sequence), Epoch{});
}

TEST_F(ExecutionLoaderTest, CancelledLoadHasNoResult) {
  log_in(kAccount);
  start_load({{make_match_number(0, 1), 1}});
  run_for(5ms);
  gateways_[0]->subscriber.cancel_execution_load(kTag, kAccount);
  commit_match(0, 1);
  EXPECT_FALSE(run_until_loaded());
}

}  // namespace
}  // namespace kestrel

#include "stream_fixture.h"

namespace kestrel {
namespace {

using JoinTest = StreamFixture;

TEST_F(JoinTest, LateGatewayGetsCompactedReferenceDataThatChangesWhileItPages) {
  const Username username = *pad_text<Username>("DESK");
  start_nodes();
  commit_event(make_event(EventType::kCredentialChanged, kNoAccount, Credential{username}));
  for (const AccountBinding binding : {AccountBinding{username, 0, AccountId{4}},
                                       {username, 1, AccountId{5}},
                                       {username, 0, AccountId{6}}}) {
    commit_event(make_event(EventType::kAccountBound, kNoAccount, binding));
  }
  commit_event(make_event(EventType::kCredentialChanged, kNoAccount, Credential{username, false}));
  commit_event(make_event(EventType::kMarketChanged, kNoAccount, MarketState{2}));
  std::vector<bool> expected_halts(300);
  for (std::size_t id = 0; id < expected_halts.size(); ++id) {
    commit_instrument(id, false);
  }
  run_for(1ms);
  start_gateway(0);
  loss_rate_ = 0.1;
  ASSERT_TRUE(run_until([&] {
    const std::size_t id = random_() % expected_halts.size();
    if (id % 10 == 0) {
      expected_halts[id] = !expected_halts[id];
      commit_instrument(id, expected_halts[id]);
    }
    return gateways_[0]->subscriber.is_ready();
  }));
  ASSERT_TRUE(run_until_current());

  const ReferenceData& data = gateways_[0]->subscriber.get_reference_data();
  for (std::size_t id = 0; id < expected_halts.size(); ++id) {
    const Instrument* instrument = data.find_instrument(*pad_text<Symbol>(fmt::format("S{}", id)));
    ASSERT_NE(instrument, nullptr);
    EXPECT_EQ(instrument, data.find_instrument(InstrumentId(id)));
    EXPECT_EQ(instrument->is_halted, expected_halts[id]);
  }
  EXPECT_EQ(data.find_instrument(InstrumentId{300}), nullptr);
  EXPECT_EQ(data.find_instrument(*pad_text<Symbol>("S300")), nullptr);
  EXPECT_EQ(data.find_login(*pad_text<Username>("OTHER")), nullptr);
  EXPECT_FALSE(data.find_login(username)->credential.is_enabled);
  EXPECT_EQ(data.find_login(username)->account_ids, (std::vector{AccountId{6}, AccountId{5}}));
  EXPECT_EQ(data.get_market_state().day_number, 2);
}

TEST_F(JoinTest, GatewayRejoinsAfterTrimmedGapAndReloadsLedgers) {
  config_.stream.journal_retention_bytes = 1;
  config_.stream.ledger_checkpoint_event_count = 1000;
  start_nodes();
  log_in(kAccount);
  drop_packets(MessageKind::kStream, kGatewayNode);
  const Sequence halt_sequence = commit_instrument(0, true);
  for (int batch_index = 0; batch_index < 10; ++batch_index) {
    commit_trades(kAccount, 1000);
    commit_market_open(2 + batch_index);
    run_for(100ms);
  }
  should_drop_ = {};
  ASSERT_TRUE(run_until_current(50ms));
  ASSERT_TRUE(run_until([&] { return gateways_[0]->ledgers.contains(kAccount); }));
  expect_exact_ledgers();
  EXPECT_EQ(get_metric(kGatewayNode, "stream_resets_total"), 1);
  EXPECT_EQ(std::ranges::count(gateways_[0]->events, get_event(halt_sequence)), 1);
}

TEST_F(JoinTest, GatewaySkipsLongGapOnlyOnceRepairMakesNoProgress) {
  config_.stream.fanout = StreamFanout::kPartitioned;
  start_nodes();
  drop_packets(MessageKind::kRetransmitReply, kGatewayNode);
  const Sequence last_sequence{StreamSubscriber::get_max_stalled_lag(config_.stream) + 1};
  StreamState state{genesis_};
  const StreamEvent last_event{.sequence = last_sequence, .account_id = AccountId{1}};
  state.append_events({&last_event, 1});
  const ByteBuffer saved_state = serialize_state(state);
  for (auto& server : servers_) {
    Bytes checkpoint = saved_state;
    server->load_state(checkpoint);
  }
  run_for(StreamSubscriber::kRepairProgressTimeout - 20ms);
  EXPECT_EQ(get_metric(kGatewayNode, "stream_resets_total"), 0);
  run_for(40ms);
  EXPECT_TRUE(is_current());
  EXPECT_EQ(gateways_[0]->subscriber.get_applied_sequence(), last_sequence);
  EXPECT_EQ(get_metric(kGatewayNode, "stream_resets_total"), 1);
}

}  // namespace
}  // namespace kestrel

#include "stream_fixture.h"

namespace kestrel {
namespace {

constexpr NodeId kServiceNode = make_account_service_node(0);

class HistoryTest : public StreamFixture {
 protected:
  void start_history(std::uint64_t id) {
    for (auto& server : servers_) {
      server->on_history_started(HistoryId{id});
    }
  }

  /// Gives the sequencer a history that shares only the first 100 of 200 events.
  void restore_sequencer_from_backup() {
    start_nodes();
    start_history(1);
    commit_trades(kAccount, 100);
    const ByteBuffer backup = serialize_state(*servers_[0]);
    start_history(2);
    commit_trades(kOtherAccount, 100);
    run_for(200ms);
    for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
      erase_server(index);
      Bytes bytes = backup;
      servers_[index]->load_state(bytes);
    }
    events_.resize(100);
    start_history(3);
    now_ += 1s;
  }

  void commit_other_events() {
    for (int count = 0; count < 150; ++count) {
      commit_instrument(0, true);
    }
  }

  const char* get_service_state() { return endpoints_[kServiceNode].metrics.get_state(); }
};

TEST_F(HistoryTest, SubscribersRefuseARestoredSequencerBeforeAndAfterItPassesTheirSequence) {
  restore_sequencer_from_backup();
  for (int round = 0; round < 2; ++round) {
    run_for(2s);
    EXPECT_STREQ(get_service_state(), "failed");
    EXPECT_EQ(services_[0]->get_applied_sequence(), Sequence{200});
    EXPECT_TRUE(gateways_[0]->subscriber.get_error());
    EXPECT_FALSE(gateways_[0]->subscriber.is_live(now_));
    commit_other_events();
  }
}

TEST_F(HistoryTest, LedgerCheckpointOfAnotherHistoryIsNeverServed) {
  restore_sequencer_from_backup();
  services_[0]->on_stop();
  commit_other_events();
  start_service(0);
  EXPECT_FALSE(run_until([&] { return services_[0]->is_ready(); }, 500ms));
  EXPECT_STREQ(get_service_state(), "failed");
  EXPECT_EQ(services_[0]->get_applied_sequence(), Sequence{200});
}

TEST_F(HistoryTest, LedgerCheckpointSurvivesLaterHistories) {
  start_nodes();
  start_history(1);
  commit_trades(kAccount, 100);
  run_for(200ms);
  services_[0]->on_stop();
  start_history(2);
  start_history(3);
  commit_trades(kAccount, 100);
  start_service(0);
  ASSERT_TRUE(run_until_current());
  expect_exact_ledgers();
}

TEST_F(HistoryTest, ReplayThatDiffersFromTheJournalIsADivergence) {
  start_nodes();
  commit_trades(kAccount, 1000);
  servers_[1]->on_stop();
  start_server(1);
  servers_[1]->append_events(EventSpan{events_}.first(900));
  EXPECT_FALSE(servers_[1]->get_divergence());
  events_[950].account_id = kOtherAccount;
  servers_[1]->append_events(EventSpan{events_}.subspan(900));
  ASSERT_TRUE(servers_[1]->get_divergence());
  EXPECT_NE(servers_[1]->get_divergence()->message.find("event 951"), std::string::npos);
  EXPECT_FALSE(servers_[1]->release_checkpoint(Sequence{1000}));
}

}  // namespace
}  // namespace kestrel

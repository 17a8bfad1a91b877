#include "stream_fixture.h"

namespace kestrel {
namespace {

class StreamPropertyTest : public StreamFixture, public testing::WithParamInterface<int> {};

TEST_P(StreamPropertyTest, LedgersAreExactUnderNetworkFaultsMovesAndRestarts) {
  constexpr std::uint32_t kAccountCount = 8;
  random_.seed(GetParam());
  config_.stream.fanout = GetParam() % 2 ? StreamFanout::kPartitioned : StreamFanout::kMulticast;
  config_.stream.retention_event_count = 1 + random_() % 200;
  config_.stream.ledger_checkpoint_event_count = 100;
  config_.stream.journal_retention_bytes = random_() % 2;
  config_.replication.segment_bytes = 8 << 10;
  genesis_.generation = random_() % 3;
  start_nodes(kAccountCount);
  loss_rate_ = 0.2;
  duplicate_rate_ = 0.1;
  jitter_ = 3ms;

  std::map<AccountId, std::uint16_t> owners;
  for (int step = 0; step < 300; ++step) {
    const AccountId account_id{static_cast<std::uint32_t>(random_() % kAccountCount)};
    const std::uint16_t index = random_() % 2;
    const std::uint64_t action = random_() % 100;
    if (action < 20) {
      gateways_[index]->subscriber.load_ledger(account_id, commit_grant(account_id, index));
      owners[account_id] = index;
    } else if (action < 23) {
      leader_index_ = random_() % kReplicaCount;
    } else if (action < 25) {
      endpoints_[make_account_service_node(index)].disk.lose_power();
      start_service(index);
    } else if (action < 27) {
      should_drop_ = {};
      drop_packets(MessageKind::kStream,
                   {action % 2 ? Role::kGateway : Role::kAccountService, 0, index});
    }
    commit_trades(account_id, random_() % 30);
    run_for(Duration(random_() % 20'000'000));
    ASSERT_NO_FATAL_FAILURE(expect_exact_ledgers()) << "step " << step;
  }

  should_drop_ = {};
  ASSERT_TRUE(run_until_current());
  for (const auto& owner : owners) {
    EXPECT_TRUE(run_until([&] { return gateways_[owner.second]->ledgers.contains(owner.first); }));
  }
  expect_exact_ledgers();
}

INSTANTIATE_TEST_SUITE_P(Seeds, StreamPropertyTest, testing::Range(0, 40));

using MalformedDatagramTest = StreamFixture;

TEST_F(MalformedDatagramTest, InvalidRequestsAreCountedAndNotAnswered) {
  start_nodes();
  on_tool_datagram_ = [](const Datagram&) { ADD_FAILURE() << "an invalid request was answered"; };
  const auto expect_malformed = [&](NodeId destination, MessageKind kind, const auto& header,
                                    Bytes body = {}) {
    const std::uint64_t count = get_metric(destination, "stream_malformed_total");
    endpoints_[kToolNode].transport.send(destination, kind, to_bytes(header), body);
    run_for(1ms);
    EXPECT_EQ(get_metric(destination, "stream_malformed_total"), count + 1);
  };
  const NodeId server = make_sequencer_node();
  const NodeId service = make_account_service_node(0);
  using enum MessageKind;
  expect_malformed(server, kRetransmitRequest, std::uint8_t{});
  expect_malformed(server, kRetransmitRequest, RetransmitRequest{.accounts = {.modulus = 0}});
  expect_malformed(server, kRetransmitRequest, RetransmitRequest{.range = {Sequence{1}}});
  expect_malformed(server, kRetransmitRequest,
                   RetransmitRequest{.range = {.last = Sequence{kMaxRetransmitCount + 1}}});
  expect_malformed(server, kStatusRequest, std::uint8_t{});
  expect_malformed(server, kAccountRequest, AccountRequest{});
  expect_malformed(server, kAccountRequest,
                   AccountRequest{{.last = Sequence{1}}, kAccount, AccountQuery{3}});
  expect_malformed(server, kBarrierRequest, BarrierRequest{.requester = kGatewayNode});
  expect_malformed(server, kBarrierReply, BarrierReply{.requester = kToolNode});
  expect_malformed(server, kReferenceRequest, ReferenceRequest{.after = Sequence{1}});
  expect_malformed(server, kHistoryRequest, HistoryHeader{}, ByteBuffer(1));
  expect_malformed(server, kHistoryRequest, HistoryHeader{},
                   to_bytes(HistoryQuery{.max_event_count = kMaxHistoryEventCount + 1}));
  expect_malformed(service, kSnapshotRequest, SnapshotRequest{},
                   ByteBuffer((kMaxSnapshotCount + 1) * sizeof(AccountId)));
  expect_malformed(service, kLedgerTransfer,
                   LedgerPageRequest{.ledger_count = kMaxSnapshotCount + 1});
}

}  // namespace
}  // namespace kestrel

#include "unit/gateway/gateway_fixture.h"

namespace kestrel::gateway {
namespace {

constexpr ouch::AccountQuery kCursorQuery{.is_restated = true,
                                          .execution_cursor = ouch::ExecutionCursor{}};

class AccountQueryTest : public GatewayTest {
 protected:
  /// Sends `match_count` pairs of orders that trade one share at 100 with each other.
  void send_self_trades(TestClient& client, std::uint32_t match_count) {
    for (std::uint32_t count = 0; count < match_count; ++count) {
      client.send_requests(make_buy(order_id_ + 1, 1), make_sell(order_id_ + 2, 1));
      order_id_ += 2;
    }
  }

 private:
  std::uint32_t order_id_ = 0;
};

TEST_F(AccountQueryTest, BalanceAtTheEndOfAReplayIsExactAtItsSequence) {
  constexpr std::size_t kRoundCount = 20;
  TestClient first = start_session("LARGE");
  send_self_trades(first, 1);
  first.receive_packets();
  TestClient client = start_session("LARGE");
  ouch::AccountQuery query = kCursorQuery;
  query.is_balance_query = true;
  client.execute_requests(query);
  const ouch::AccountQueryResponse base = client.get_query_answers().at(0);
  // The account trades in every step, so a replay ends in a poll that also applies trade reports.
  for (std::size_t round = 1; round <= kRoundCount; ++round) {
    client.send_requests(query);
    for (int step = 0; step < 100 && client.get_query_answers().size() == round; ++step) {
      send_self_trades(client, 50);
      client.receive_packets(100us);
    }
  }
  client.receive_packets(100ms);
  ASSERT_EQ(client.get_query_answers().size(), 1 + kRoundCount);
  for (const ouch::AccountQueryResponse& answer : client.get_query_answers()) {
    // Every later event is one of the account's trade reports.
    const std::int64_t report_count = *answer.stream_sequence - *base.stream_sequence;
    ASSERT_EQ((*answer.filled - *base.filled).units, 100 * report_count);
  }
}

TEST_F(AccountQueryTest, ExecutionFromACursorNamesItsKeptGeneration) {
  genesis.generation = 3;  // Only one earlier generation is kept, so a cursor numbers it 1.
  genesis.previous_last_sequences = {Sequence{18}};
  TestClient first = start_session("LARGE");
  send_self_trades(first, 1);
  first.receive_packets(1s);
  EXPECT_EQ(first.get_last_report<ouch::Executed>().cursor_generation, std::nullopt);
  TestClient client = start_session("LARGE");
  client.send_requests(ouch::AccountQuery{
      .is_restated = true, .execution_cursor = ouch::ExecutionCursor{get_generation_base(1)}});
  get_cluster().run_for(1s);
  std::vector<std::optional<std::uint8_t>> generations;
  Bytes output = client.get_socket().received;
  while (const auto packet = soup::PacketReader::consume_packet(output)) {
    if (packet->type == soup::PacketType::kSequencedData) {
      const ouch::Report report = ouch::decode_report(packet->payload).value();
      if (const auto* executed = std::get_if<ouch::Executed>(&report)) {
        generations.push_back(executed->cursor_generation);
      }
    }
  }
  EXPECT_THAT(generations, ElementsAre(1, 1));
}

TEST_F(AccountQueryTest, ShortReplaysWaitForTheClientToRead) {
  constexpr std::uint32_t kMatchCount = 200;
  constexpr std::size_t kQueryCount = 100;
  TestClient first = start_session("LARGE");
  send_self_trades(first, kMatchCount);
  first.receive_packets();
  TestClient client = start_session("LARGE");
  client.get_socket().capacity = 0;
  for (std::size_t count = 0; count < kQueryCount; ++count) {
    client.send_requests(kCursorQuery);
  }
  client.receive_packets(200ms);
  EXPECT_LT(get_metric("gateway_restated_executions_total"), 10 * 2 * kMatchCount);
  client.get_socket().capacity = SIZE_MAX;
  client.receive_packets(0ms);
  EXPECT_EQ(client.receive_packets(200ms).size(), kQueryCount * (2 * kMatchCount + 1));
}

TEST_F(AccountQueryTest, HeldRequestWithAnInvalidIdDoesNotRaiseTheNextId) {
  TestClient client = start_session();
  get_cluster().set_delay_filter(select_engine_requests(kGateway0, 0));
  EXPECT_THAT(client.execute_requests(make_buy(1, 10), make_buy(2, 1), make_buy(UINT32_MAX, 1),
                                      ouch::AccountQuery{}),
              ElementsAre("next 3"));
}

}  // namespace
}  // namespace kestrel::gateway

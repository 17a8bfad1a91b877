#include "client/market_data_client.h"

#include "feed_fixture.h"
#include "support/loopback_port.h"

namespace kestrel::feed {
namespace {

/// Answers a waiting request at `port` with the directory, and a heartbeat with `end_number`.
void serve_request(const LoopbackPort& port, const FeedSession& session, std::uint64_t end_number) {
  sockaddr address{};
  socklen_t size = sizeof(address);
  if (recvfrom(port.descriptor.get(), nullptr, 0, MSG_DONTWAIT, &address, &size) < 0) {
    return;
  }
  std::array<ByteBuffer, 2> packets;
  append_value(packets[0], MoldHeader{session, 1, 1});
  append_bytes(packets[0], make_blocks(1, 2));
  append_value(packets[1], MoldHeader{session, end_number, 0});
  for (const ByteBuffer& packet : packets) {
    ASSERT_GT(sendto(port.descriptor.get(), packet.data(), packet.size(), 0, &address, size), 0);
  }
}

/// An instrument has moved from the first feed to the second, which has started the next day.
void expect_instrument_of_new_feed(bool is_previous_feed_current) {
  const LoopbackPort previous_port{SOCK_DGRAM};
  const LoopbackPort port{SOCK_DGRAM};
  auto client = MarketDataClient::open(
      {{.request_addresses = {previous_port.text}, .snapshot_addresses = {previous_port.text}},
       {.request_addresses = {port.text}, .snapshot_addresses = {port.text}}},
      nullptr, {.uses_snapshots = false});
  ASSERT_TRUE(client);
  while (client->get_receiver(0).get_next_number() == 1 ||
         client->get_receiver(0).is_current(std::chrono::steady_clock::now()) !=
             is_previous_feed_current ||
         !client->get_receiver(1).is_current(std::chrono::steady_clock::now())) {
    serve_request(previous_port, make_feed_session(0, 1, EngineId{0}),
                  is_previous_feed_current ? 2 : 3);
    serve_request(port, make_feed_session(0, 2, EngineId{1}), 2);
    client->poll(1s);
  }
  ASSERT_NE(client->find_instrument("TEST"), nullptr);
  EXPECT_EQ(client->find_instrument("TEST"),
            client->get_receiver(1).get_book().find_instrument("TEST"));
}

TEST(MarketDataClientTest, MovedInstrumentIsFoundWhileItsPreviousFeedIsNotCurrent) {
  expect_instrument_of_new_feed(/*is_previous_feed_current=*/false);
}

TEST(MarketDataClientTest, MovedInstrumentIsFoundWhileItsPreviousFeedIsInThePreviousDay) {
  expect_instrument_of_new_feed(/*is_previous_feed_current=*/true);
}

}  // namespace
}  // namespace kestrel::feed

#include "client/client.h"

#include <gmock/gmock.h>

#include <thread>

#include "exchange_model.h"
#include "support/loopback_port.h"

namespace kestrel {
namespace {

/// Serves one connection from `exchange` until the client closes it.
void serve_connection(const LoopbackPort& port, ExchangeModel& exchange,
                      const std::vector<ByteBuffer>& restatement = {}) {
  const FileDescriptor connection{accept(port.descriptor.get(), nullptr, nullptr)};
  const auto on_packet = [&](const soup::Packet& packet) {
    if (packet.type == soup::PacketType::kLoginRequest) {
      exchange.session_packets.push_back(encode_login_answer());
      std::ranges::copy(restatement, std::back_inserter(exchange.session_packets));
    } else if (packet.type == soup::PacketType::kUnsequencedData) {
      EXPECT_TRUE(ouch::decode_request(packet.payload,
                                       [&](const auto& request) { exchange.on_request(request); }));
    }
    for (const ByteBuffer& output : std::exchange(exchange.session_packets, {})) {
      send(connection.get(), output.data(), output.size(), MSG_NOSIGNAL);
    }
    return true;
  };
  soup::PacketReader reader;
  std::byte input{};
  while (recv(connection.get(), &input, 1, 0) == 1) {
    EXPECT_TRUE(reader.read_packets({&input, 1}, on_packet));
  }
}

struct AcceptCounter : ClientListener {
  void on_accepted(const ouch::Accepted&) override { ++accepted_count; }
  int accepted_count = 0;
};

TEST(ClientTest, TradesThroughSecondGatewayWhenFirstRefusesConnection) {
  const LoopbackPort closed_port;
  const LoopbackPort open_port;
  ASSERT_EQ(listen(open_port.descriptor.get(), 1), 0);
  ExchangeModel exchange;
  const std::jthread server{[&] { serve_connection(open_port, exchange); }};
  AcceptCounter listener;
  const auto client = Client::create({.gateway_addresses = {closed_port.text, open_port.text},
                                      .silence_timeout = 60s,
                                      .login_timeout = 60s},
                                     listener)
                          .value();
  EXPECT_TRUE(client->wait_until_ready(30s));
  shutdown(open_port.descriptor.get(), SHUT_RDWR);  // Ends accept if the client never connected.
  EXPECT_EQ(client->get_gateway_index(), 1);
  ASSERT_TRUE(client->enter_order({.quantity = 1}));
  EXPECT_TRUE(client->wait_until([&] { return listener.accepted_count == 1; }, 30s));
  client->log_out();
  EXPECT_EQ(client->wait_until_ready(30s).error().message, "the client has logged out");
}

TEST(ClientTest, LogoutWaitsForPendingCancels) {
  const LoopbackPort port;
  ExchangeModel exchange;
  exchange.on_request(ouch::EnterOrder{.order_id = OrderId{1}, .quantity = 1});
  exchange.start_session();
  const std::vector<ByteBuffer> restatement = std::exchange(exchange.session_packets, {});
  ClientListener listener;
  const auto log_out_after_cancel = [&](Duration logout_timeout) {
    const auto client = Client::create({.gateway_addresses = {port.text},
                                        .silence_timeout = 60s,
                                        .login_timeout = 60s,
                                        .logout_timeout = logout_timeout},
                                       listener)
                            .value();
    EXPECT_TRUE(client->cancel_orders({}));
    const bool is_complete = client->log_out();
    EXPECT_EQ(client->get_stop_reason(), ClientStopReason::kLoggedOut);
    return is_complete;
  };
  EXPECT_FALSE(log_out_after_cancel(10ms));

  ASSERT_EQ(listen(port.descriptor.get(), 1), 0);
  std::jthread server{[&] { serve_connection(port, exchange, restatement); }};
  EXPECT_TRUE(log_out_after_cancel(60s));
  shutdown(port.descriptor.get(), SHUT_RDWR);
  server.join();
  EXPECT_TRUE(exchange.open_orders.empty());
}

TEST(ClientTest, WritesBetweenTheReadsOfALargeBatch) {
  const LoopbackPort port;
  const int buffer_size = 1 << 20;
  setsockopt(port.descriptor.get(), SOL_SOCKET, SO_SNDBUF, &buffer_size, sizeof(buffer_size));
  ASSERT_EQ(listen(port.descriptor.get(), 1), 0);
  struct Listener : ClientListener {
    void on_accepted(const ouch::Accepted&) override {
      if (++accepted_count == 1) {
        EXPECT_TRUE(client->cancel_order({OrderId{1}}));
      } else if (accepted_count == 1200) {  // Beyond the first 64 KiB.
        pollfd entry{connection.get(), POLLIN};
        has_received_cancel = ::poll(&entry, 1, 5000) == 1;
      }
    }
    Client* client = nullptr;
    FileDescriptor connection;
    int accepted_count = 0;
    bool has_received_cancel = false;
  } listener;
  const auto client =
      Client::create(
          {.gateway_addresses = {port.text}, .silence_timeout = 60s, .login_timeout = 60s},
          listener)
          .value();
  listener.client = client.get();
  client->poll(0s);
  listener.connection = FileDescriptor{accept(port.descriptor.get(), nullptr, nullptr)};
  ByteBuffer output = encode_login_answer();
  ouch::append_packet(output,
                      ouch::AccountQueryResponse{.execution_cursor = ouch::ExecutionCursor{}});
  ASSERT_EQ(send(listener.connection.get(), output.data(), output.size(), 0), output.size());
  ASSERT_TRUE(client->wait_until_ready(30s));
  std::array<std::byte, 1024> input{};
  ASSERT_GT(recv(listener.connection.get(), input.data(), input.size(), 0), 0);
  output.clear();
  for (int count = 0; count < 1200; ++count) {
    ouch::append_packet(output, ouch::Accepted{.order_id = OrderId{1}});
  }
  ASSERT_EQ(send(listener.connection.get(), output.data(), output.size(), 0), output.size());
  ASSERT_TRUE(client->wait_until([&] { return listener.accepted_count == 1200; }, 30s));
  EXPECT_TRUE(listener.has_received_cancel);
}

TEST(ClientTest, ReturnsToTheFirstGatewayOnceItAnswersAProbe) {
  const LoopbackPort first_port;
  const LoopbackPort second_port;
  ASSERT_EQ(listen(second_port.descriptor.get(), 1), 0);
  ExchangeModel exchange;
  const std::jthread server{[&] { serve_connection(second_port, exchange); }};
  ClientListener listener;
  const auto client = Client::create({.gateway_addresses = {first_port.text, second_port.text},
                                      .silence_timeout = 60s,
                                      .login_timeout = 60s,
                                      .return_interval = 100ms},
                                     listener)
                          .value();
  EXPECT_TRUE(client->wait_until_ready(30s));
  shutdown(second_port.descriptor.get(), SHUT_RDWR);
  const auto has_returned = [&] {
    client->poll(0s);
    return client->get_gateway_index() == 0;
  };
  for (int count = 0; count < 300; ++count) {
    std::this_thread::sleep_for(1ms);
    EXPECT_FALSE(has_returned());
  }

  ASSERT_EQ(listen(first_port.descriptor.get(), 8), 0);
  ByteBuffer reject;
  soup::append_login_rejected(reject, soup::LoginRejectReason::kSessionUnavailable);
  std::vector<FileDescriptor> probes;
  for (int count = 0; count < 30'000 && !has_returned(); ++count) {
    if (pollfd entry{first_port.descriptor.get(), POLLIN}; ::poll(&entry, 1, 1) == 1) {
      probes.emplace_back(accept(first_port.descriptor.get(), nullptr, nullptr));
      send(probes.back().get(), reject.data(), reject.size(), MSG_NOSIGNAL);
    }
  }
  EXPECT_EQ(client->get_gateway_index(), 0);
}

TEST(ClientTest, RequestsTradingStatusesIfItsOptionIsSet) {
  const LoopbackPort port;
  ASSERT_EQ(listen(port.descriptor.get(), 1), 0);
  ClientListener listener;
  const auto client = Client::create({.gateway_addresses = {port.text},
                                      .silence_timeout = 60s,
                                      .login_timeout = 60s,
                                      .reports_trading_status = true},
                                     listener)
                          .value();
  client->poll(0s);
  const FileDescriptor connection{accept(port.descriptor.get(), nullptr, nullptr)};
  const ByteBuffer answer = encode_login_answer();
  ASSERT_EQ(send(connection.get(), answer.data(), answer.size(), 0), answer.size());
  std::string input;
  const auto has_request = [&] {
    client->poll(1ms);
    std::array<char, 256> buffer{};
    const ssize_t size = recv(connection.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
    input.append(buffer.data(), std::max<ssize_t>(size, 0));
    return input.find(soup::kReportStatusText) != std::string::npos;
  };
  for (int count = 0; count < 30'000 && !has_request(); ++count) {
  }
  EXPECT_TRUE(has_request());
}

TEST(ClientTest, CreateNamesInvalidOption) {
  const std::pair<ClientOptions, const char*> test_cases[] = {
      {{}, "gateway_addresses is empty"},
      {{{"127.0.0.1"}}, "'127.0.0.1' is not host:port"},
      {{{"127.0.0.1:65536"}}, "is not host:port"},
      {{.username = "1234567"}, "username '1234567' exceeds 6"},
      {{.password = "12345678901"}, "password exceeds 10"},
      {{.account_count = 257}, "account_count 257"},
  };
  ClientListener listener;
  for (const auto& [options, expected_message] : test_cases) {
    const auto client = Client::create(options, listener);
    ASSERT_FALSE(client) << expected_message;
    EXPECT_THAT(client.error().message, testing::HasSubstr(expected_message));
  }
}

}  // namespace
}  // namespace kestrel

#include "unit/gateway/gateway_fixture.h"

#include <spdlog/spdlog.h>

#include "core/password.h"

namespace kestrel::gateway {
namespace {

constexpr Password kPassword = *pad_text<Password>("SECRET");

Instrument make_instrument(Symbol symbol, std::uint8_t index) {
  return {symbol,   InstrumentId{index}, EngineId{index}, false,
          Price{2}, Price{90},           Price{110},      Price{110}};
}

}  // namespace

ouch::EnterOrder make_buy(std::uint32_t order_id, Quantity quantity, ouch::RawPrice price,
                          Symbol symbol) {
  return {OrderId{order_id}, Side::kBuy, quantity, symbol, price};
}

ouch::EnterOrder make_sell(std::uint32_t order_id, Quantity quantity, ouch::RawPrice price,
                           Symbol symbol) {
  return {OrderId{order_id}, Side::kSell, quantity, symbol, price};
}

ouch::ReplaceOrder make_replace(std::uint32_t original_order_id, std::uint32_t order_id,
                                Quantity quantity, ouch::RawPrice price) {
  return {OrderId{original_order_id}, OrderId{order_id}, quantity, price};
}

ouch::CancelOrder make_cancel(std::uint32_t order_id, Quantity quantity) {
  return {OrderId{order_id}, quantity};
}

soup::LoginRequest make_login(std::string_view username) {
  return {*pad_text<Username>(username), kPassword};
}

TestCluster::DatagramFilter select_engine_requests(NodeId gateway, std::uint16_t engine_index) {
  return [=](NodeId source, NodeId destination, MessageKind /*kind*/) {
    return source == gateway && destination.role == Role::kEngine &&
           destination.index == engine_index;
  };
}

TestCluster::DatagramFilter select_stream(NodeId gateway) {
  return [=](NodeId /*source*/, NodeId destination, MessageKind kind) {
    return destination == gateway &&
           (kind == MessageKind::kStream || kind == MessageKind::kRetransmitReply);
  };
}

GatewayTest::GatewayTest() {
  spdlog::set_level(spdlog::level::off);
  config.replication.segment_bytes = 256 << 10;
  genesis.instruments = {make_instrument(kEngine0Symbol, 0), make_instrument(kEngine1Symbol, 1)};
  genesis.accounts = {{kAccountId, Money{1000}}, {kLargeAccountId, Money{1'000'000'000}}};
  Credential disconnect_credential = make_credential("COD");
  disconnect_credential.cancel_on_disconnect = true;
  genesis.logins = {{make_credential("TRADER"), {kAccountId}},
                    {disconnect_credential, {kAccountId}},
                    {make_credential("LARGE"), {kLargeAccountId}},
                    {make_credential("BROKER"), {kAccountId, kLargeAccountId}}};
}

TestCluster& GatewayTest::get_cluster() {
  if (!cluster_) {
    cluster_.emplace(config, genesis);
    cluster_->run_for(500ms);
    EXPECT_STREQ(cluster_->get_gateway(0).metrics.get_state(), "ready");
  }
  return *cluster_;
}

TestClient GatewayTest::connect_client(const soup::LoginRequest& request,
                                       std::uint16_t gateway_index) {
  TestClient client{get_cluster(), gateway_index};
  client.send_login(request);
  return client;
}

TestClient GatewayTest::start_session(std::string_view username, std::uint16_t gateway_index) {
  TestClient client = connect_client(make_login(username), gateway_index);
  EXPECT_THAT(client.receive_packets(), ElementsAre("login 1", "event S"));
  return client;
}

std::optional<RequestStatus> GatewayTest::execute_admin_request(const StreamEvent& event,
                                                                InstrumentChange change) {
  const RequestId request_id = get_cluster().send_admin_request(event, change);
  get_cluster().run_for(20ms);
  return get_cluster().get_admin_status(request_id);
}

Credential GatewayTest::make_credential(std::string_view username) const {
  const Username padded = *pad_text<Username>(username);
  return {.username = padded,
          .password_hash = hash_password(config.password_key, padded, kPassword)};
}

}  // namespace kestrel::gateway

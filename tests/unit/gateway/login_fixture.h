#pragma once

#include "core/password.h"
#include "unit/gateway/gateway_fixture.h"
#include "wire/numbered_login.h"
#include "wire/stream_messages.h"

namespace kestrel::gateway {

inline constexpr Password kNewPassword = *pad_text<Password>("NEW");
inline constexpr ouch::AccountQuery kRestatedQuery{.is_restated = true};

class LoginTest : public GatewayTest {
 protected:
  Credential make_new_credential() {
    Credential credential = make_credential("TRADER");
    credential.password_hash =
        hash_password(config.password_key, credential.username, kNewPassword);
    return credential;
  }

  void reset_password() {
    change_reference_data(EventType::kCredentialChanged, make_new_credential());
  }

  void delay_input_from(Role role) {
    get_cluster().set_delay_filter([=](NodeId source, NodeId destination, MessageKind /*kind*/) {
      return source.role == role && destination == kGateway0;
    });
  }

  /// Delays the sequencer's datagrams to both gateways, so that neither is isolated.
  void start_sequencer_outage() {
    get_cluster().set_delay_filter([](NodeId source, NodeId destination, MessageKind /*kind*/) {
      return source.role == Role::kSequencer && destination.role == Role::kGateway;
    });
  }

  static void send_logout(TestClient& client) {
    ByteBuffer bytes;
    soup::append_packet(bytes, soup::PacketType::kLogoutRequest);
    client.send_bytes(bytes);
  }

  void delay_acquire_replies() {
    get_cluster().set_delay_filter([](NodeId source, NodeId destination, MessageKind kind) {
      return source.role == Role::kSequencer && destination == kGateway0 &&
             kind == MessageKind::kChannel;
    });
  }

  void delay_acquire_requests() {
    get_cluster().set_delay_filter([](NodeId source, NodeId destination, MessageKind kind) {
      return source == kGateway0 && destination.role == Role::kSequencer &&
             kind == MessageKind::kChannel;
    });
  }

  /// Returns a connection whose input has arrived, but stays unread until read_login, as at a
  /// paused gateway.
  TestClient connect_unread_client(std::uint16_t gateway_index = 0) {
    return {get_cluster(), gateway_index, {.has_unread_input = true}};
  }

  static void read_login(TestClient& client,
                         const soup::LoginRequest& request = make_login("TRADER")) {
    client.get_socket().has_unread_input = false;
    client.send_login(request);
  }

  /// Ends the loss of the stream, whose gap is then no longer retained.
  void force_rejoin() {
    get_cluster().set_drop_filter({});
    get_cluster().set_payload_editor([](MessageKind kind, ByteBuffer& payload) {
      if (kind == MessageKind::kRetransmitReply) {
        auto reply = load_value<RangeHeader>(payload);
        reply.status = RangeStatus::kTrimmed;
        payload.clear();
        append_bytes(payload, to_bytes(reply));
      }
    });
  }

  /// Cancels order 1 and logs out, while the account's grant is delayed.
  TestClient log_out_during_takeover() {
    delay_acquire_requests();
    TestClient client = connect_client(make_login("TRADER"));
    EXPECT_THAT(client.receive_packets(), IsEmpty());
    client.send_requests(make_cancel(1));
    send_logout(client);
    return client;
  }

  /// `earlier` sends an order for its second account, which `later` has.
  static void expect_bound_account_kept(TestClient& earlier, TestClient& later) {
    ouch::EnterOrder order = make_buy(1, 1);
    order.account_index = 1;
    earlier.send_requests(order);
    EXPECT_THAT(earlier.receive_packets(200ms),
                testing::Not(testing::Contains(StartsWith("accepted"))));
    EXPECT_THAT(later.execute_requests(make_buy(1, 2)), ElementsAre("accepted 1 2"));
  }

  void bind_account(std::string_view username) {
    change_reference_data(
        EventType::kAccountBound,
        AccountBinding{.username = *pad_text<Username>(username), .account_id = kAccountId});
  }

  static soup::LoginRequest make_conditional_login(std::string_view username, std::uint64_t epoch) {
    soup::LoginRequest request = make_login(username);
    request.session_name = soup::kConditionalSessionName;
    request.sequence_number = epoch;
    return request;
  }

  static soup::LoginRequest make_numbered_login(std::string_view username,
                                                const soup::NumberedLogin& numbering) {
    soup::LoginRequest request = make_login(username);
    soup::encode_numbered_login(numbering, request);
    return request;
  }

  static soup::LoginRequest make_resume(soup::SessionName session_name) {
    soup::LoginRequest request = make_login("TRADER");
    request.session_name = session_name;
    request.sequence_number = 0;
    return request;
  }
};

/// The parameter is the gateway of the login that competes with one at gateway 0.
class LoginOrderTest : public LoginTest, public testing::WithParamInterface<std::uint16_t> {};

}  // namespace kestrel::gateway

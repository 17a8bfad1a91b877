#include <deque>

#include "fuzz/cluster_target.h"
#include "wire/numbered_login.h"
#include "wire/order_label.h"

namespace kestrel::fuzz {
namespace {

using gateway::TestCluster;

constexpr std::uint32_t kInputsPerCluster = 500;
constexpr int kMaxStepCount = 48;
constexpr Duration kTickDuration = 100us;

enum class Action : std::uint8_t {
  kSendMessage,  // The chunk is an OUCH message, which gets a valid SoupBinTCP header.
  kSendBytes,
  kConnect,  // Without a login.
  kLogIn,    // To gateway `argument`. The earlier connections stay open.
  kResume,   // The current session, at sequence number `argument`.
  kDisconnect,
  kSelectConnection,
  kLimitReads,
  kDropDatagrams,  // To gateways, of the kinds whose bits are set in `argument`.
  kAdminister,
  kCount,
};

/// Precedes each chunk of the input.
struct Step {
  Action action{};
  std::uint8_t argument = 0;
  std::uint8_t tick_count = 0;  // Run after the action, modulo 16.
};

StreamEvent make_admin_event(AccountId account_id, std::uint8_t argument) {
  using enum EventType;
  const std::uint32_t value = argument / 8;
  const std::array events{
      make_event(kWithdrawal, account_id, Transfer{{}, Money{400 * value}}),
      make_event(kDeposit, account_id, Transfer{{}, Money{400 * value}}),
      StreamEvent{.account_id = account_id, .type = kAccountKilled},
      StreamEvent{.account_id = account_id, .type = kAccountReinstated},
      make_event(kMassCancelOrdered, account_id, MassCancelOrder{kNoInstrument}),
      make_event(kSymbolRestricted, account_id, SymbolRestriction{{}, value % 2 == 0}),
      make_event(kLimitsChanged, account_id, AccountLimits{Money{100 * value}, value % 8}),
      make_event(
          kLimitsChanged, account_id,
          AccountLimits{{}, 0, value % 4, value / 4, static_cast<SelfTradePrevention>(value % 3)})};
  return events[argument % events.size()];
}

/// Runs the steps of one input on one account.
class SessionScript {
 public:
  SessionScript(TestCluster& cluster, std::uint32_t account_id)
      : cluster_{cluster}, account_id_{account_id} {
    open_connection(account_id_);
  }

  void run_step(Step step, Bytes chunk) {
    apply_action(static_cast<Action>(to_underlying(step.action) % to_underlying(Action::kCount)),
                 step.argument, chunk);
    cluster_.run_for(step.tick_count % 16 * kTickDuration);
  }

  /// The kill switch clears the order book for the next input.
  void finish_script() {
    cluster_.set_drop_filter({});
    for (Connection& connection : connections_) {
      connection.disconnect(cluster_.get_time());
      connection.check_output();
    }
    cluster_.send_admin_request(
        {.account_id = AccountId{account_id_}, .type = EventType::kAccountKilled});
    cluster_.run_for(kTickDuration);
  }

 private:
  void apply_action(Action action, std::uint8_t argument, Bytes chunk) {
    const ClockReading now = cluster_.get_time();
    switch (action) {
      case Action::kSendMessage:
        return send_message(chunk);
      case Action::kSendBytes:
        return connection_->send_bytes(chunk, now);
      case Action::kConnect:
        return open_connection(0);
      case Action::kLogIn:
        gateway_index_ = argument % 2;
        return open_connection(account_id_);
      case Action::kResume:
        return open_connection(account_id_, {connection_->get_session().session_name, argument});
      case Action::kDisconnect:
        return connection_->disconnect(now);
      case Action::kSelectConnection:
        connection_ = &connections_[argument % connections_.size()];
        return;
      case Action::kLimitReads:
        return connection_->set_read_limit(argument * argument);
      case Action::kDropDatagrams:
        return drop_datagrams(argument);
      default:
        cluster_.send_admin_request(make_admin_event(AccountId{account_id_}, argument));
    }
  }

  void open_connection(std::uint32_t account_id, const soup::LoginAccepted& session = {}) {
    connection_ = &connections_.emplace_back(cluster_.get_gateway(gateway_index_), account_id,
                                             cluster_.get_time(), session);
  }

  void send_message(Bytes message) {
    ByteBuffer packet;
    soup::append_packet(packet, soup::PacketType::kUnsequencedData,
                        message.first(std::min(message.size(), soup::kMaxPayloadSize)));
    connection_->send_bytes(packet, cluster_.get_time());
  }

  void drop_datagrams(std::uint8_t mask) {
    using enum MessageKind;
    cluster_.set_drop_filter([mask](NodeId /*source*/, NodeId destination, MessageKind kind) {
      constexpr std::array kKinds{kStream, kRetransmitReply, kSnapshotReply, kHistoryReply,
                                  kChannel};
      const std::size_t index = std::ranges::find(kKinds, kind) - kKinds.begin();
      return destination.role == Role::kGateway && index < kKinds.size() &&
             (mask >> index & 1) != 0;
    });
  }

  TestCluster& cluster_;
  std::uint32_t account_id_;
  std::uint16_t gateway_index_ = 0;
  std::deque<Connection> connections_;
  Connection* connection_ = nullptr;
};

/// Timeouts are a few steps long, and every second login cancels on disconnect.
void start_cluster(std::optional<TestCluster>& cluster) {
  ClusterConfig config = make_config();
  config.stream.heartbeat_interval = 1ms;
  config.stream.silence_timeout = 3ms;
  config.gateway.gap_timeout = 1ms;
  config.gateway.hold_timeout = 1ms;
  config.gateway.login_timeout = 4ms;
  config.gateway.heartbeat_interval = 2ms;
  config.gateway.client_timeout = 10ms;
  Genesis genesis = make_genesis(kInputsPerCluster + 1);
  for (std::size_t index = 0; index < genesis.logins.size(); ++index) {
    genesis.logins[index].credential.cancel_on_disconnect = index % 2 == 1;
  }
  cluster.emplace(config, genesis).run_for(100ms);
}

/// Inputs share a cluster, because it is slow to start, but each has an unused account.
void run_gateway_session(Bytes input) {
  static std::optional<TestCluster> cluster;
  static std::uint32_t input_count = 0;
  const std::uint32_t account_id = input_count++ % kInputsPerCluster + 1;
  if (account_id == 1) {
    start_cluster(cluster);
  }
  SessionScript script{*cluster, account_id};
  for (int count = 0; count < kMaxStepCount && input.size() >= sizeof(Step); ++count) {
    const Step step = consume_value<Step>(input).value();
    script.run_step(step, consume_chunk(input));
  }
  script.finish_script();
}

class SeedBuilder {
 public:
  SeedBuilder& add_step(Action action, std::uint8_t argument = 0, std::uint8_t tick_count = 15,
                        Bytes chunk = {}) {
    append_value(seed_, Step{action, argument, tick_count});
    append_chunk(seed_, chunk);
    return *this;
  }

  /// Sends the requests together, and then waits for their reports.
  SeedBuilder& add_requests(const auto&... requests) {
    const auto add_request = [&](const auto& request) {
      ByteBuffer packet;
      ouch::append_packet(packet, request);
      add_step(Action::kSendMessage, 0, 0, Bytes{packet}.subspan(soup::kHeaderSize));
    };
    (add_request(requests), ...);
    return add_step(Action::kSendBytes);
  }

  [[nodiscard]] const ByteBuffer& get_seed() const { return seed_; }

 private:
  ByteBuffer seed_;
};

ouch::EnterOrder make_order(std::uint32_t order_id, Side side, Quantity quantity) {
  return {OrderId{order_id}, side, quantity, kSymbol, 100};
}

ByteBuffer make_login_seed(const soup::LoginRequest& request) {
  ByteBuffer login;
  soup::append_login_request(login, request);
  return SeedBuilder{}
      .add_step(Action::kConnect, 0, 0)
      .add_step(Action::kSendBytes, 0, 15, login)
      .get_seed();
}

/// Has a labeled post-only order, a minimum quantity, a market order, an auction order and a
/// position query.
ByteBuffer make_order_type_seed() {
  ByteBuffer label;
  soup::append_debug(label, soup::encode_label({.order_id = OrderId{1}, .text = "LABEL"}));
  std::array orders{make_order(1, Side::kBuy, 20), make_order(2, Side::kSell, 5),
                    make_order(3, Side::kSell, 5), make_order(4, Side::kBuy, 5)};
  orders[0].post_only = ouch::kPostOnly;
  orders[1].time_in_force = orders[2].time_in_force = TimeInForce::kImmediateOrCancel;
  orders[1].minimum_quantity = 2;
  orders[2].price = ouch::kMarketPrice;
  orders[3].cross = 'C';
  return SeedBuilder{}
      .add_step(Action::kSendBytes, 0, 15, label)
      .add_requests(orders[0], orders[1], orders[2], orders[3],
                    ouch::AccountQuery{.position_symbol = kSymbol},
                    ouch::AccountQuery{.is_restated = true, .reports_breaks = true})
      .get_seed();
}

/// Each seed trades, applies one disturbance, and sends each request type during and after it.
Seeds make_gateway_session_seeds() {
  using enum Action;
  constexpr ouch::AccountQuery kQuery{0, true, true, ouch::ExecutionCursor{}};
  constexpr Step kDisturbances[] = {{kLogIn, 0},       {kLogIn, 1},         {kResume, 1},
                                    {kLimitReads, 3},  {kDropDatagrams, 3}, {kDropDatagrams, 16},
                                    {kAdminister, 80}, {kAdminister, 2},    {kAdminister, 4},
                                    {kAdminister, 5},  {kAdminister, 46},   {kAdminister, 47}};
  Seeds seeds;
  for (const Step& disturbance : kDisturbances) {
    SeedBuilder builder;
    builder.add_requests(make_order(1, Side::kBuy, 60), make_order(2, Side::kSell, 5))
        .add_step(disturbance.action, disturbance.argument)
        .add_requests(ouch::ReplaceOrder{OrderId{1}, OrderId{3}, 70, 101},
                      ouch::CancelOrder{OrderId{3}, 9}, make_order(4, Side::kBuy, 80), kQuery)
        .add_step(kDropDatagrams, 0, 5)
        .add_step(kAdminister, 3, 5)
        .add_requests(make_order(5, Side::kSell, 1), ouch::MassCancel{.order_id = OrderId{6}},
                      kQuery)
        .add_step(kSelectConnection, 0, 0)
        .add_requests(make_order(7, Side::kBuy, 1));
    seeds.push_back(builder.get_seed());
  }
  seeds.push_back(
      SeedBuilder{}.add_step(kSendBytes, 0, 15, make_requests()).add_step(kDisconnect).get_seed());
  seeds.push_back(make_order_type_seed());
  soup::LoginRequest request{*pad_text<Username>(std::to_string(kInputsPerCluster + 1)), kPassword};
  seeds.push_back(make_login_seed(request));
  soup::encode_numbered_login({.run = 1, .number = 1}, request);
  seeds.push_back(make_login_seed(request));
  return seeds;
}

}  // namespace

Target make_session_target() {
  return {"gateway_session", run_gateway_session, make_gateway_session_seeds};
}

}  // namespace kestrel::fuzz

#include <map>
#include <random>

#include "unit/gateway/gateway_fixture.h"

namespace kestrel::gateway {
namespace {

constexpr unsigned kSeedCount = 180;
constexpr unsigned kFirstPositionLimitSeed = 60;
constexpr unsigned kFirstSlowEngineSeed = 120;
constexpr int kBurstCount = 8;
constexpr int kBurstLength = 25;

/// The reports of each order id, in their order.
using Outcomes = std::map<std::uint32_t, Packets>;

std::string describe_requests(const std::vector<ouch::Request>& requests) {
  std::string text;
  for (const ouch::Request& request : requests) {
    if (const auto* order = std::get_if<ouch::EnterOrder>(&request)) {
      text += fmt::format("enter {} {} {}@{} {} {}\n", order->order_id, to_underlying(order->side),
                          order->quantity, order->price, order->symbol[0],
                          to_underlying(order->time_in_force));
    } else if (const auto* replace = std::get_if<ouch::ReplaceOrder>(&request)) {
      text += fmt::format("replace {}>{} {}@{} {}\n", replace->original_order_id, replace->order_id,
                          replace->quantity, replace->price, to_underlying(replace->time_in_force));
    } else if (const auto* cancel = std::get_if<ouch::CancelOrder>(&request)) {
      text += fmt::format("cancel {} {}\n", cancel->order_id, cancel->quantity);
    } else if (const auto* modify = std::get_if<ouch::ModifyOrder>(&request)) {
      text += fmt::format("modify {} {} {}\n", modify->order_id, to_underlying(modify->side),
                          modify->quantity);
    } else if (const auto* mass_cancel = std::get_if<ouch::MassCancel>(&request)) {
      text += fmt::format(
          "mass cancel {} '{}' '{}'\n", mass_cancel->order_id, mass_cancel->symbol[0],
          mass_cancel->side_filter ? static_cast<char>(*mass_cancel->side_filter) : ' ');
    }
  }
  return text;
}

/// Draws bursts of requests for an account whose balance covers about five orders. Its orders cross
/// each other, and some ids are reused.
class RequestGenerator {
 public:
  explicit RequestGenerator(unsigned seed) : random_{seed} {}

  std::uint32_t draw_below(std::uint32_t bound) { return random_() % bound; }

  std::vector<ouch::Request> draw_burst() {
    order_id_ += 2;  // A new session knows only the ids that reached an engine.
    std::vector<ouch::Request> requests;
    while (requests.size() < kBurstLength) {
      requests.push_back(draw_request());
    }
    return requests;
  }

 private:
  ouch::Request draw_request() {
    const std::uint32_t kind = draw_below(20);
    const std::uint32_t earlier_id = order_id_ - draw_below(draw_below(2) == 0 ? 3 : 10);
    const Quantity quantity = 1 + draw_below(12);
    const Symbol symbol = draw_below(2) == 0 ? kEngine0Symbol : kEngine1Symbol;
    const Side side =
        std::array{Side::kBuy, Side::kBuy, Side::kSell, Side::kSellShort}[draw_below(4)];
    const ouch::RawPrice price = (is_buy(side) ? 92 : 96) + 2 * draw_below(6);
    const TimeInForce time_in_force =
        draw_below(8) == 0 ? TimeInForce::kImmediateOrCancel : TimeInForce::kDay;
    if (kind < 4) {
      return make_cancel(earlier_id, draw_below(2) * quantity / 2);
    }
    if (kind < 6) {
      return ouch::ModifyOrder{OrderId{earlier_id}, side, quantity};
    }
    order_id_ += draw_below(6) == 0 ? 0 : 1 + draw_below(2);
    const std::uint32_t order_id = order_id_ - (draw_below(15) == 0 ? 1 : 0);
    if (kind < 7) {
      return ouch::MassCancel{
          .order_id = OrderId{order_id},
          .symbol = draw_below(3) == 0 ? ouch::kBlankSymbol : symbol,
          .side_filter = draw_below(2) == 0 ? std::optional{side} : std::nullopt};
    }
    if (kind < 13) {
      // An odd price is off the tick, and a quantity of 0 is malformed.
      auto replace = make_replace(earlier_id, order_id, draw_below(30) == 0 ? 0 : quantity,
                                  price + (draw_below(30) == 0 ? 1 : 0));
      replace.time_in_force = time_in_force;
      return replace;
    }
    ouch::EnterOrder order{OrderId{order_id}, side, quantity, symbol, price};
    order.time_in_force = time_in_force;
    return order;
  }

  std::mt19937 random_;
  std::uint32_t order_id_ = 10;
};

/// One cluster, in which only the account under test acts during a burst.
class Trial {
 public:
  Trial(const ClusterConfig& config, const Genesis& genesis) : cluster_{config, genesis} {
    cluster_.run_for(200ms);
    counterparty_.emplace(cluster_, 1);
    counterparty_->send_login(make_login("LARGE"));
  }

  /// Adds liquidity for the account's sells, and restores the balance that it has filled.
  void prepare_burst() {
    for (const Symbol symbol : {kEngine0Symbol, kEngine1Symbol}) {
      counterparty_->send_requests(make_buy(++counterparty_order_id_, 4, 104, symbol));
    }
    if (client_) {
      client_->send_requests(kBalanceQuery);
      client_->receive_packets(5ms);
      const Money filled = *client_->get_query_answers().back().filled;
      cluster_.send_admin_request(
          make_event(EventType::kDeposit, kAccountId, Transfer{.amount = filled - deposited_}));
      deposited_ = filled;
    }
    cluster_.run_for(5ms);
  }

  void start_login() {
    client_.emplace(cluster_, 0);
    client_->send_login(make_login("TRADER"));
    client_->send_requests(ouch::AccountQuery{.is_restated = true});
  }

  Outcomes run_serially(const std::vector<ouch::Request>& requests) {
    for (const ouch::Request& request : requests) {
      cluster_.run_for(2ms);
      send_request(request);
    }
    return collect_outcomes();
  }

  /// Sends without waiting, and delays one engine at a time. The last delay continues for
  /// `final_delay` after the burst.
  Outcomes run_pipelined(const std::vector<ouch::Request>& requests, RequestGenerator& generator,
                         Duration final_delay) {
    for (const ouch::Request& request : requests) {
      if (generator.draw_below(10) == 0) {
        cluster_.set_delay_filter(select_engine_requests(kGateway0, generator.draw_below(3)));
      }
      send_request(request);
      cluster_.run_for(generator.draw_below(4) == 0 ? 200us : 0us);
    }
    cluster_.run_for(final_delay);
    cluster_.set_delay_filter({});
    return collect_outcomes();
  }

 private:
  void send_request(const ouch::Request& request) {
    std::visit([this](const auto& value) { client_->send_requests(value); }, request);
  }

  Outcomes collect_outcomes() {
    Outcomes outcomes;
    for (const std::string& packet : client_->receive_packets(20ms)) {
      if (!packet.starts_with("next")) {
        const std::size_t offset = packet.find_first_of("0123456789");
        outcomes[offset == std::string::npos ? 0 : std::stoul(packet.substr(offset))].push_back(
            packet);
      }
    }
    return outcomes;
  }

  TestCluster cluster_;
  std::optional<TestClient> counterparty_;
  std::optional<TestClient> client_;
  std::uint32_t counterparty_order_id_ = 0;
  Money deposited_;
};

class SerialEquivalenceTest : public GatewayTest, public testing::WithParamInterface<unsigned> {};

TEST_P(SerialEquivalenceTest, PipelinedRequestsHaveTheirOneAtATimeOutcomes) {
  RequestGenerator generator{GetParam()};
  genesis.accounts[0].balance = Money{3000};
  genesis.accounts[0].limits = {
      .max_open_orders = GetParam() % 4 == 0 ? 3U : 0U,
      .self_trade_prevention = static_cast<SelfTradePrevention>(GetParam() % 3)};
  if (GetParam() >= kFirstPositionLimitSeed) {
    const StreamEvent event =
        make_event(EventType::kPositionLimitSet, kNoAccount,
                   PositionLimit{.account_id = kAccountId, .max_long = 14, .max_short = 18});
    genesis.reference_events.push_back({.type = to_underlying(event.type), .body = event.body});
  }
  // A slow engine outlasts the timeout of a blocked reduction, but not the stall timeout.
  const Duration final_delay = GetParam() >= kFirstSlowEngineSeed ? 70ms : 2ms;
  Trial serial{config, genesis};
  Trial pipelined{config, genesis};
  std::size_t outcome_count = 0;
  for (int burst = 0; burst < kBurstCount; ++burst) {
    const std::vector<ouch::Request> requests = generator.draw_burst();
    const bool has_login = burst == 0 || generator.draw_below(4) == 0;
    for (Trial* const trial : {&serial, &pipelined}) {
      trial->prepare_burst();
      if (has_login) {
        trial->start_login();
      }
    }
    const Outcomes expected = serial.run_serially(requests);
    ASSERT_EQ(pipelined.run_pipelined(requests, generator, final_delay), expected)
        << "burst " << burst << ":\n"
        << describe_requests(requests);
    outcome_count += expected.size();
  }
  EXPECT_GT(outcome_count, kBurstCount * kBurstLength / 5);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SerialEquivalenceTest, testing::Range(0U, kSeedCount));

}  // namespace
}  // namespace kestrel::gateway

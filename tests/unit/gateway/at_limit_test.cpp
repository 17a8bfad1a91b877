#include <map>
#include <random>

#include "unit/gateway/gateway_fixture.h"

namespace kestrel::gateway {
namespace {

constexpr Duration kStep = 100us;

struct QuotingShape {
  const char* name;
  std::size_t quote_count;
  unsigned replace_percent;  // The other updates are a cancel and a new order.
  /// A Cancel can overtake held requests. A Replace cannot, so its release takes a round trip, and
  /// the backlog of some shapes grows with the duration of the load.
  Duration max_latency;
  bool changes_price = true;
  bool changes_quantity = true;
  std::size_t min_reject_count = 1000;
};

/// A market maker that updates its quotes without waiting for answers. Its balance covers 80% of
/// them, and nothing trades, so each balance reject can be checked exactly.
class AtLimitTest : public GatewayTest, public testing::WithParamInterface<QuotingShape> {
 protected:
  struct Request {
    std::size_t quote_index = 0;
    std::uint32_t original_id = 0;  // 0 for an Enter.
    std::int64_t notional = 0;
    MonotonicTime send_time;
    bool is_accepted = false;
    bool is_rejected = false;
    std::vector<std::uint32_t> following_cancels;  // Sent before the next Request.
  };

  AtLimitTest() : quote_ids_(GetParam().quote_count) {
    genesis.accounts[0].balance = Money{std::ssize(quote_ids_) * 100 * 21 / 2 * 8 / 10};
  }

  /// Returns the number of requests sent.
  std::size_t update_quote(TestClient& client) {
    const std::size_t index = random_() % quote_ids_.size();
    const Quantity quantity = GetParam().changes_quantity ? 1 + random_() % 20 : 10 + index % 2;
    const bool is_sell = index % 4 >= 2;
    const ouch::RawPrice price =
        (is_sell ? 102 : 90) + 2 * (GetParam().changes_price ? random_() % 5 : 2);
    const auto order_id = static_cast<std::uint32_t>(requests_.size());
    const std::uint32_t old_id = std::exchange(quote_ids_[index], order_id);
    const bool is_replace = old_id != 0 && random_() % 100 < GetParam().replace_percent;
    const bool has_cancel = old_id != 0 && !is_replace;
    if (has_cancel) {
      cancel_order(client, old_id);
    }
    requests_.push_back({index, is_replace ? old_id : 0,
                         static_cast<std::int64_t>(price * quantity),
                         get_cluster().get_time().monotonic});
    if (is_replace) {
      client.send_requests(make_replace(old_id, order_id, quantity, price));
    } else {
      client.send_requests((is_sell ? make_sell : make_buy)(
          order_id, quantity, price, index % 2 == 0 ? kEngine0Symbol : kEngine1Symbol));
    }
    return has_cancel ? 2 : 1;
  }

  void receive_reports(TestClient& client, Duration duration) {
    for (const std::string& packet : client.receive_packets(duration)) {
      const std::size_t id_offset =
          packet.find_first_of(packet.starts_with("replaced") ? '>' : ' ');
      const auto order_id = static_cast<std::uint32_t>(std::stoul(packet.substr(id_offset + 1)));
      Request& request = requests_.at(order_id);
      if (packet.starts_with("canceled")) {
        continue;
      }
      max_latency = std::max(max_latency, get_cluster().get_time().monotonic - request.send_time);
      request.is_rejected = packet.starts_with("rejected");
      request.is_accepted = !request.is_rejected;
      if (request.is_rejected) {
        ++(packet.ends_with("insufficient_balance") ? balance_reject_count : other_reject_count);
        on_rejected(client, order_id);
      }
    }
  }

  /// Replays the accepted requests and the cancels in request order.
  [[nodiscard]] std::size_t count_wrong_refusals() const {
    std::map<std::uint32_t, std::int64_t> open_notionals;
    std::int64_t available = genesis.accounts[0].balance.units;
    std::size_t count = 0;
    for (std::uint32_t order_id = 0; order_id < requests_.size(); ++order_id) {
      const Request& request = requests_[order_id];
      const std::int64_t required = request.notional - open_notionals[request.original_id];
      count += request.is_rejected && required <= available ? 1 : 0;
      if (request.is_accepted) {
        available -= required;
        open_notionals.erase(request.original_id);
        open_notionals[order_id] = request.notional;
      }
      for (const std::uint32_t canceled_id : request.following_cancels) {
        available += std::exchange(open_notionals[canceled_id], 0);
      }
    }
    return count;
  }

  Duration max_latency{};
  std::size_t balance_reject_count = 0;
  std::size_t other_reject_count = 0;

 private:
  void cancel_order(TestClient& client, std::uint32_t order_id) {
    requests_.back().following_cancels.push_back(order_id);
    client.send_requests(make_cancel(order_id));
  }

  /// A rejected replace leaves its original open, and its own replacements are ignored.
  void on_rejected(TestClient& client, std::uint32_t order_id) {
    const Request& request = requests_[order_id];
    std::uint32_t ancestor_id = quote_ids_[request.quote_index];
    while (ancestor_id > order_id) {
      ancestor_id = requests_[ancestor_id].original_id;
    }
    if (ancestor_id == order_id) {
      quote_ids_[request.quote_index] = request.original_id;
    } else if (request.original_id != 0) {
      cancel_order(client, request.original_id);
    }
  }

  std::mt19937 random_{1};
  std::vector<std::uint32_t> quote_ids_;  // The newest order of each quote; 0 for none.
  std::vector<Request> requests_{1};      // By order id.
};

// 120,000 requests a second, with a round trip of 300 us to the engines.
TEST_P(AtLimitTest, BacklogDrainsAndEveryRejectIsRight) {
  TestClient client = start_session();
  std::size_t request_count = 0;
  for (std::size_t step = 1; step <= 2000; ++step) {
    while (request_count < 12 * step) {
      request_count += update_quote(client);
    }
    receive_reports(client, kStep);
  }
  for (int step = 0; step < 2000; ++step) {
    receive_reports(client, kStep);
  }
  EXPECT_THAT(client.execute_requests(kBalanceQuery), ElementsAre(StartsWith("balance")));
  EXPECT_LE(max_latency, GetParam().max_latency);
  EXPECT_GT(balance_reject_count, GetParam().min_reject_count);
  EXPECT_EQ(other_reject_count, 0);
  EXPECT_EQ(count_wrong_refusals(), 0);
}

INSTANTIATE_TEST_SUITE_P(Shapes, AtLimitTest,
                         testing::Values(QuotingShape{"cancels", 200, 0, 3ms},
                                         QuotingShape{"mixed", 200, 50, 70ms},
                                         QuotingShape{"mostly_replaces", 200, 90, 45ms},
                                         QuotingShape{"replaces", 200, 100, 30ms, true, true, 900},
                                         QuotingShape{"resizes", 200, 100, 30ms, false},
                                         QuotingShape{"reprices", 200, 100, 30ms, true, false},
                                         QuotingShape{"small_book", 100, 70, 40ms},
                                         QuotingShape{"large_book", 5000, 100, 170ms}),
                         [](const auto& info) { return info.param.name; });

using ShortLivedOrdersTest = GatewayTest;

// 60,000 requests a second. Each order lives for 1 ms, and the balance covers 50 of about 170
// shares.
TEST_F(ShortLivedOrdersTest, BacklogOfAnEngineStallDrains) {
  constexpr std::uint32_t kOrdersPerStep = 3;
  constexpr std::uint32_t kLiveOrderCount = 10 * kOrdersPerStep;
  genesis.accounts[0].balance = Money{5000};
  TestClient client = start_session();
  std::mt19937 random{1};
  std::uint32_t order_id = 0;
  std::uint32_t answer_count = 0;
  const auto send_orders = [&](Duration duration) {
    for (Duration time{}; time < duration; time += kStep) {
      for (std::uint32_t count = 0; count < kOrdersPerStep; ++count) {
        const Quantity quantity = random() % 4 == 0 ? 20 : 1;
        client.send_requests(make_buy(++order_id, quantity, 100,
                                      random() % 2 == 0 ? kEngine0Symbol : kEngine1Symbol));
        client.send_requests(make_cancel(order_id - std::min(order_id, kLiveOrderCount)));
      }
      for (const std::string& packet : client.receive_packets(kStep)) {
        answer_count += packet.starts_with("accepted") || packet.ends_with("balance") ? 1 : 0;
      }
    }
  };
  send_orders(50ms);
  EXPECT_LE(order_id - answer_count, kLiveOrderCount);
  get_cluster().set_delay_filter(select_engine_requests(kGateway0, 0));
  send_orders(20ms);
  EXPECT_GT(order_id - answer_count, 500);
  get_cluster().set_delay_filter({});
  send_orders(5ms);
  EXPECT_LE(order_id - answer_count, kLiveOrderCount);
}

}  // namespace
}  // namespace kestrel::gateway

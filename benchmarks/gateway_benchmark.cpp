#include <benchmark/benchmark.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <random>

#include "core/password.h"
#include "unit/gateway/test_cluster.h"
#include "wire/ouch.h"

// Times the gateway's own code, without sockets. Its peers run in the same thread and evict its
// data from the caches, so the results are upper bounds for a gateway with a core of its own.

namespace kestrel::gateway {
namespace {

constexpr std::size_t kEngineCount = 8;
constexpr std::size_t kInstrumentCount = 600;
constexpr std::size_t kRequestsPerStep = 60;  // 600,000 per simulated second.
constexpr Password kPassword = *pad_text<Password>("SECRET");

/// Replaces the node of a gateway process and adds up the time spent in it.
class TimedGateway final : public Node {
 public:
  explicit TimedGateway(std::unique_ptr<Node> node)
      : node_{std::move(node)}, handler_{dynamic_cast<ConnectionHandler&>(*node_)} {}

  void on_datagram(const Datagram& datagram, ClockReading now) override {
    time_call([&] { node_->on_datagram(datagram, now); });
  }
  void on_poll(ClockReading now) override {
    time_call([&] { node_->on_poll(now); });
  }
  void on_connect(ConnectionId connection_id, ClockReading now) {
    time_call([&] { handler_.on_connect(connection_id, now); });
  }
  void on_data(ConnectionId connection_id, Bytes bytes, ClockReading now) {
    time_call([&] { handler_.on_data(connection_id, bytes, now); });
  }

  double take_elapsed_seconds() { return std::exchange(elapsed_, {}).count(); }

 private:
  void time_call(auto&& call) {
    const auto start_time = std::chrono::steady_clock::now();
    call();
    elapsed_ += std::chrono::steady_clock::now() - start_time;
  }

  std::unique_ptr<Node> node_;
  ConnectionHandler& handler_;
  std::chrono::duration<double> elapsed_{};
};

Genesis make_genesis(std::uint32_t account_count, std::uint32_t accounts_per_login) {
  Genesis genesis;
  for (std::size_t index = 0; index < kInstrumentCount; ++index) {
    genesis.instruments.push_back({*pad_text<Symbol>(fmt::format("S{}", index)),
                                   static_cast<InstrumentId>(index),
                                   static_cast<EngineId>(index % kEngineCount), false, Price{1},
                                   Price{900}, Price{1100}, Price{1100}});
  }
  for (std::uint32_t index = 0; index < account_count; ++index) {
    if (index % accounts_per_login == 0) {
      const Username username = *pad_text<Username>(fmt::format("U{}", index));
      genesis.logins.push_back({{username, true, false, hash_password({}, username, kPassword)}});
    }
    genesis.accounts.push_back({AccountId{index}, kMaxBalance});
    genesis.logins.back().account_ids.push_back(AccountId{index});
  }
  return genesis;
}

class GatewayLoad {
 public:
  GatewayLoad(std::uint32_t account_count, std::uint32_t accounts_per_login)
      : accounts_per_login_{accounts_per_login},
        genesis_{make_genesis(account_count, accounts_per_login)},
        cluster_{{.engine_count = kEngineCount, .replication = {.segment_bytes = 4 << 20}},
                 genesis_},
        order_ids_(account_count) {
    spdlog::set_level(spdlog::level::warn);
    cluster_.run_for(500ms);
    auto timed_gateway = std::make_unique<TimedGateway>(std::move(process_.node));
    gateway_ = timed_gateway.get();
    process_.node = std::move(timed_gateway);
  }

  /// Returns the gateway's time in seconds, as does run_order_step.
  double log_in_accounts() {
    for (const Login& login : genesis_.logins) {
      const auto connection_id = static_cast<ConnectionId>(process_.connections.sockets.size());
      process_.connections.sockets.emplace_back().is_recording = false;
      bytes_.clear();
      soup::append_login_request(bytes_, {login.credential.username, kPassword});
      gateway_->on_connect(connection_id, cluster_.get_time());
      gateway_->on_data(connection_id, bytes_, cluster_.get_time());
    }
    const MonotonicTime deadline = cluster_.get_time().monotonic + 5s;
    while (process_.metrics.get_value("gateway_takeovers_total") < order_ids_.size()) {
      KESTREL_ASSERT(cluster_.get_time().monotonic < deadline, "the logins did not complete");
      cluster_.run_for(100us);
    }
    return gateway_->take_elapsed_seconds();
  }

  /// Sends the requests in segments of ten, each from a uniformly random login.
  double run_order_step() {
    for (std::size_t count = 0; count < kRequestsPerStep;) {
      const std::size_t login_index = random_() % genesis_.logins.size();
      bytes_.clear();
      do {
        append_request(login_index);
      } while (++count % 10 != 0);
      gateway_->on_data(static_cast<ConnectionId>(login_index), bytes_, cluster_.get_time());
    }
    cluster_.run_for(100us);
    const std::uint64_t rejected_count =
        process_.metrics.get_value("gateway_orders_rejected_total");
    KESTREL_ASSERT(rejected_count == 0, "{} orders were rejected", rejected_count);
    return gateway_->take_elapsed_seconds();
  }

 private:
  struct OrderIds {
    std::uint32_t last_entered = 0;
    std::uint32_t last_canceled = 0;
  };

  /// About 40% of the requests cancel the account's oldest order; the rest are new.
  void append_request(std::size_t login_index) {
    const auto account_index = static_cast<std::uint8_t>(random_() % accounts_per_login_);
    OrderIds& ids = order_ids_[login_index * accounts_per_login_ + account_index];
    if (ids.last_canceled < ids.last_entered && random_() % 10 < 4) {
      ouch::append_packet(bytes_,
                          ouch::CancelOrder{OrderId{++ids.last_canceled}, 0, account_index});
      return;
    }
    const Side side = random_() % 2 == 0 ? Side::kBuy : Side::kSell;
    const ouch::EnterOrder order{
        .order_id = OrderId{++ids.last_entered},
        .side = side,
        .quantity = 100,
        .symbol = genesis_.instruments[random_() % kInstrumentCount].symbol,
        .price = (is_buy(side) ? 992 : 998) + random_() % 10,
        .account_index = account_index};
    ouch::append_packet(bytes_, order);
  }

  std::uint32_t accounts_per_login_;
  Genesis genesis_;
  TestCluster cluster_;
  TestCluster::Process& process_ = cluster_.get_gateway(0);
  TimedGateway* gateway_ = nullptr;
  std::vector<OrderIds> order_ids_;
  ByteBuffer bytes_;
  std::mt19937 random_{1};
};

void measure_login(benchmark::State& state) {
  for ([[maybe_unused]] auto iteration : state) {
    state.SetIterationTime(GatewayLoad(state.range(0), state.range(1)).log_in_accounts());
  }
}
BENCHMARK(measure_login)
    ->ArgNames({"accounts", "per_login"})
    ->Args({1'667, 250})
    ->Args({20'000, 1})
    ->UseManualTime()
    ->Iterations(1)
    ->Unit(benchmark::kMillisecond);

void measure_orders(benchmark::State& state) {
  GatewayLoad load(state.range(0), state.range(1));
  load.log_in_accounts();
  for ([[maybe_unused]] auto iteration : state) {
    state.SetIterationTime(load.run_order_step() / kRequestsPerStep);
  }
}
BENCHMARK(measure_orders)
    ->ArgNames({"accounts", "per_login"})
    ->Args({250, 250})
    ->Args({5'000, 250})
    ->Args({20'000, 1})
    ->UseManualTime()
    ->Iterations(20'000);

}  // namespace
}  // namespace kestrel::gateway

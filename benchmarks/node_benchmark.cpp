#include <benchmark/benchmark.h>

#include "replay/recorded_load.h"

// Times whole nodes without their sockets. Each replays its input from a cluster with 40,000
// accounts, 600 instruments, 8 gateways and 2 engines, at 6 million requests a simulated second.

namespace kestrel {
namespace {

constexpr std::size_t kRequestCount = 900'000;  // Of the warm-up, and again of the timed part.
constexpr std::size_t kRequestsPerStep = 600;
constexpr NodeId kGateway = make_gateway_node(GatewayId{0});

struct Recording {
  explicit Recording(const RecordedLoadConfig& config = {},
                     std::size_t requests_per_step = kRequestsPerStep)
      : load{config} {
    load.send_requests(kRequestCount, requests_per_step);
    warmup_end_time = load.get_time();
    warmup_gateway_request_count = load.get_gateway_request_count();
    load.send_requests(kRequestCount, requests_per_step);
  }

  RecordedLoad load;
  MonotonicTime warmup_end_time;
  std::size_t warmup_gateway_request_count = 0;
};

Recording& get_recording() {
  static Recording recording;
  return recording;
}

void time_replay(benchmark::State& state, NodeReplay& replay, MonotonicTime end_time) {
  const auto start_time = std::chrono::steady_clock::now();
  replay.run_until(end_time);
  state.SetIterationTime((std::chrono::steady_clock::now() - start_time) / 1.0s);
}

benchmark::Counter make_time_counter(std::size_t item_count) {
  return {static_cast<double>(item_count),
          benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert};
}

/// A request's time includes its responses and reports, and the whole cluster's trade stream.
void time_gateway(benchmark::State& state, Recording& recording) {
  auto& [load, warmup_end_time, warmup_request_count] = recording;
  for ([[maybe_unused]] auto iteration : state) {
    NodeReplay replay = load.start_replay(kGateway);
    replay.run_until(warmup_end_time);
    time_replay(state, replay, load.get_time());
    const auto rejected_count = replay.get_metrics().get_value("gateway_orders_rejected_total");
    KESTREL_ASSERT(rejected_count == 0, "{} orders were rejected", rejected_count);
  }
  state.counters["per_request"] =
      make_time_counter(load.get_gateway_request_count() - warmup_request_count);
}

void replay_gateway(benchmark::State& state) { time_gateway(state, get_recording()); }

/// Most accounts are not in the cache, and most reads hold one request.
void replay_cold_gateway(benchmark::State& state) {
  static Recording recording{{.account_count = 100'000, .gateway_count = 4}, 100};
  time_gateway(state, recording);
}

void replay_gateway_with(benchmark::State& state, void (*change_genesis)(Genesis&)) {
  Recording recording{{.change_genesis = change_genesis}};
  time_gateway(state, recording);
}

// Each gives every account or instrument a setting that refuses no order.

void set_net_mode(Genesis& genesis) {
  for (GenesisAccount& account : genesis.accounts) {
    account.limits.exposure_mode = ExposureMode::kNet;
  }
}

void add_reference_event(Genesis& genesis, EventType type, const auto& body) {
  genesis.reference_events.push_back(
      {.type = to_underlying(type), .body = make_event(type, kNoAccount, body).body});
}

void set_position_limits(Genesis& genesis) {
  for (const GenesisAccount& account : genesis.accounts) {
    add_reference_event(
        genesis, EventType::kPositionLimitSet,
        PositionLimit{
            .account_id = account.id, .max_long = kMaxQuantity, .max_short = kMaxQuantity});
  }
}

void set_instrument_limits(Genesis& genesis) {
  for (const Instrument& instrument : genesis.instruments) {
    add_reference_event(genesis, EventType::kInstrumentLimitsSet,
                        InstrumentLimits{.instrument_id = instrument.id,
                                         .max_order_quantity = kMaxQuantity,
                                         .max_order_notional = kMaxBalance});
  }
}

/// An item is what the counter `metric_name` counts.
void replay_node(benchmark::State& state, NodeId node_id, const char* metric_name) {
  Recording& recording = get_recording();
  for ([[maybe_unused]] auto iteration : state) {
    NodeReplay replay = recording.load.start_replay(node_id);
    replay.run_until(recording.warmup_end_time);
    const std::uint64_t warmup_value = replay.get_metrics().get_value(metric_name);
    time_replay(state, replay, recording.load.get_time());
    state.counters["per_item"] =
        make_time_counter(replay.get_metrics().get_value(metric_name) - warmup_value);
  }
}

/// Times a gateway from its start until all of its accounts can trade.
void replay_logins(benchmark::State& state) {
  const auto set_engines = [&](Genesis& genesis) {
    const auto engine_count = static_cast<std::size_t>(state.range(2));
    const EngineMask engines = select_first_engines(engine_count);
    for (std::size_t index = 0; index < genesis.accounts.size() && engine_count < 8; ++index) {
      add_reference_event(genesis, EventType::kEngineSetChanged,
                          EngineSetChange{.account_id = genesis.accounts[index].id,
                                          .engines = engines,
                                          .next_engines = engines});
    }
  };
  RecordedLoad load{{.cluster = {.engine_count = 8},
                     .account_count = static_cast<std::size_t>(state.range(0)),
                     .accounts_per_login = static_cast<std::size_t>(state.range(1)),
                     .gateway_count = 1,
                     .change_genesis = set_engines}};
  for ([[maybe_unused]] auto iteration : state) {
    NodeReplay replay = load.start_replay(kGateway);
    time_replay(state, replay, load.get_time());
  }
}

void set_options(benchmark::internal::Benchmark* benchmark) {
  benchmark->UseManualTime()->Iterations(3)->Unit(benchmark::kMillisecond);
}

BENCHMARK(replay_gateway)->Apply(set_options);
BENCHMARK(replay_cold_gateway)->Apply(set_options);
BENCHMARK_CAPTURE(replay_gateway_with, net_mode, set_net_mode)->Apply(set_options);
BENCHMARK_CAPTURE(replay_gateway_with, position_limits, set_position_limits)->Apply(set_options);
BENCHMARK_CAPTURE(replay_gateway_with, instrument_limits, set_instrument_limits)
    ->Apply(set_options);
BENCHMARK_CAPTURE(replay_node, engine_leader, make_engine_node(EngineId{0}, 0),
                  "engine_requests_total")
    ->Apply(set_options);
BENCHMARK_CAPTURE(replay_node, engine_backup, make_engine_node(EngineId{0}, 1),
                  "engine_requests_total")
    ->Apply(set_options);
BENCHMARK_CAPTURE(replay_node, sequencer_leader, make_sequencer_node(0),
                  "sequencer_trade_reports_total")
    ->Apply(set_options);
BENCHMARK_CAPTURE(replay_node, account_service, NodeId{Role::kAccountService},
                  "stream_applied_sequence")
    ->Apply(set_options);
BENCHMARK(replay_logins)
    ->ArgNames({"accounts", "per_login", "engines_in_set"})
    ->Args({5'000, 250, 8})
    ->Args({5'000, 250, 2})
    ->Args({5'000, 1, 8})
    ->Apply(set_options);

}  // namespace
}  // namespace kestrel

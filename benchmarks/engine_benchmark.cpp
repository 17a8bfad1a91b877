#include <benchmark/benchmark.h>

#include <numeric>

#include "engine_benchmark_load.h"

// Times admission, matching, and the encoding of responses and trades. The engine has all accounts
// and all 600 instruments.

namespace kestrel::engine_benchmark {
namespace {

constexpr std::uint32_t kAccountCount = 40'000;
constexpr std::size_t kTimedRequestCount = 2'000'000;
constexpr std::size_t kColdRequestCount = 600'000;

/// An engine whose books have reached their steady depth, and the commands that follow.
struct WarmEngine : FencedEngine {
  WarmEngine(std::string_view shape_name, std::size_t request_count, std::size_t batch_size)
      : FencedEngine{kAccountCount} {
    const bench::WorkloadShape shape = bench::find_workload_shape(shape_name).value();
    const std::size_t warmup_count = 200'000 + 2 * shape.orders_per_book * kInstrumentCount;
    CommandGenerator generator{shape, kAccountCount};
    const auto warmup_commands = generator.generate_commands(warmup_count, batch_size);
    commands = generator.generate_commands(request_count, batch_size);
    for (const ByteBuffer& command : warmup_commands) {
      apply_command(command);
    }
  }

  std::vector<ByteBuffer> commands;
};

/// Returns the duration of `operation`, in seconds.
double time_operation(auto operation) {
  const auto start_time = std::chrono::steady_clock::now();
  operation();
  return (std::chrono::steady_clock::now() - start_time) / 1.0s;
}

/// One iteration is one request. The argument is the number of requests in a command.
void match_requests(benchmark::State& state, std::string_view shape_name) {
  WarmEngine engine{shape_name, kTimedRequestCount, static_cast<std::size_t>(state.range())};
  const Metrics& metrics = engine.harness.metrics;
  const std::uint64_t warmup_match_count = metrics.get_value("engine_matches_total");
  for (auto command = engine.commands.begin(); state.KeepRunningBatch(state.range()); ++command) {
    engine.apply_command(*command);
  }
  state.SetItemsProcessed(state.iterations());
  state.counters["open_orders"] = static_cast<double>(metrics.get_value("engine_open_orders"));
  state.counters["matches"] =
      static_cast<double>(metrics.get_value("engine_matches_total") - warmup_match_count);
}

/// One iteration is one command, and includes a clock reading. Between commands, 64 KiB of other
/// data pass through the caches, in place of a replica's system calls and journal.
void match_with_cold_caches(benchmark::State& state, std::string_view shape_name) {
  constexpr std::size_t kEvictedBytes = 64 << 10;
  WarmEngine engine{shape_name, kColdRequestCount, static_cast<std::size_t>(state.range())};
  ByteBuffer other_data(64 * kEvictedBytes);
  ByteBuffer receive_buffer;
  std::size_t index = 0;
  for ([[maybe_unused]] auto iteration : state) {
    for (std::size_t offset = 0; offset < kEvictedBytes; offset += 64) {
      other_data[(index * kEvictedBytes + offset) % other_data.size()] ^= std::byte{1};
    }
    receive_buffer = engine.commands.at(index++);
    std::atomic_thread_fence(std::memory_order_seq_cst);  // Completes those stores.
    state.SetIterationTime(time_operation([&] { engine.apply_command(receive_buffer); }));
  }
}

/// Returns the longest of the `commands`, in seconds. Each counts with the shorter of its times on
/// two engines, which excludes the host's stalls.
double time_longest_command(std::span<FencedEngine, 2> engines,
                            std::span<const ByteBuffer> commands) {
  double longest_time = 0;
  for (const ByteBuffer& command : commands) {
    const double first_time = time_operation([&] { engines[0].apply_command(command); });
    const double second_time = time_operation([&] { engines[1].apply_command(command); });
    longest_time = std::max(longest_time, std::min(first_time, second_time));
  }
  return longest_time;
}

/// Runs a long command on two equal engines, and returns the shorter time of each slice.
std::vector<double> time_each_slice(std::span<FencedEngine, 2> engines, auto start_command,
                                    bool includes_timers) {
  const auto time_slice = [&](auto run_slice) {
    const double first_time = time_operation([&] { run_slice(engines[0].engine); });
    return std::min(first_time, time_operation([&] { run_slice(engines[1].engine); }));
  };
  std::vector<double> times{time_slice(start_command)};
  while (engines[0].engine.has_unfinished_command() ||
         (includes_timers && engines[0].harness.channels.get_timer_time() == WallTime{})) {
    for (FencedEngine& engine : engines) {
      engine.harness.confirm_messages(kGateway);
    }
    times.push_back(time_slice([](Engine& engine) {
      engine.has_unfinished_command() ? engine.resume_command() : engine.on_timer({});
    }));
  }
  return times;
}

AccountId find_busiest_account(std::uint32_t account_count) {
  const auto shares = bench::draw_zipf_shares(account_count, 0, bench::Random{1});
  return static_cast<AccountId>(std::ranges::max_element(shares) - shares.begin());
}

/// Times the operations whose work could grow with the state, in seconds, at 400,000 accounts and
/// 3 million resting orders. A command has 20 requests.
void measure_pauses(benchmark::State& state) {
  constexpr std::uint32_t kLargeAccountCount = 400'000;
  CommandGenerator generator{{.orders_per_book = 5'000}, kLargeAccountCount};
  std::array engines{FencedEngine{kLargeAccountCount}, FencedEngine{kLargeAccountCount}};
  FencedEngine& engine = engines[0];
  const auto time_commands = [&] {
    const auto commands = generator.generate_commands(20'000, 20);
    return time_operation([&] {
      for (const ByteBuffer& command : commands) {
        engine.apply_command(command);
      }
    });
  };
  auto& counters = state.counters;
  for ([[maybe_unused]] auto iteration : state) {
    counters["longest_command"] =
        time_longest_command(engines, generator.generate_commands(5'000'000, 20));
    counters["open_orders"] =
        static_cast<double>(engine.harness.metrics.get_value("engine_open_orders"));
    counters["1000_commands"] = time_commands();
    CheckpointWriter checkpoint{ByteBuffer(engine.engine.estimate_state_size() + (1 << 20))};
    counters["checkpoint_start"] = time_operation([&] { engine.engine.save_state(checkpoint); });
    counters["1000_commands_in_checkpoint"] = time_commands();
    ByteBuffer image;
    counters["checkpoint_copy"] = time_operation([&] { image = checkpoint.take_bytes(); });
    image = serialize_state(engine.engine);  // Makes the two engines equal.
    Bytes unread_image = image;
    counters["checkpoint_load"] =
        time_operation([&] { engines[1].engine.load_state(unread_image); });

    const AccountId account_id = find_busiest_account(kLargeAccountCount);
    const Epoch epoch{to_underlying(kEpoch) + 1};
    const auto time_slices = [&](const std::string& name, auto start_command) {
      const std::vector<double> times =
          time_each_slice(engines, start_command, /*includes_timers=*/true);
      counters[name + "_total"] = std::reduce(times.begin(), times.end());
      counters[name + "_longest_slice"] = std::ranges::max(times);
      counters[name + "_slices"] = static_cast<double>(times.size());
    };
    const auto time_message = [&](const std::string& name, const auto& message,
                                  NodeId source = kGateway) {
      time_slices(name,
                  [&](Engine& replica) { replica.on_messages(source, to_bytes(message), {}); });
    };
    time_slices("peer_silent", [](Engine& replica) { replica.on_peer_silent(kGateway); });
    time_message("fence", FenceRequest{.account_id = account_id, .epoch = epoch});
    counters["fenced_orders"] = engine.engine.get_account_totals(account_id).open_order_count;
    MassCancelRequest mass_cancel{
        .account_id = account_id, .epoch = epoch, .side = Side::kSellShortExempt};
    time_message("first_empty_mass_cancel", mass_cancel);
    time_message("next_empty_mass_cancel", mass_cancel);
    mass_cancel.side = {};
    time_message("mass_cancel", mass_cancel);
    for (const MarketPhase phase : {MarketPhase::kClosing, MarketPhase::kOpen}) {
      time_message(phase == MarketPhase::kOpen ? "market_open" : "market_close",
                   EngineCommand{.event = make_event(EventType::kMarketChanged, kNoAccount,
                                                     MarketState{1, phase})},
                   make_sequencer_node());
    }
  }
}

struct OrderTypeCase {
  ExecutionPolicy::Terms maker_terms;
  ExecutionPolicy::Terms taker_terms{.lifetime = ExecutionPolicy::Lifetime::kImmediateOrCancel};
  Quantity minimum_quantity = 0;
  std::uint16_t volatility_bps = 0;
};

/// One iteration is one request: in turn a maker, and a taker that fills it.
void match_order_type(benchmark::State& state, const OrderTypeCase& order_type) {
  constexpr std::uint32_t kPairCount = 10;
  FencedEngine engine{2};
  const Instrument& instrument = engine.harness.genesis.instruments.at(0);
  const TradingRulesChange change{.rules = {.volatility_bps = order_type.volatility_bps}};
  engine.apply_command(to_bytes(EngineCommand{.event = make_event(EventType::kTradingRulesChanged,
                                                                  kNoAccount, change)}),
                       make_sequencer_node());
  const std::uint32_t tick = to_underlying(instrument.tick_size);
  const Price price{
      std::midpoint(to_underlying(instrument.lower_band), to_underlying(instrument.upper_band)) /
      tick * tick};
  const auto make_order = [&](Side side, std::uint32_t order_id, ExecutionPolicy::Terms terms) {
    const Price limit =
        terms.is_market ? Price{to_underlying(instrument.upper_band) / tick * tick} : price;
    return EnterRequest{.quantity = 10,
                        .side = pack_side(side),
                        .account_id = AccountId{is_buy(side) ? 1U : 0U},
                        .order_id = OrderId{order_id},
                        .instrument_id = instrument.id,
                        .epoch = kEpoch,
                        .price = limit,
                        .reserve_price = limit,
                        .policy = ExecutionPolicy{terms}};
  };
  std::vector<ByteBuffer> commands(kTimedRequestCount / (2 * kPairCount));
  for (std::uint32_t index = 0; index < kTimedRequestCount / 2; ++index) {
    ByteBuffer& command = commands[index / kPairCount];
    append_value(command, make_order(Side::kSell, index + 1, order_type.maker_terms));
    const EnterRequest taker = make_order(Side::kBuy, index + 1, order_type.taker_terms);
    order_type.minimum_quantity == 0
        ? append_value(command, taker)
        : append_value(command, ExtendedEnterRequest{taker, order_type.minimum_quantity});
  }
  for (auto command = commands.begin(); state.KeepRunningBatch(2 * kPairCount); ++command) {
    engine.apply_command(*command);
  }
  const std::uint64_t match_count = engine.harness.metrics.get_value("engine_matches_total");
  KESTREL_ASSERT(match_count == kTimedRequestCount / 2, "only {} takers matched", match_count);
}

/// Times an auction of a million orders, in seconds. Between two of its log entries, the engine
/// serves other instruments. The first argument is the number of prices, and the second the number
/// of orders that rest before the call.
void measure_auction(benchmark::State& state) {
  constexpr std::uint32_t kOrderCount = 1'000'000;
  const auto price_count = static_cast<std::uint32_t>(state.range(0));
  std::array engines{FencedEngine{kAccountCount}, FencedEngine{kAccountCount}};
  Instrument instrument = engines[0].harness.genesis.instruments.at(0);
  instrument.tick_size = instrument.lower_band = Price{1};
  instrument.upper_band = Price{price_count};
  const auto make_command = [](EventType type, const auto& body) {
    return EngineCommand{.event = make_event(type, kNoAccount, body)};
  };
  bench::Random random{1};
  const auto enter_orders = [&](std::uint32_t begin, std::uint32_t end, bool may_cross) {
    for (std::uint32_t index = begin; index < end; ++index) {
      const bool is_bid = index % 2 == 0;
      const std::uint32_t range = may_cross ? price_count : price_count / 2;
      const Price price{static_cast<std::uint32_t>(1 + random.draw_index(range) +
                                                   (is_bid ? 0 : price_count - range))};
      const EnterRequest request{
          .quantity = static_cast<Quantity>(1 + random.draw_index(100)),
          .side = pack_side(is_bid ? Side::kBuy : Side::kSell),
          .account_id = static_cast<AccountId>(random.draw_index(kAccountCount)),
          .order_id = OrderId{index + 1},
          .instrument_id = instrument.id,
          .epoch = kEpoch,
          .price = price,
          .reserve_price = is_bid ? price : instrument.upper_band};
      for (FencedEngine& engine : engines) {
        engine.apply_command(to_bytes(request));
      }
    }
  };
  const auto time_action = [&](const std::string& name, TradingAction::Kind kind) {
    const auto command = make_command(EventType::kTradingAction,
                                      TradingAction{{instrument.symbol, instrument.id}, kind});
    std::vector<double> times;
    do {
      const bool is_first = times.empty();
      const std::vector<double> slice_times = time_each_slice(
          engines,
          [&](Engine& replica) {
            is_first ? replica.on_messages(make_sequencer_node(), to_bytes(command), {})
                     : replica.on_timer({});
          },
          /*includes_timers=*/false);
      times.push_back(std::reduce(slice_times.begin(), slice_times.end()));
      for (FencedEngine& engine : engines) {
        engine.apply_command({});
      }
    } while (engines[0].harness.channels.get_timer_time() <= WallTime{});
    state.counters[name + "_total"] = std::reduce(times.begin(), times.end());
    state.counters[name + "_longest_entry"] = std::ranges::max(times);
    state.counters[name + "_entries"] = static_cast<double>(times.size());
  };
  for ([[maybe_unused]] auto iteration : state) {
    for (FencedEngine& engine : engines) {
      engine.apply_command(to_bytes(make_command(EventType::kInstrumentChanged, instrument)),
                           make_sequencer_node());
    }
    const auto resting_count = static_cast<std::uint32_t>(state.range(1));
    enter_orders(0, resting_count, /*may_cross=*/false);
    time_action("call", TradingAction::Kind::kCall);
    enter_orders(resting_count, kOrderCount, /*may_cross=*/true);
    time_action("cross", TradingAction::Kind::kUncross);
    state.counters["matches"] =
        static_cast<double>(engines[0].harness.metrics.get_value("engine_matches_total"));
  }
}

void set_options(benchmark::internal::Benchmark* benchmark) {
  benchmark->ArgName("batch")->Arg(20)->Iterations(kTimedRequestCount);
}

template <std::size_t BatchSize>
void set_cold_options(benchmark::internal::Benchmark* benchmark) {
  benchmark->ArgName("batch")->Arg(BatchSize)->Iterations(kColdRequestCount / BatchSize);
  benchmark->UseManualTime();
}

BENCHMARK_CAPTURE(match_requests, standard, "standard")->Apply(set_options)->Arg(4)->Arg(1);
BENCHMARK_CAPTURE(match_requests, hot_account, "hot-account")->Apply(set_options);
BENCHMARK_CAPTURE(match_requests, hot_instrument, "hot-instrument")->Apply(set_options);
BENCHMARK_CAPTURE(match_requests, cancel_heavy, "cancel-heavy")->Apply(set_options);
BENCHMARK_CAPTURE(match_requests, deep_book, "deep-book")->Apply(set_options);
BENCHMARK_CAPTURE(match_with_cold_caches, standard, "standard")->Apply(set_cold_options<3>);
BENCHMARK_CAPTURE(match_with_cold_caches, standard, "standard")->Apply(set_cold_options<20>);
BENCHMARK_CAPTURE(match_order_type, plain, {})->Iterations(kTimedRequestCount);
BENCHMARK_CAPTURE(match_order_type, post_only, {.maker_terms = {.is_post_only = true}})
    ->Iterations(kTimedRequestCount);
BENCHMARK_CAPTURE(match_order_type, fill_or_kill,
                  {.taker_terms = {.lifetime = ExecutionPolicy::Lifetime::kFillOrKill}})
    ->Iterations(kTimedRequestCount);
BENCHMARK_CAPTURE(match_order_type, minimum_quantity, {.minimum_quantity = 5})
    ->Iterations(kTimedRequestCount);
BENCHMARK_CAPTURE(match_order_type, market, {.taker_terms = {.is_market = true}})
    ->Iterations(kTimedRequestCount);
BENCHMARK_CAPTURE(match_order_type, volatility_band, {.volatility_bps = 500})
    ->Iterations(kTimedRequestCount);
BENCHMARK(measure_pauses)->Iterations(1)->Unit(benchmark::kSecond);
BENCHMARK(measure_auction)
    ->ArgNames({"prices", "resting"})
    ->ArgsProduct({{2, 2000, 200'000}, {0, 500'000}})
    ->Iterations(1)
    ->Unit(benchmark::kSecond);

}  // namespace
}  // namespace kestrel::engine_benchmark

// CPU time per trade report on each thread of three sequencer replicas and two account services, at
// the design target's topology. They run their real event loops, with authenticated UDP on loopback
// and journals in the temporary directory. Stubs stand in for the engines and the gateways.

#include <benchmark/benchmark.h>
#include <pthread.h>
#include <spdlog/spdlog.h>

#include <deque>
#include <fstream>
#include <random>
#include <thread>

#include "accounts/account_service.h"
#include "channel/channel_client.h"
#include "channel/channel_table.h"
#include "core/heap.h"
#include "io/event_loop.h"
#include "sequencer/sequencer_node.h"
#include "storage/posix_disk.h"
#include "trade_generator.h"

namespace kestrel {
namespace {

namespace fs = std::filesystem;

struct Topology {
  std::uint32_t account_count = 0;  // A multiple of `gateway_count`.
  std::uint16_t gateway_count = 0;
  std::uint16_t engine_count = 0;
  std::uint16_t account_service_count = 2;
};

constexpr Topology kTargetTopology{400'000, 100, 32};
constexpr Topology kShardedTopology{400'000, 100, 32, 4};
constexpr Topology kSmokeTopology{400, 4, 2};
constexpr std::size_t kStubThreadCount = 4;  // For each of the two kinds of stub.
constexpr Duration kStubInterval = 1ms;      // As batched sends across hosts.
constexpr Duration kWarmupDuration = 3s;     // The replicas' memory has then reached its size.
constexpr Duration kMeasuredDuration = 2s;
constexpr Duration kSampleInterval = 5ms;
constexpr Duration kPauseDuration = 1s;
constexpr Duration kCatchUpTimeout = 4s;

/// Returns the CPU time of this process's threads by name and thread id.
auto read_thread_times() {
  std::map<std::pair<std::string, fs::path>, double> times_ns;
  for (const auto& task : fs::directory_iterator{"/proc/self/task"}) {
    std::string name;
    std::ifstream{task.path() / "comm"} >> name;
    std::ifstream{task.path() / "schedstat"} >> times_ns[{name, task.path()}];
  }
  return times_ns;
}

void wait_until(const auto& condition, const char* description) {
  const MonotonicTime deadline = read_clocks().monotonic + 20s;
  while (!condition()) {
    KESTREL_ASSERT(read_clocks().monotonic < deadline, "timeout before {}", description);
    std::this_thread::sleep_for(1ms);
  }
}

/// The responder of an engine group. It sends its share of the trades, unless the sequencer applies
/// back-pressure.
class EngineStub final : public Node {
 public:
  EngineStub(const NodeContext& context, std::span<const Trade> trades, double trade_rate)
      : router_{context},
        sender_{context, router_, channel_.peer, channel_.state},
        window_bytes_{context.config.channel.window_bytes},
        engine_id_{static_cast<EngineId>(context.node_id.index)},
        trades_{trades},
        trade_rate_{trade_rate} {}

  void on_datagram(const Datagram& datagram, ClockReading now) override {
    const auto segment = router_.route_datagram(datagram, 0);
    if (segment && segment->type == SegmentType::kAck && sender_.on_ack(*segment, now.monotonic)) {
      channel_.state.outbound.confirm_messages(load_value<Ack>(segment->bytes).received_count);
    }
  }

  void on_poll(ClockReading now) override {
    MessageQueue& queue = channel_.state.outbound;
    const auto due_count =
        start_time_ ? static_cast<std::size_t>((now.monotonic - *start_time_) / 1.0s * trade_rate_)
                    : 0;
    while (queue.get_end_count() < due_count && queue.get_size() < window_bytes_) {
      Trade trade = trades_[queue.get_end_count() % trades_.size()];
      stamp_trade(trade, engine_id_, queue.get_end_count(), now.wall);
      queue.push_message(trade);
    }
    start_time_ = start_time_ || !is_trading ? start_time_ : now.monotonic;
    queue.stamp_messages(now.wall);
    std::ignore = sender_.send_messages(queue.get_end_count(), now.monotonic);
    sender_.run_timers(0, {}, now.monotonic);
  }

  static inline std::atomic<bool> is_trading = false;

 private:
  Channel channel_{make_sequencer_node()};
  SegmentRouter router_;
  ChannelSender sender_;
  std::uint64_t window_bytes_;
  EngineId engine_id_;
  std::span<const Trade> trades_;
  double trade_rate_;
  std::optional<MonotonicTime> start_time_;
};

/// Acquires its share of the accounts, and checks that their chains arrive whole.
class GatewayStub final : public Node {
 public:
  explicit GatewayStub(const NodeContext& context)
      : channel_{context, make_sequencer_node()},
        receiver_{context, [this](EventSpan events, Sequence) { check_events(events); }},
        gateway_count_(context.config.gateway_count),
        chain_heads_(context.genesis.accounts.size() / gateway_count_),
        event_count_{context.metrics.add_counter("events", "Events received")} {
    for (std::uint32_t id = context.node_id.index; id < context.genesis.accounts.size();
         id += gateway_count_) {
      channel_.send_message(AcquireRequest{.account_id = AccountId{id}});
    }
  }

  void on_datagram(const Datagram& datagram, ClockReading now) override {
    if (datagram.kind == MessageKind::kChannel) {
      std::ignore = channel_.on_datagram(datagram, now.monotonic);
    } else {
      receiver_.on_datagram(datagram, now.monotonic);
    }
  }

  void on_poll(ClockReading now) override {
    channel_.on_poll(now);
    receiver_.on_poll(now.monotonic);
  }

 private:
  void check_events(EventSpan events) {
    for (const StreamEvent& event : events) {
      Sequence& head = chain_heads_[to_underlying(event.account_id) / gateway_count_];
      KESTREL_ASSERT(event.previous_sequence == head, "event {} breaks its chain", event.sequence);
      head = event.sequence;
    }
    event_count_.add(events.size());
  }

  ChannelClient channel_;
  StreamReceiver receiver_;
  std::uint32_t gateway_count_;
  std::vector<Sequence> chain_heads_;
  Metric& event_count_;
};

class Cluster {
 public:
  Cluster(Topology topology, std::size_t mtu) {
    std::random_device random;
    const std::string name = fmt::format("kestrel-benchmark-{:08x}", random());
    directory_ = fs::temp_directory_path() / name;
    marker_directory_ = "/dev/shm" / fs::path{name + "-markers"};
    fs::create_directories(marker_directory_);
    deployment_.hosts = {{"local", fmt::format("127.{}.{}.1", 1 + random() % 254, random() % 256)}};
    ClusterConfig& config = deployment_.cluster;
    config.mtu = mtu;
    config.gateway_count = topology.gateway_count;
    config.engine_count = topology.engine_count;
    config.account_service_count = topology.account_service_count;
    genesis_.engine_count = topology.engine_count;
    config.stream.fanout = StreamFanout::kPartitioned;
    config.replication.leader_timeout = 1s;
    config.stream.silence_timeout = 2s;
    for (std::uint32_t id = 0; id < topology.account_count; ++id) {
      genesis_.accounts.push_back({AccountId{id}});
    }
    for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
      add_nodes(make_sequencer_node(index), 1);
    }
    add_nodes({Role::kAccountService}, config.account_service_count);
    add_nodes({Role::kGateway}, topology.gateway_count);
    add_nodes({Role::kEngine}, topology.engine_count);
  }

  ~Cluster() {
    stub_threads_.clear();
    for (auto& [node_id, process] : processes_) {
      process.loop->request_stop();
    }
    processes_.clear();
    fs::remove_all(directory_);
    fs::remove_all(marker_directory_);
  }

  /// Runs each node of `role` on an event loop of its own.
  template <typename StoringNode>
  void start_nodes(Role role) {
    for (Process* process : open_processes(role)) {
      const std::string name = format_node_name(process->context->node_id);
      process->disk = open_posix_disk(directory_ / name, marker_directory_ / name).value();
      reserve_heap(96 << 20);  // For the ledgers, as a node does.
      process->node = std::make_unique<StoringNode>(*process->context, *process->disk);
      process->thread = std::jthread{[process] { process->loop->run(*process->node); }};
      const auto [node_role, replica_index, index] = process->context->node_id;
      const std::string thread_name =
          role == Role::kSequencer ? name : fmt::format("accounts-{}", index);
      ::pthread_setname_np(process->thread.native_handle(), thread_name.c_str());
    }
  }

  void start_stubs(Role role, const auto& make_stub) {
    std::vector<std::vector<Process*>> groups(kStubThreadCount);
    for (Process* process : open_processes(role)) {
      process->node = make_stub(*process->context);
      groups[process->context->node_id.index % kStubThreadCount].push_back(process);
    }
    for (const auto& group : groups) {
      stub_threads_.emplace_back(run_stubs, group);
      ::pthread_setname_np(stub_threads_.back().native_handle(), "stub");
    }
  }

  [[nodiscard]] std::uint64_t sum_metric(Role role, const std::string& name) const {
    std::uint64_t sum = 0;
    for (const auto& [node_id, process] : processes_) {
      sum += node_id.role == role ? process.metrics.get_value(name) : 0;
    }
    return sum;
  }

  /// Returns the events that the slower account service has yet to apply.
  [[nodiscard]] std::uint64_t get_service_lag() const {
    std::uint64_t applied_sequence = UINT64_MAX;
    std::uint64_t last_sequence = 0;
    for (const auto& [node_id, process] : processes_) {
      if (node_id.role == Role::kAccountService) {
        applied_sequence =
            std::min(applied_sequence, process.metrics.get_value("stream_applied_sequence"));
      } else if (node_id.role == Role::kSequencer) {
        last_sequence = std::max(last_sequence, process.metrics.get_value("stream_last_sequence"));
      }
    }
    return last_sequence - std::min(last_sequence, applied_sequence);
  }

  void pause_node(NodeId node_id, Duration duration) {
    processes_.at(node_id).loop->execute_task([=] { std::this_thread::sleep_for(duration); });
  }

 private:
  struct Process {
    Metrics metrics;
    std::unique_ptr<NetworkTransport> transport;
    std::optional<NodeContext> context;
    std::optional<EventLoop> loop;
    std::unique_ptr<Disk> disk;
    std::unique_ptr<Node> node;
    std::jthread thread;
  };

  void add_nodes(NodeId node_id, std::uint16_t count) {
    for (; node_id.index < count; ++node_id.index) {
      const auto port = static_cast<std::uint16_t>(9100 + deployment_.nodes.size());
      deployment_.nodes.push_back({.id = node_id, .host = "local", .udp_port = port});
    }
  }

  std::vector<Process*> open_processes(Role role) {
    std::vector<Process*> processes;
    for (const NodeConfig& node : deployment_.nodes) {
      if (node.id.role == role) {
        Process& process = *processes.emplace_back(&processes_[node.id]);
        process.transport =
            NetworkTransport::open(deployment_, node.id, 1, process.metrics).value();
        process.context.emplace(node.id, node.udp_port, deployment_.cluster, genesis_,
                                *process.transport, process.metrics);
        process.loop.emplace(*process.transport, IdleMode::kSleep, process.metrics);
      }
    }
    return processes;
  }

  static void run_stubs(const std::stop_token& stop_token, const std::vector<Process*>& processes) {
    while (!stop_token.stop_requested()) {
      const ClockReading now = read_clocks();
      for (Process* process : processes) {
        const auto deliver = [&](const Datagram& datagram) {
          process->node->on_datagram(datagram, now);
        };
        while (process->transport->receive_unicast(deliver) == BatchStatus::kFull) {
        }
        process->transport->get_scheduler().start_flush(now.monotonic);
        process->node->on_poll(now);
        process->transport->flush();
      }
      std::this_thread::sleep_until(now.monotonic + kStubInterval);
    }
  }

  fs::path directory_;
  fs::path marker_directory_;
  Deployment deployment_;
  Genesis genesis_;
  std::map<NodeId, Process> processes_;
  std::vector<std::jthread> stub_threads_;
};

void start_trading(Cluster& cluster, Topology topology, std::span<const Trade> trades,
                   double report_rate) {
  cluster.start_nodes<SequencerNode>(Role::kSequencer);
  cluster.start_nodes<AccountService>(Role::kAccountService);
  const std::size_t share = trades.size() / topology.engine_count;
  EngineStub::is_trading = false;  // The sequencer serves gateways once the engines have probed it.
  cluster.start_stubs(Role::kEngine, [&](const NodeContext& context) {
    return std::make_unique<EngineStub>(context,
                                        trades.subspan(context.node_id.index * share, share),
                                        report_rate / 2 / topology.engine_count);
  });
  cluster.start_stubs(Role::kGateway, [](const NodeContext& context) {
    return std::make_unique<GatewayStub>(context);
  });
  const auto count_events = [&] { return cluster.sum_metric(Role::kGateway, "events"); };
  wait_until([&] { return count_events() == topology.account_count; }, "the logins");
  EngineStub::is_trading = true;
  wait_until([&] { return count_events() > topology.account_count; }, "the first report");
}

double measure_mean_lag(const Cluster& cluster) {
  double lag_sum = 0;
  std::size_t sample_count = 0;
  for (const MonotonicTime end = read_clocks().monotonic + kMeasuredDuration;
       read_clocks().monotonic < end; ++sample_count) {
    std::this_thread::sleep_for(kSampleInterval);
    lag_sum += cluster.get_service_lag();
  }
  return lag_sum / sample_count;
}

/// Pauses one account service. Returns the time until its lag is 10 ms, or kCatchUpTimeout.
Duration measure_catch_up(Cluster& cluster, double report_rate) {
  cluster.pause_node(make_account_service_node(0), kPauseDuration);
  const MonotonicTime start_time = read_clocks().monotonic;
  while (cluster.get_service_lag() > report_rate / 100 &&
         read_clocks().monotonic - start_time < kCatchUpTimeout) {
    std::this_thread::sleep_for(kSampleInterval);
  }
  return read_clocks().monotonic - start_time;
}

/// The byte counts are UDP payloads, with the trailers.
std::map<std::string, std::uint64_t> read_counts(const Cluster& cluster) {
  const auto sum_bytes = [&](Role role) {
    return cluster.sum_metric(role, "udp_bytes_received_total");
  };
  return {
      {"reports", cluster.sum_metric(Role::kGateway, "events")},
      {"bytes_to_gateways", sum_bytes(Role::kGateway)},
      {"bytes_to_sequencers", sum_bytes(Role::kSequencer)},
      {"bytes_to_services", sum_bytes(Role::kAccountService)},
      {"retransmits", cluster.sum_metric(Role::kSequencer, "replay_retransmitted_events_total")}};
}

/// A thread name's counter is the CPU time in ns of its busiest thread. It and those of read_counts
/// are for each report that the gateways received.
void run_sequencer(benchmark::State& state, Topology topology) {
  spdlog::set_level(spdlog::level::err);
  const std::vector<Trade> trades = generate_trades(topology.account_count);
  Cluster cluster(topology, state.range(1));
  const double report_rate = 1e3 * static_cast<double>(state.range(0));
  start_trading(cluster, topology, trades, report_rate);
  std::this_thread::sleep_for(kWarmupDuration);

  const auto start_times = read_thread_times();
  const auto start_counts = read_counts(cluster);
  for ([[maybe_unused]] auto iteration : state) {
    state.counters["service_lag"] = measure_mean_lag(cluster);
  }
  const auto end_counts = read_counts(cluster);
  const std::uint64_t report_count = end_counts.at("reports") - start_counts.at("reports");
  for (const auto& [name, count] : end_counts) {
    if (name != "reports") {
      state.counters[name] = static_cast<double>(count - start_counts.at(name)) / report_count;
    }
  }
  for (const auto& [thread, time_ns] : read_thread_times()) {
    if (const double cost = (time_ns - start_times.at(thread)) / report_count; cost >= 2) {
      state.counters[thread.first] = std::max<double>(state.counters[thread.first], cost);
    }
  }
  state.SetItemsProcessed(static_cast<std::int64_t>(report_count));
  state.counters["journal_lag"] =
      static_cast<double>(cluster.sum_metric(Role::kSequencer, "trade_journal_lag_events")) /
      kReplicaCount;
  state.counters["catch_up_ms"] = measure_catch_up(cluster, report_rate) / 1.0ms;
  state.counters["gaps"] = cluster.sum_metric(Role::kGateway, "stream_gaps_total");
}

void set_options(benchmark::internal::Benchmark* benchmark) {
  benchmark->ArgNames({"thousand_reports", "mtu"})->Iterations(1)->UseRealTime();
  benchmark->Unit(benchmark::kMillisecond);
}

// 30 million orders/s make 13.4 million reports/s. The last rate is an overload.
BENCHMARK_CAPTURE(run_sequencer, target, kTargetTopology)
    ->Apply(set_options)
    ->ArgsProduct({{2000, 4000, 8000, 13'400, 30'000}, {32'768, 9000, 1500}});
BENCHMARK_CAPTURE(run_sequencer, sharded, kShardedTopology)
    ->Apply(set_options)
    ->ArgsProduct({{13'400, 30'000}, {32'768, 1500}});
BENCHMARK_CAPTURE(run_sequencer, smoke, kSmokeTopology)->Apply(set_options)->Args({10, 1500});

}  // namespace
}  // namespace kestrel

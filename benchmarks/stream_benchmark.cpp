// Cost per event of each stage of the trade stream, without sockets or authentication.

#include <benchmark/benchmark.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <ctime>
#include <random>

#include "accounts/position_cache.h"
#include "channel/service_machine.h"
#include "sequencer/sequencer.h"
#include "stream/client/stream_subscriber.h"
#include "stream/server/stream_server.h"
#include "support/memory_disk.h"
#include "trade_generator.h"
#include "wire/mold.h"
#include "wire/packed_trades.h"

namespace kestrel {
namespace {

constexpr std::size_t kBatchSize = 300;  // 250 us at 1.2 million events a second.
constexpr int kBatchCount = 20'000;

/// Excludes the time in which another thread has the CPU.
Duration read_thread_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec};
}

class NullTransport final : public Transport {
 public:
  void send(NodeId, MessageKind, Bytes, Bytes) override {}
};

class NullListener final : public StreamListener {
 public:
  void on_events(EventSpan) override {}
  void on_stream_reset() override {}
  void on_ledger_loaded(const AccountLedger&) override {}
  void on_execution_page(std::uint64_t, AccountId, EventSpan, std::span<const Epoch>, ReplayStatus,
                         Sequence) override {}
};

/// Trade reports of Zipf-distributed accounts, 1,667 to a gateway, and of 600 instruments.
class Workload {
 public:
  explicit Workload(std::uint32_t gateway_count)
      : gateway_count_{gateway_count}, chain_heads_(gateway_count * 1667) {
    for (std::uint32_t id = 0; id < chain_heads_.size(); ++id) {
      genesis_.accounts.push_back({AccountId{id}});
    }
  }

  NodeContext make_context(NodeId node_id, StreamFanout fanout = StreamFanout::kMulticast) {
    config_.stream.fanout = fanout;
    return {node_id, 1, config_, genesis_, transport_, metrics_};
  }

  /// Times `process_batch` only.
  void run_batches(benchmark::State& state, auto&& prepare_batch, auto&& process_batch) {
    for ([[maybe_unused]] auto iteration : state) {
      std::ranges::generate(events_, [&] { return make_report(); });
      prepare_batch(EventSpan{events_});
      const auto start_time = std::chrono::steady_clock::now();
      process_batch(EventSpan{events_});
      const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;
      state.SetIterationTime(elapsed.count());
    }
    state.counters["per_event"] = {
        kBatchSize, benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert};
  }

  [[nodiscard]] Sequence get_last_sequence() const { return last_sequence_; }
  void skip_through(Sequence sequence) { last_sequence_ = sequence; }

 private:
  StreamEvent make_report() {
    const double exponent = std::uniform_real_distribution{}(random_);
    const auto id = static_cast<std::uint32_t>(std::pow(chain_heads_.size(), exponent)) - 1;
    const auto instrument_id =
        static_cast<InstrumentId>(std::pow(600, std::uniform_real_distribution{}(random_)));
    StreamEvent event =
        make_event(EventType::kTradeReport, AccountId{id},
                   TradeReport{.quantity = 1, .price = Price{1}, .instrument_id = instrument_id});
    last_sequence_ = last_sequence_ + 1;
    event.sequence = last_sequence_;
    event.previous_sequence = std::exchange(chain_heads_[id], last_sequence_);
    event.owner = GatewayId(id % gateway_count_);
    return event;
  }

  std::uint32_t gateway_count_;
  std::vector<Sequence> chain_heads_;
  Sequence last_sequence_{};
  std::vector<StreamEvent> events_{kBatchSize};
  std::mt19937_64 random_{std::random_device{}()};
  ClusterConfig config_;
  Genesis genesis_;
  NullTransport transport_;
  Metrics metrics_;
};

void join_stream(StreamSubscriber& subscriber) {
  const auto deliver_message = [&](MessageKind kind, const auto& message) {
    subscriber.on_datagram({make_sequencer_node(), kind, to_bytes(message)}, {});
    subscriber.on_poll({});
  };
  deliver_message(MessageKind::kStream, RangeHeader{});
  deliver_message(MessageKind::kStatusReply, StatusReply{.is_leader = true});
  deliver_message(MessageKind::kReferenceReply, RangeHeader{});
  KESTREL_ASSERT(subscriber.is_ready(), "the subscriber has not joined the stream");
}

void receive_at_gateway(benchmark::State& state) {
  Workload workload{24};
  NullListener listener;
  StreamSubscriber subscriber{workload.make_context(make_gateway_node(GatewayId{8})), listener};
  ByteBuffer packet;
  join_stream(subscriber);
  workload.run_batches(
      state,
      [&](EventSpan events) { encode_mold_packet(events[0].sequence - 1, events, 32'000, packet); },
      [&](EventSpan) {
        subscriber.on_datagram({make_sequencer_node(), MessageKind::kStream, packet}, {});
        do {
          subscriber.on_poll({});
        } while (subscriber.has_deferred_work());
      });
  KESTREL_ASSERT(subscriber.get_applied_sequence() == workload.get_last_sequence(),
                 "the subscriber stopped at {}", subscriber.get_applied_sequence());
}
BENCHMARK(receive_at_gateway)->UseManualTime()->Iterations(kBatchCount);

void apply_at_account_service(benchmark::State& state) {
  Workload workload(state.range(0));
  const NodeContext context = workload.make_context(make_account_service_node(0));
  LedgerTable table{context.genesis};
  ReplicaSelector selector{context.node_id};
  PositionCache positions{context, table, selector};
  ByteBuffer subscription;
  append_value(subscription, PositionSubscription{.is_list_end = true});
  for (const GenesisAccount& account : context.genesis.accounts) {
    if (99 - to_underlying(account.id) % 100 < state.range(1)) {
      append_value(subscription, account.id);
    }
  }
  const bool is_handled = positions.on_datagram(
      {make_gateway_node(GatewayId{0}), MessageKind::kPositionSubscription, subscription}, {});
  KESTREL_ASSERT(is_handled, "the subscription was ignored");
  while (!positions.is_idle()) {
    positions.on_poll({}, {});
  }
  workload.run_batches(
      state, [](EventSpan) {},
      [&](EventSpan events) {
        table.apply_events(events);
        positions.apply_events(events);
      });
}
BENCHMARK(apply_at_account_service)
    ->ArgNames({"gateways", "limited_percent"})
    ->ArgsProduct({{24, 240}, {0, 10, 100}})
    ->UseManualTime()
    ->Iterations(kBatchCount);

/// Excludes the journal, which write_journal measures.
void publish_at_sequencer(benchmark::State& state) {
  Workload workload{100};
  const auto fanout = state.range(0) ? StreamFanout::kPartitioned : StreamFanout::kMulticast;
  MemoryDisk disk;
  StreamServer server{workload.make_context(make_sequencer_node(), fanout), disk};
  MonotonicTime now;
  const auto append_events = [&](EventSpan events) { server.append_events(events); };
  workload.run_batches(state, append_events,
                       [&](EventSpan) { server.on_poll(now, StreamRole::kLeader); });
}
BENCHMARK(publish_at_sequencer)
    ->ArgName("partitioned")
    ->DenseRange(0, 1)
    ->UseManualTime()
    ->Iterations(kBatchCount);

/// A leader's work from a committed entry to the packets of 100 gateways, with 400,000 accounts
/// and 32 engines.
void sequence_trades(benchmark::State& state) {
  constexpr std::uint32_t kGatewayCount = 100;
  constexpr std::size_t kEngineCount = 32;
  constexpr std::size_t kTradesPerEntry = 200;
  Workload workload{240};
  const NodeContext context =
      workload.make_context(make_sequencer_node(), StreamFanout::kPartitioned);
  MemoryDisk disk;
  StreamServer server{context, disk};
  ChannelTable channels;
  Sequencer sequencer{context, channels, [&](EventSpan events) { server.append_events(events); }};
  ServiceMachine machine{context, channels, sequencer};
  for (std::uint32_t id = 0; id < context.genesis.accounts.size(); ++id) {
    sequencer.on_messages(make_gateway_node(GatewayId(id % kGatewayCount)),
                          to_bytes(AcquireRequest{.account_id = AccountId{id}}), {});
  }
  std::vector<Trade> trades = generate_trades(context.genesis.accounts.size());
  disk.set_manual_completion(true);
  MonotonicTime now;
  std::size_t trade_count = 0;
  std::array<ByteBuffer, kEngineCount> entries;
  for ([[maybe_unused]] auto iteration : state) {
    for (std::size_t engine_index = 0; engine_index < kEngineCount; ++engine_index) {
      const auto batch = std::span{trades}.subspan(trade_count % trades.size(), kTradesPerEntry);
      for (Trade& trade : batch) {
        stamp_trade(trade, EngineId(engine_index), ++trade_count, WallTime{now.time_since_epoch()});
      }
      std::ignore = pack_trades(std::as_bytes(batch), SIZE_MAX, entries[engine_index]);
    }
    const Duration start_time = read_thread_time();
    for (std::size_t engine_index = 0; engine_index < kEngineCount; ++engine_index) {
      const CommandTag tag =
          make_command_tag(CommandType::kMessages, make_engine_node(EngineId(engine_index)));
      const Result<> result = machine.apply_command({tag, entries[engine_index]}, {});
      KESTREL_ASSERT(result, "cannot apply the trades: {}", result.error().message);
    }
    server.on_poll(now += 1ms, StreamRole::kLeader);
    state.SetIterationTime(to_seconds(read_thread_time() - start_time));
    disk.complete_all_operations();
  }
  state.counters["per_event"] = {2.0 * trade_count,
                                 benchmark::Counter::kIsRate | benchmark::Counter::kInvert};
}
BENCHMARK(sequence_trades)->UseManualTime()->Iterations(1000);

/// The work of the journal's thread, without system calls.
void write_journal(benchmark::State& state) {
  Workload workload{24};
  MemoryDisk disk;
  TradeJournalWriter writer{
      disk, JournalLayout::from_segment_size(ClusterConfig{}.replication.segment_bytes)};
  workload.run_batches(
      state, [](EventSpan) {},
      [&](EventSpan events) {
        KESTREL_ASSERT(writer.append_events(events), "cannot append event {}", events[0].sequence);
      });
  const ClosedFile file = writer.take_closed_files().at(0);
  state.counters["bytes_per_event"] =
      static_cast<double>(file.size) / static_cast<double>(file.range.get_count());
}
BENCHMARK(write_journal)->UseManualTime()->Iterations(kBatchCount);

/// A sequencer's event loop with 20 full days of journal, whose files are stubs. The scrub finds
/// each one damaged, so repairs run throughout. An iteration is a poll with one batch.
void poll_with_long_journal(benchmark::State& state) {
  constexpr std::uint64_t kEventCount = 20 * 28'000'000'000;
  const auto layout = JournalLayout::from_segment_size(ClusterConfig{}.replication.segment_bytes);
  spdlog::set_level(spdlog::level::off);
  Workload workload{24};
  MemoryDisk::Image image;
  while (workload.get_last_sequence() < Sequence{kEventCount}) {
    image[layout.format_name(workload.get_last_sequence() + 1, JournalFileKind::kClosed)] = {};
    workload.skip_through(layout.get_file_range(workload.get_last_sequence() + 1).last);
  }
  MemoryDisk disk;
  disk.restore_image(image);
  StreamServer server{workload.make_context(make_sequencer_node()), disk};
  StreamState stream_state{workload.make_context(make_sequencer_node()).genesis};
  const StreamEvent last_event{.sequence = workload.get_last_sequence(),
                               .account_id = AccountId{1}};
  stream_state.append_events({&last_event, 1});
  const ByteBuffer checkpoint = serialize_state(stream_state);
  Bytes checkpoint_bytes = checkpoint;
  server.load_state(checkpoint_bytes);
  disk.set_manual_completion(true);
  MonotonicTime now;
  std::vector<Duration> durations;
  workload.run_batches(
      state, [&](EventSpan) { disk.complete_all_operations(); },
      [&](EventSpan events) {
        const Duration start_time = read_thread_time();
        server.append_events(events);
        server.on_poll(now += 10ms, StreamRole::kLeader);
        durations.push_back(read_thread_time() - start_time);
      });
  std::ranges::sort(durations);
  state.counters["p999_step_us"] = to_microseconds(durations[durations.size() * 999 / 1000]);
  state.counters["max_step_us"] = to_microseconds(durations.back());
}
BENCHMARK(poll_with_long_journal)->UseManualTime()->Iterations(kBatchCount);

}  // namespace
}  // namespace kestrel

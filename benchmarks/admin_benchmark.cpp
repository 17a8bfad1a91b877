// Measures the longest step of the sequencer during the risk desk's long requests.

#include <benchmark/benchmark.h>

#include <algorithm>
#include <ctime>
#include <string>
#include <vector>

#include "core/heap.h"
#include "sequencer/sequencer.h"
#include "stream/send_array.h"
#include "support/service_harness.h"

namespace kestrel {
namespace {

constexpr NodeId kAdmin{Role::kAdmin};
constexpr NodeId kEngine = make_engine_node(EngineId{0});
constexpr std::uint32_t kAccountCount = 400'000;
constexpr std::size_t kCommandBytes = 32 << 10;

/// Unlike the monotonic clock, it leaves out the time for which another process has the CPU.
Duration read_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + Duration{time.tv_nsec};
}

/// Not consecutive, so that the account table hashes them.
AccountId get_account_id(std::uint32_t index) { return AccountId{7 * index}; }

class AdminBenchmark {
 public:
  explicit AdminBenchmark(benchmark::State& state) : state_{state} {}

  void run_benchmark() {
    import_accounts();
    report_steps("import");
    fill_accounts();
    change_phase(MarketPhase::kClosing);
    apply_messages(
        kEngine,
        std::vector{CommandApplied{.sequence = sequencer_.get_state().get_last_sequence()}});
    step_times_.clear();
    change_phase(MarketPhase::kOpen);
    report_steps("day_start");
    fill_request_table();
    report_steps("requests");
    save_checkpoint();
    report_steps("checkpoint");
  }

 private:
  void time_step(auto run_step) {
    const Duration start_time = read_cpu_time();
    run_step();
    step_times_.push_back(read_cpu_time() - start_time);
  }

  template <typename Message>
  void apply_messages(NodeId peer, const std::vector<Message>& all_messages,
                      std::size_t count_per_command = kCommandBytes / sizeof(Message)) {
    for (std::span messages{all_messages}; !messages.empty();) {
      const Bytes command = std::as_bytes(consume_prefix(messages, count_per_command));
      time_step([&] { sequencer_.on_messages(peer, command, {}); });
      while (sequencer_.has_unfinished_command()) {
        time_step([&] { sequencer_.resume_command(); });
      }
    }
  }

  AdminRequest make_request(const StreamEvent& event) {
    return {.request_id = RequestId{++request_count_}, .event = event};
  }

  void import_accounts() {
    std::vector<AdminRequest> requests;
    for (std::uint32_t index = 0; index < kAccountCount; ++index) {
      requests.push_back(
          make_request(make_event(EventType::kAccountCreated, get_account_id(index), Transfer{})));
      requests.back().is_continued = requests.size() % kMaxAdminBatchSize != 0;
    }
    apply_messages(kAdmin, requests);
  }

  void fill_accounts() {
    std::vector<Trade> trades;
    trades.reserve(kAccountCount);
    for (std::uint32_t index = 0; index < kAccountCount; ++index) {
      trades.push_back({.quantity = 1,
                        .price = Price{1},
                        .maker = {get_account_id(index)},
                        .taker = {get_account_id(index)}});
    }
    apply_messages(kEngine, trades);
  }

  void change_phase(MarketPhase phase) {
    apply_messages(kAdmin,
                   std::vector{make_request(make_event(EventType::kMarketChanged, kNoAccount,
                                                       MarketState{.phase = phase}))});
  }

  void fill_request_table() {
    const StreamEvent deposit =
        make_event(EventType::kDeposit, get_account_id(0), Transfer{.amount = Money{1}});
    while (request_count_ < RequestLog::kCapacity) {
      apply_messages(kAdmin, std::vector{make_request(deposit)});
    }
  }

  void save_checkpoint() {
    CheckpointWriter checkpoint{ByteBuffer(2 * sequencer_.estimate_state_size())};
    time_step([&] { sequencer_.save_state(checkpoint); });
    while (!checkpoint.is_complete()) {
      time_step([&] { checkpoint.copy_next_part(kCommandBytes); });
    }
  }

  void report_steps(const std::string& name) {
    std::ranges::sort(step_times_);
    state_.counters[name + "_steps"] = static_cast<double>(step_times_.size());
    state_.counters[name + "_median_us"] = to_microseconds(step_times_[step_times_.size() / 2]);
    state_.counters[name + "_max_us"] = to_microseconds(step_times_.back());
    state_.counters[name + "_over_1ms"] =
        static_cast<double>(step_times_.end() - std::ranges::upper_bound(step_times_, 1ms));
    step_times_.clear();
  }

  benchmark::State& state_;
  ServiceHarness harness_{make_sequencer_node(), {.engine_count = 1}};
  Sequencer sequencer_{harness_.context, harness_.channels, [](EventSpan) {}};
  std::uint64_t request_count_ = 0;
  std::vector<Duration> step_times_;
};

void measure_long_requests(benchmark::State& state) {
  reserve_heap(1 << 20);  // As in a node, the heap is never trimmed after this.
  for ([[maybe_unused]] const auto iteration : state) {
    AdminBenchmark{state}.run_benchmark();
  }
}
BENCHMARK(measure_long_requests)->Iterations(1)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace kestrel

// Wall time per report of the sequencer's apply step, with workers that each link their own
// accounts' reports into the slots of one ring. The calling thread unpacks the trades.

#include <benchmark/benchmark.h>

#include <atomic>
#include <deque>
#include <thread>

#include "core/heap.h"
#include "sequencer/ledger_store.h"
#include "trade_generator.h"

namespace kestrel {
namespace {

constexpr std::uint32_t kAccountCount = 400'000;
constexpr std::size_t kBatchTradeCount = 256;
constexpr std::size_t kQueuedBatchCount = 32;
constexpr std::size_t kRingSize = 1 << 22;

struct alignas(128) Worker {
  LedgerStore ledgers{0, true};
  std::atomic<std::uint64_t> batch_count = 0;  // Its watermark.

  void apply_batch(std::span<const Trade> trades, std::uint64_t first, std::uint32_t mask,
                   std::uint32_t index, StreamEvent* ring) {
    std::array<std::uint16_t, 2 * kBatchTradeCount> offsets;
    std::size_t count = 0;
    const auto get_party = [&](std::size_t offset) -> const TradeParty& {
      return (&trades[offset / 2].maker)[offset % 2];
    };
    for (std::size_t offset = 0; offset < 2 * trades.size(); ++offset) {
      offsets[count] = offset;
      count += (to_underlying(get_party(offset).account_id) / 64 & mask) == index;
    }
    for (std::size_t position = 0; position < count + 32; ++position) {
      if (position < count) {
        ledgers.prefetch_account(get_party(offsets[position]).account_id);
        __builtin_prefetch(ring + (first + offsets[position]) % kRingSize, 1);
      }
      if (position < 32) {
        continue;
      }
      const std::size_t offset = offsets[position - 32];
      const Trade& trade = trades[offset / 2];
      const TradeParty& party = get_party(offset);
      StreamEvent& event = *new (ring + (first + offset) % kRingSize)
                               StreamEvent{.sequence = Sequence{first + offset + 1},
                                           .account_id = party.account_id,
                                           .type = EventType::kTradeReport};
      new (event.body.data()) TradeReport{trade.match_number,  trade.time,      party.order_id,
                                          trade.quantity,      trade.price,     party.reserve_price,
                                          trade.instrument_id, trade.maker_side};
      ledgers.link_event(event);
    }
  }
};

/// With 0 workers, the calling thread applies the trades too.
void apply_in_parallel(benchmark::State& state) {
  const std::uint32_t worker_count = state.range(0);
  const std::vector<Trade> trades = generate_trades(kAccountCount);
  std::vector<StreamEvent> storage;
  storage.reserve(kRingSize + 1);
  advise_huge_pages(storage.data(), kRingSize * sizeof(StreamEvent));
  storage.resize(kRingSize + 1);
  auto* const ring =
      std::bit_cast<StreamEvent*>((std::bit_cast<std::uintptr_t>(storage.data()) + 63) / 64 * 64);
  std::deque<Worker> workers(std::max(worker_count, 1U));
  for (Worker& worker : workers) {
    for (std::uint32_t id = 0; id < kAccountCount; ++id) {
      worker.ledgers.add_ledger(make_ledger({AccountId{id}}, 0));
    }
  }
  std::vector<std::array<Trade, kBatchTradeCount>> batches(kQueuedBatchCount);
  alignas(128) std::atomic<std::uint64_t> batch_count = 0;
  const auto apply_next_batch = [&](std::uint32_t index) {
    const std::uint64_t number = workers[index].batch_count;
    workers[index].apply_batch(batches[number % kQueuedBatchCount], 2 * kBatchTradeCount * number,
                               workers.size() - 1, index, ring);
    workers[index].batch_count = number + 1;
  };
  std::vector<std::jthread> threads;
  for (std::uint32_t index = 0; index < worker_count; ++index) {
    threads.emplace_back([&, index](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) {
        if (workers[index].batch_count < batch_count) {
          apply_next_batch(index);
        }
      }
    });
  }
  for ([[maybe_unused]] auto iteration : state) {
    const std::uint64_t number = batch_count;
    for (const Worker& worker : workers) {
      while (worker.batch_count + kQueuedBatchCount <= number) {
      }
    }
    std::uint64_t trade_number = number * kBatchTradeCount;
    for (Trade& trade : batches[number % kQueuedBatchCount]) {
      trade = trades[trade_number++ % trades.size()];
      stamp_trade(trade, EngineId(number % 32), trade_number, {});
    }
    batch_count = number + 1;
    if (worker_count == 0) {
      apply_next_batch(0);
    }
  }
  state.counters["per_event"] = {
      2 * kBatchTradeCount,
      benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert};
}
BENCHMARK(apply_in_parallel)->Arg(0)->Arg(1)->Arg(2)->Arg(4)->UseRealTime()->Iterations(80'000);

}  // namespace
}  // namespace kestrel

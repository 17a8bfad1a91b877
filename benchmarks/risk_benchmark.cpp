#include <benchmark/benchmark.h>

#include <algorithm>
#include <memory>
#include <vector>

#include "bench/workload_shape.h"
#include "gateway/risk/exposure.h"
#include "gateway/risk/reservation.h"

// Times the arithmetic and memory accesses of the risk logic.
// Accounts and instruments are Zipf-distributed. node_benchmark times the whole gateway.

namespace kestrel::gateway {
namespace {

constexpr std::size_t kSampleCount = 1 << 20;
constexpr std::size_t kInstrumentCount = 600;

/// The members of gateway::Account that the risk logic reads, in as many cache lines.
struct alignas(64) RiskState {
  Exposure exposure;
  alignas(64) AccountLedger ledger{.balance = kMaxBalance, .limits = {kMaxBalance, kMaxQuantity}};
};

std::vector<std::unique_ptr<RiskState>> make_accounts(std::uint32_t account_count) {
  std::vector<std::unique_ptr<RiskState>> accounts(account_count);
  std::ranges::generate(accounts, [] { return std::make_unique<RiskState>(); });
  return accounts;
}

struct OrderSample {
  std::uint32_t account_index = 0;
  std::uint32_t instrument_index = 0;
  OrderTerms terms;
};

std::vector<OrderSample> draw_orders(std::size_t account_count,
                                     std::span<const Instrument> instruments) {
  bench::Random random{1};
  const bench::AliasTable account_table{bench::draw_zipf_shares(account_count, 0, random)};
  const bench::AliasTable instrument_table{bench::draw_zipf_shares(instruments.size(), 0, random)};
  std::vector<OrderSample> orders(kSampleCount);
  for (OrderSample& order : orders) {
    order.account_index = account_table.draw_index(random);
    order.instrument_index = instrument_table.draw_index(random);
    order.terms = {random.draw_index(2) == 0 ? Side::kBuy : Side::kSell,
                   bench::get_middle_price(instruments[order.instrument_index]),
                   1 + random.draw_index(bench::kMaxWorkloadQuantity)};
  }
  return orders;
}

void check_and_reserve(RiskState& account, const Instrument& instrument, const OrderTerms& terms) {
  const bool is_valid = !check_instrument_rules(terms, instrument) &&
                        !check_account_limits(terms, instrument.id, account.ledger);
  const auto reservation = compute_reservation(terms, instrument.highest_upper_band,
                                               account.exposure.get_available(account.ledger));
  KESTREL_ASSERT(is_valid && reservation, "an order of {} was refused", terms.quantity);
  account.exposure.reserve(reservation->amount);
}

/// As in AccountTable, the accounts of one read's `batch` orders are prefetched first.
void check_orders(benchmark::State& state) {
  const auto accounts = make_accounts(state.range(0));
  const std::size_t batch_size = state.range(1);
  const auto instruments = bench::generate_instruments(kInstrumentCount, 1);
  const auto orders = draw_orders(accounts.size(), instruments);
  for (std::size_t offset = 0; state.KeepRunningBatch(state.range(1)); offset += batch_size) {
    const std::span batch = std::span{orders}.subspan(offset % kSampleCount, batch_size);
    for (const OrderSample& order : batch) {
      prefetch_bytes(accounts[order.account_index].get(), 128);
    }
    for (const auto& [account_index, instrument_index, terms] : batch) {
      check_and_reserve(*accounts[account_index], instruments[instrument_index], terms);
    }
  }
}
BENCHMARK(check_orders)
    ->ArgNames({"accounts", "batch"})
    ->ArgsProduct({{5'000, 40'000}, {1, 8}})
    ->Iterations(8 * kSampleCount);

/// Finds the account by id, checks its chain and applies the amounts.
void apply_trade_reports(benchmark::State& state) {
  const auto accounts = make_accounts(state.range());
  const auto orders =
      draw_orders(accounts.size(), bench::generate_instruments(kInstrumentCount, 1));
  std::vector<Sequence> chain_heads(accounts.size());
  std::vector<StreamEvent> events(512);  // One full datagram, in the cache as after its receipt.
  for (std::size_t count = 0; state.KeepRunningBatch(std::ssize(events));) {
    for (StreamEvent& event : events) {
      const auto& [account_index, instrument_index, terms] = orders[count++ % kSampleCount];
      const TradeReport report{
          .quantity = terms.quantity, .price = terms.price, .reserve_price = terms.price};
      event = make_event(EventType::kTradeReport, AccountId{account_index}, report);
      event.sequence = Sequence{count};
      event.previous_sequence = std::exchange(chain_heads[account_index], event.sequence);
    }
    const auto start_time = std::chrono::steady_clock::now();
    for (const StreamEvent& event : events) {
      prefetch_bytes(accounts[to_underlying(event.account_id)].get(), 128);
    }
    for (const StreamEvent& event : events) {
      const bool is_applied = apply_event(accounts[to_underlying(event.account_id)]->ledger, event);
      KESTREL_ASSERT(is_applied, "event {} was not applied", event.sequence);
    }
    state.SetIterationTime((std::chrono::steady_clock::now() - start_time) / 1.0s);
  }
}
BENCHMARK(apply_trade_reports)
    ->ArgName("accounts")
    ->Arg(5'000)
    ->Arg(40'000)
    ->UseManualTime()
    ->Iterations(8 * kSampleCount);

}  // namespace
}  // namespace kestrel::gateway

#include <benchmark/benchmark.h>

#include <deque>
#include <random>
#include <vector>

#include "gateway/account_table.h"
#include "risk/reservation.h"

namespace kestrel::gateway {
namespace {

constexpr Instrument kInstrument{.tick_size = Price{10},
                                 .lower_band = Price{900},
                                 .upper_band = Price{1100},
                                 .highest_upper_band = Price{1100}};

/// Accounts as a gateway stores them, visited in uniformly random order.
struct RandomAccounts {
  explicit RandomAccounts(std::uint32_t account_count) {
    for (std::uint32_t index = 0; index < account_count; ++index) {
      Account& account = storage.emplace_back(AccountId{index}, nullptr, 0);
      account.ledger.balance = kMaxBalance;
      table.insert(account);
    }
    std::mt19937 random{1};
    for (AccountId& account_id : account_ids) {
      account_id = static_cast<AccountId>(random() % account_count);
    }
  }

  Account& find_next_account() { return *table.find_current(account_ids[next_index++]); }

  std::deque<Account> storage;
  AccountTable table;
  std::vector<AccountId> account_ids{UINT16_MAX + 1};
  std::uint16_t next_index = 0;
};

void measure_risk_check(benchmark::State& state) {
  RandomAccounts accounts(state.range());
  OrderTerms terms{Side::kSell, Price{1000}, 10};
  Instrument instrument = kInstrument;
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(terms);
    benchmark::DoNotOptimize(instrument);
    Account& account = accounts.find_next_account();
    const bool is_valid = !check_instrument_rules(terms, instrument) &&
                          !check_account_limits(terms, instrument.id, account.ledger);
    const auto reservation = compute_reservation(terms, instrument.highest_upper_band,
                                                 account.exposure.get_available(account.ledger));
    KESTREL_ASSERT(is_valid && reservation, "an order of account {} was refused", account.id);
    account.exposure.reserve(reservation->amount);
  }
}
BENCHMARK(measure_risk_check)->Arg(1'667)->Arg(5'000)->Arg(40'000);

void measure_trade_report(benchmark::State& state) {
  RandomAccounts accounts(state.range());
  const TradeReport report{.quantity = 10, .price = Price{1000}, .reserve_price = Price{1100}};
  StreamEvent event = make_event(EventType::kTradeReport, kNoAccount, report);
  for ([[maybe_unused]] auto iteration : state) {
    AccountLedger& ledger = accounts.find_next_account().ledger;
    event.sequence = event.sequence + 1;
    event.previous_sequence = ledger.last_sequence;
    const bool is_applied = apply_event(ledger, event);
    KESTREL_ASSERT(is_applied, "event {} was not applied", event.sequence);
  }
}
BENCHMARK(measure_trade_report)->Arg(1'667)->Arg(5'000)->Arg(40'000);

}  // namespace
}  // namespace kestrel::gateway

#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "core/node_id.h"
#include "core/order.h"
#include "simulation/control_checker.h"
#include "simulation/environment.h"
#include "simulation/login_checker.h"
#include "stream/trading_data.h"
#include "wire/admin_messages.h"
#include "wire/execution_policy.h"
#include "wire/ouch_messages.h"
#include "wire/stream_event.h"

namespace kestrel::simulation {

// Amounts are plain integers: the ground truth uses no arithmetic of the production code.

/// An order that an engine has committed and accepted.
struct TrueOrder {
  AccountId account_id{};
  OrderId order_id{};
  ClientOrderId client_order_id{};  // Unique within a run.
  std::uint32_t day_number = 0;
  InstrumentId instrument_id{};
  Side side{};
  std::int64_t price = 0;
  Quantity accepted_quantity = 0;
  Quantity open_quantity = 0;
  Quantity canceled_quantity = 0;
  Quantity chain_executed_quantity = 0;  // Includes the orders that it replaced.
  WallTime entry_time;
  Quantity executed_quantity = 0;
  Quantity broken_quantity = 0;  // A part of `executed_quantity`.
  ExecutionPolicy policy;        // With a market order, `price` is only what it reserves.
  std::int64_t kept_price = 0;   // What it reserves while it awaits an auction; else 0.

  [[nodiscard]] std::int64_t get_reserve_price() const { return std::max(price, kept_price); }
};

/// One side of a match.
struct TrueExecution {
  AccountId account_id{};
  OrderId order_id{};
  MatchNumber match_number{};
  Quantity quantity = 0;
  std::int64_t price = 0;
  bool is_break = false;  // It voids the execution with the same fields.

  auto operator<=>(const TrueExecution&) const = default;
};

/// A break that an engine has applied. It raises the net exposure of the execution's other side.
struct TrueBreak {
  static constexpr Sequence kUnpublished{UINT64_MAX};

  Sequence sequence = kUnpublished;  // Of its event.
  MatchNumber match_number{};
  InstrumentId instrument_id{};
  bool is_buy = false;
  std::int64_t quantity = 0;
  std::int64_t price = 0;
};

[[nodiscard]] inline TrueExecution make_true_break(AccountId account_id,
                                                   const ouch::BrokenTrade& report) {
  return {account_id,
          report.order_id,
          report.match_number,
          report.broken_quantity,
          static_cast<std::int64_t>(report.broken_price),
          /*is_break=*/true};
}

/// An account's state on the stream from `sequence` until its next event.
struct TrueLedger {
  Sequence sequence{};
  std::int64_t balance = 0;
  std::int64_t filled = 0;
  Epoch epoch{};
  bool is_killed = false;
  AccountLimits limits;
  std::set<InstrumentId> restricted_instruments;
  std::int64_t net_filled = 0;  // The buys less the sells in `filled`.
  FirmId firm_id = kDefaultFirm;
  // An event of the reference data that changes one of these counts as the account's.
  bool is_firm_blocked = false;
  EngineMask engines = kAllEngines;
  std::map<InstrumentId, PositionLimit> position_limits;
  std::map<InstrumentId, InstrumentLimits> instrument_limits;

  [[nodiscard]] bool is_net() const { return limits.exposure_mode == ExposureMode::kNet; }
  /// Returns the lower of the account's and the instrument's limits; 0 for none.
  [[nodiscard]] std::int64_t get_max_quantity(InstrumentId instrument_id) const;
  [[nodiscard]] std::int64_t get_max_notional(InstrumentId instrument_id) const;
  [[nodiscard]] std::int64_t get_max_position(InstrumentId instrument_id, bool is_buy) const;
};

struct TrueAccount {
  struct ExposureSample {
    Duration time{};
    std::int64_t exposure = 0;
  };

  /// Returns the open orders plus the day's executions, whether or not the stream has them yet.
  [[nodiscard]] std::int64_t get_exposure() const { return open_value + executed_value; }
  [[nodiscard]] std::int64_t get_net_exposure(bool is_buy) const {
    return is_buy ? open_buy_value + net_executed_value
                  : open_value - open_buy_value - net_executed_value;
  }
  /// Returns what counts against the balance in the current mode.
  [[nodiscard]] std::int64_t get_use() const {
    return get_ledger().is_net() ? std::max(get_net_exposure(true), get_net_exposure(false))
                                 : get_exposure();
  }
  [[nodiscard]] std::int64_t get_available() const { return get_ledger().balance - get_use(); }
  /// Returns what the account counts against its firm's limit.
  [[nodiscard]] std::int64_t get_credit() const {
    return std::max({get_ledger().balance, retained_credit, next_balance.value_or(0)});
  }
  /// Returns one side's open and executed shares of a day, less the other side's executed shares.
  [[nodiscard]] std::int64_t count_position(InstrumentId instrument_id, bool is_buy,
                                            std::uint32_t day_number) const;
  /// Returns by how much the breaks that follow `sequence` on the stream raise the net exposure of
  /// one side. No gateway needs to know them at that sequence.
  [[nodiscard]] std::int64_t sum_later_breaks(Sequence sequence, bool is_buy) const;
  /// As get_use, without the increases of the unpublished breaks.
  [[nodiscard]] std::int64_t get_published_use() const;
  [[nodiscard]] std::int64_t find_lowest_exposure_since(Duration time) const;
  [[nodiscard]] const TrueLedger& get_ledger() const { return ledgers.back(); }
  [[nodiscard]] const TrueLedger& find_ledger_at(Sequence sequence) const;
  /// Returns the newest order with this id.
  [[nodiscard]] const TrueOrder* find_order(OrderId order_id) const;
  [[nodiscard]] const TrueOrder* find_order(OrderId order_id,
                                            const ClientOrderId& client_order_id) const;
  [[nodiscard]] bool has_fence_above(Epoch epoch) const;

  // From the engines' logs.
  std::multimap<OrderId, TrueOrder> orders;  // An id may recur on a later day.
  std::set<TrueExecution> executions;
  std::vector<TrueBreak> breaks;
  std::int64_t open_value = 0;
  std::int64_t executed_value = 0;
  std::int64_t open_buy_value = 0;      // A part of `open_value`.
  std::int64_t net_executed_value = 0;  // The buys less the sells in `executed_value`.
  std::vector<ExposureSample> exposure_samples{ExposureSample{}};
  std::map<EngineId, Epoch> fence_epochs;
  std::map<EngineId, Epoch> void_epochs;  // No epoch through it has an owner at the engine.

  // From the stream.
  std::vector<TrueLedger> ledgers{TrueLedger{}};
  std::map<Epoch, GatewayId> owners;
  std::map<Epoch, EngineMask> granted_engines;  // The engine set at each grant.
  Sequence kill_sequence{};                     // Of the event that last set `is_killed`.
  std::int64_t retained_credit = 0;
  std::optional<std::int64_t> next_balance;
};

/// The state of the exchange according to its committed logs. ModelEngine and StreamModel write
/// it; the checks on what clients see read it.
struct GroundTruth {
  explicit GroundTruth(Environment& run_environment);

  /// P1. Call after each change. The use stays within the balance, or within the retained credit
  /// after a lowering.
  void check_exposure(AccountId account_id);
  /// P1. Call when `order` has raised the exposure, at an engine whose newest control of the
  /// account has `control_sequence`. `surplus` is reserved in addition.
  void check_increase(const TrueOrder& order, std::int64_t surplus, Sequence control_sequence);
  /// P2. Call when an order or a withdrawal that `gateway_id` approved under `epoch` commits.
  void check_single_owner(AccountId account_id, Epoch epoch, GatewayId gateway_id);
  /// P3. `source` has reported these amounts as of `sequence`.
  void check_amounts(const char* source, AccountId account_id, Sequence sequence, Money balance,
                     Money filled);

  [[nodiscard]] Sequence get_last_sequence() const { return base_sequence + events.size(); }
  [[nodiscard]] const StreamEvent* find_event(Sequence sequence) const;

  Environment& environment;
  const Sequence base_sequence;
  std::map<AccountId, TrueAccount> accounts;
  std::vector<Instrument> instruments;
  std::map<InstrumentId, std::int64_t> last_prices;  // At any engine.
  std::map<InstrumentId, InstrumentLimits> instrument_limits;
  std::vector<Firm> firms;
  std::map<Username, Credential> credentials;
  std::map<Username, std::vector<AccountId>> login_accounts;
  MarketPhase market_phase = MarketPhase::kOpen;
  TradingData trading;  // Only to select actions, and to compare with what clients are told.
  std::vector<StreamEvent> events;
  /// Leads `events` while only a replica that cannot journal them has applied the newest ones.
  Sequence committed_sequence{};
  std::uint64_t sequencer_view = 0;       // Of the newest committed entry.
  std::optional<Duration> last_040_time;  // Of the sequencer's newest commit under kRelease040.

  /// By engine: executions that the stream has yet to report, oldest first.
  std::vector<std::deque<TrueExecution>> unreported_executions;
  /// By engine: the newest sequencer command that it has committed. kNoCommandDue until a market
  /// open adds the engine.
  std::vector<Sequence> command_sequences;
  std::map<AuditRowKey, std::string> kill_audit_rows;  // Those that are not released yet.
  static constexpr Sequence kNoCommandDue{UINT64_MAX};
  /// Orders that a client was told are not live. No engine may accept one afterwards.
  std::set<ClientOrderId> closed_orders;
  ControlChecker controls{*this};
  LoginChecker logins{*this};
};

}  // namespace kestrel::simulation

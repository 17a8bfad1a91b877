#pragma once

#include <boost/container/small_vector.hpp>
#include <map>
#include <utility>

#include "checker/account_replay.h"
#include "checker/band_history.h"
#include "checker/check_result.h"
#include "checker/execution_matcher.h"
#include "checker/limit_history.h"
#include "checker/order_table.h"
#include "checker/pipeline.h"
#include "core/decimal.h"
#include "stream/trading_data.h"

namespace kestrel::history {

/// Indexed by EngineId. In a cluster of the usual size, it needs no allocation of its own.
template <typename Value>
using EngineVector = boost::container::small_vector<Value, 8>;

/// What the accounts of one shard share.
struct ShardState {
  std::size_t engine_count = 0;
  bool has_other_clients = false;
  bool is_quiescent = false;
  bool has_new_cancel_on_disconnect = false;  // Some login enabled it after genesis.
  Sequence stream_sequence{};                 // All events through it have been applied.
  Sequence expiry_end_sequence{};   // An order sent before it may have expired with its day.
  std::uint32_t day_number = 0;     // Of the stream's latest market event.
  Sequence halt_cancel_sequence{};  // Of the latest halt that cancels orders.
  Sequence auction_end_sequence{};  // A sell that was sent before it may have ended in an auction.
  Sequence firm_kill_end_sequence{};  // A firm's kill may have canceled an order sent before it.
  bool has_had_call = false;
  /// Of each account that has an engine set: the set of the epochs above each key. It lacks the
  /// sets at the history's start, unless `result.starts_at_genesis`.
  std::map<AccountId, std::map<Epoch, EngineMask>> engine_sets;
  TradingData trading;
  BandHistory bands;
  CommandHistory commands;
  LimitHistory limits;
  std::array<WallTime, 256> last_trade_times{};  // Indexed by EngineId.
  CheckResult result;
  TradeRing trades;
  ExecutionMatcher executions;

  [[nodiscard]] bool has_stream() const { return result.is_stream_checked; }
  [[nodiscard]] bool has_engine_logs() const { return result.are_engine_logs_checked; }
};

/// One account as its clients and the stream show it. All checks read this.
struct alignas(64) AccountState {
  // Every order message and engine record uses these two cache lines.
  ShardState& shard;
  OrderTable orders;
  AccountId id{};
  RequestIndex request_count = 0;
  OrderId highest_accepted_id{};
  OrderId highest_reused_id{};  // Late evidence of an id up to it may be of an earlier day's order.
  RequestIndex mass_cancel_request_index = 0;  // Of the latest one; 0 for none.
  /// A missing execution lowers the gross exposure, but raises one side's net exposure.
  bool has_all_executions = true;
  bool has_range_error = false;
  bool has_had_limits = false;  // Of its own, that LimitCheck checks.
  // An order that awaits an auction can reserve more than a history shows. The account has had:
  bool has_sell_or_market_order = false;
  bool has_auction_only_order = false;
  Epoch spent_epoch{};                   // The highest with a valid order in an engine's log.
  std::vector<Epoch> id_restart_epochs;  // Sorted. Each may reuse the ids of lower epochs.
  Epoch min_series_epoch{};  // The ids may also have restarted at an unknown epoch below it.

  // Reports also use the next two.
  Exposure open_value;      // Of the open orders, at their limit prices.
  Exposure executed_value;  // Received by a client, or traded before the first login.
  Money reserved_volume;    // Of all trade reports, at their reserve prices.
  AccountReplay replay;

  void prefetch_order_members() const { prefetch_lines<2>(this); }
  void prefetch_exposure_members() const { prefetch_lines<2>(&open_value); }

  static constexpr std::uint8_t kUnknownIdSeries = UINT8_MAX;

  /// Returns the number of restarts of the order ids through `epoch`. An id is unique in a series.
  [[nodiscard]] std::uint8_t get_id_series(Epoch epoch) const {
    return static_cast<std::uint8_t>(std::min<std::ptrdiff_t>(
        std::ranges::upper_bound(id_restart_epochs, epoch) - id_restart_epochs.begin(),
        kUnknownIdSeries));
  }

  void add_order_terms(const auto& terms) {
    has_sell_or_market_order |= !is_buy(terms.side) || ouch::is_market_price(terms.price);
    has_auction_only_order |= terms.cross != 'N';
  }
  [[nodiscard]] bool may_have_hidden_reservation(bool may_be_in_call) const {
    return has_sell_or_market_order && (may_be_in_call || has_auction_only_order);
  }

  /// Returns whether `sum` leaves room for another order or trade. The first false result adds a
  /// source error, because the caller then omits that order or trade.
  [[nodiscard]] bool check_sum_range(Money sum) {
    constexpr Money kMaxSum{2 * kMaxBalance.units};
    if (sum > kMaxSum && !std::exchange(has_range_error, true)) [[unlikely]] {
      shard.result.source_errors.push_back(fmt::format(
          "the orders or trades of account {} sum to more than {}", id, format_money(kMaxSum)));
    }
    return sum <= kMaxSum;
  }

  /// Returns what the clients' reports show to have been spent, to compare with a replay's limit.
  [[nodiscard]] Exposure get_exposure() const { return open_value + executed_value; }

  template <typename... Arguments>
  void add_violation(Promise promise, OrderId order_id, fmt::format_string<Arguments...> format,
                     Arguments... arguments) const {
    shard.result.add_violation(promise, id, order_id, format, std::move(arguments)...);
  }

  void skip_check() const { ++shard.result.counts.skipped_check_count; }
};

}  // namespace kestrel::history

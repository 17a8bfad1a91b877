#pragma once

#include <boost/container/options.hpp>
#include <boost/container/vector.hpp>
#include <optional>

#include "gateway/orders/order_tracker.h"
#include "gateway/risk/exposure.h"
#include "gateway/risk/net_exposure.h"
#include "gateway/risk/order_checks.h"
#include "gateway/risk/reservation.h"
#include "gateway/scheduling/rate_limiter.h"
#include "stream/account_ledger.h"
#include "wire/trade_break.h"

namespace kestrel::gateway {

/// One account's balance, exposure and limits. It answers whether a request fits, in request order,
/// and is the only class that reserves or releases an amount. `orders` is always the account's.
class RiskCheck {
 public:
  /// Checks what does not depend on the account's other orders. Returns RejectReason{} instead of
  /// an empty optional, which GCC would pass through the stack.
  [[nodiscard]] RejectReason check_terms(const OrderTerms& terms,
                                         const Instrument& instrument) const {
    if (const auto reason = check_instrument_rules(terms, instrument)) {
      return *reason;
    }
    return check_account_limits(terms, instrument.id, ledger_).value_or(RejectReason{});
  }

  // These two return std::nullopt if the request does not fit now.

  [[nodiscard]] std::optional<Reservation> fit_enter(const OrderTerms& terms,
                                                     const Instrument& instrument,
                                                     const OrderTracker& orders) const {
    const AccountLimits& limits = ledger_.limits;
    if (limits.max_open_orders != 0 && get_order_count_in_order(orders) >= limits.max_open_orders) {
      return std::nullopt;
    }
    return compute_reservation(terms, get_max_sell_price(instrument, terms.quantity, orders),
                               get_available_in_order(is_buy(terms.side), orders));
  }
  /// `order` replaces `old_terms`, whose price is the one that it reserves, and its chain has
  /// `chain_quantity`. What that reserves above `old_limit` counts only if nothing else covers it.
  [[nodiscard]] std::optional<Reservation> fit_replace(const OrderTerms& old_terms, Price old_limit,
                                                       const Order& order, Quantity chain_quantity,
                                                       const Instrument& instrument,
                                                       const OrderTracker& orders,
                                                       bool has_held_requests) const {
    const OrderTerms terms{order.side, order.price, order.open_quantity};
    const Money available = get_available_in_order(is_buy(order.side), orders);
    const Price max_sell_price = get_max_sell_price(instrument, chain_quantity, orders);
    auto reservation = compute_replace_reservation({old_terms.side, old_limit, old_terms.quantity},
                                                   terms, max_sell_price, available);
    if (old_terms.price > old_limit && (!reservation || reservation->is_truncated)) [[unlikely]] {
      reservation = compute_replace_reservation(old_terms, terms, max_sell_price, available);
      if (reservation) {
        reservation->reuses_surplus = true;
      }
    }
    if (reservation && (reservation->is_truncated || has_held_requests) &&
        !order.may_take_liquidity && !is_buy(order.side)) [[unlikely]] {
      // Only an auction needs the surplus, and it would delay the requests of an account at its
      // limit.
      reservation = compute_replace_reservation(old_terms, terms, order.price, available);
      reservation->assumes_no_call = true;
    }
    return reservation;
  }

  /// `required` does not fit now. Returns a reason only if it cannot fit in request order: once
  /// every earlier request has taken effect, and no later one has.
  [[nodiscard]] std::optional<RejectReason> check_shortfall(Usage required, bool is_buy,
                                                            const OrderTracker& orders) const;

  /// P1: the exposure includes an order before any engine can see it. Returns false, and reserves
  /// nothing, if the message rate limit is exceeded.
  [[nodiscard]] bool try_spend(const Reservation& reservation, bool is_buy,
                               MonotonicTime arrival_time) {
    if (!rate_limiter_.try_acquire(ledger_.limits.max_messages_per_second, arrival_time)) {
      return false;
    }
    exposure_.reserve(reservation.amount);
    if (ledger_.is_net()) [[unlikely]] {
      net_exposure_.reserve_amount(is_buy, reservation.amount);
    }
    return true;
  }
  /// `amount` must come from a committed engine response.
  void release_amount(Money amount) { exposure_.release(amount); }
  /// An account that is active in gross mode skips this, so a switch to net mode needs a new epoch.
  void apply_to_sides(const EngineResponse& response);
  /// The account has switched to net mode. Until reset_exposure, its gross exposure stands for each
  /// side's, which is never higher.
  void invalidate_side_counters() { are_side_counters_invalid_ = true; }
  /// If true, a request that does not fit may yet be within the balance.
  [[nodiscard]] bool is_exposure_overstated() const {
    return ledger_.is_net() && are_side_counters_invalid_;
  }
  /// `execution` was broken after its engine's fence reply.
  void apply_break(const TradeBreak& execution) {
    net_exposure_.apply_break(is_buy(execution.side), execution.get_value());
  }

  /// Returns false, and reserves nothing, unless `withdrawal` fits ahead of the held requests.
  [[nodiscard]] bool reserve_withdrawal(const Transfer& withdrawal, const OrderTracker& orders);
  /// Does nothing unless the withdrawal is reserved.
  void release_withdrawal(RequestId request_id);

  /// Counts the exposure anew. Each earlier order is in a fence reply, and each earlier withdrawal
  /// precedes the grant or has failed.
  void reset_exposure();
  void add_fence_reply(const FenceReply& reply) {
    exposure_.add_fence_reply(reply.net_reserved);
    net_exposure_.add_fence_reply(reply);
  }
  void set_ledger(const AccountLedger& ledger) { ledger_ = ledger; }
  /// P3: returns false if `event` does not continue the ledger's chain.
  [[nodiscard]] bool apply_event(const StreamEvent& event) {
    return kestrel::apply_event(ledger_, event);
  }
  /// Follows a takeover or a change of the limits.
  void apply_message_rate(MonotonicTime now) {
    rate_limiter_.change_rate(ledger_.limits.max_messages_per_second, now);
  }

  [[nodiscard]] const AccountLedger& get_ledger() const { return ledger_; }
  /// Returns what counts against the balance for an order of one side, withdrawals included.
  [[nodiscard]] Money get_exposure(bool is_buy) const;
  /// Returns what fits both sides. Includes what reductions have released by overtaking the held
  /// requests.
  [[nodiscard]] Money get_available() const {
    return ledger_.balance - std::max(get_exposure(true), get_exposure(false));
  }
  /// Returns what would be available if no order were open. In net mode, this is a bound.
  [[nodiscard]] Money get_max_withdrawal() const {
    return ledger_.balance - (ledger_.is_net() ? Money{} : ledger_.filled);
  }
  [[nodiscard]] Money get_reserved() const { return exposure_.get_reserved(ledger_); }
  [[nodiscard]] bool has_withdrawals() const { return !withdrawals_.empty(); }
  [[nodiscard]] RateLimiter& get_rate_limiter() { return rate_limiter_; }
  [[nodiscard]] const RateLimiter& get_rate_limiter() const { return rate_limiter_; }

 private:
  [[nodiscard]] Price get_max_sell_price(const Instrument& instrument, Quantity quantity,
                                         const OrderTracker& orders) const {
    const Price price = compute_max_sell_price(instrument, quantity, ledger_.limits);
    const RiskSettings& settings = orders.get_context().reference_data.get_risk_settings();
    if (settings.has_order_rules()) [[unlikely]] {
      const Money limit = settings.get_instrument_limits(instrument.id).max_order_notional;
      return std::min(price,
                      compute_max_sell_price(instrument, quantity, {.max_order_notional = limit}));
    }
    return price;
  }

  // Both leave out what later reductions have released.
  [[nodiscard]] Money get_available_in_order(bool is_buy, const OrderTracker& orders) const {
    if (ledger_.is_net() && !are_side_counters_invalid_) [[unlikely]] {
      return ledger_.balance - get_exposure(is_buy) - orders.get_later_released(is_buy);
    }
    return exposure_.get_available(ledger_) -
           Money{static_cast<std::int64_t>(orders.get_later_released().amount)};
  }
  [[nodiscard]] static std::int64_t get_order_count_in_order(const OrderTracker& orders) {
    return orders.get_order_count() + orders.get_later_released().order_count;
  }

  // An order touches `exposure_` and the first 64 bytes of `ledger_`. See Account for their lines.
  Exposure exposure_;
  AccountLedger ledger_;
  NetExposure net_exposure_;  // Follows the `carried_position` that it reads.
  bool are_side_counters_invalid_ = false;
  RateLimiter rate_limiter_;
  /// Reserved. With 32-bit sizes, the Account fits its AccountMemory.
  boost::container::vector<
      Transfer, void,
      boost::container::vector_options_t<boost::container::stored_size<std::uint32_t>>>
      withdrawals_;
};

}  // namespace kestrel::gateway

#pragma once

#include <optional>
#include <tl/expected.hpp>

#include "gateway/account/reservation.h"
#include "gateway/cancel_router.h"
#include "gateway/gateway_context.h"
#include "stream/reference_data.h"

namespace kestrel::gateway {

/// What a request has to wait for before it can be decided.
enum class HoldReason : std::uint8_t {
  kNone,       // The request was sent, rejected or ignored.
  kLogin,      // The account's grant, fence replies or ledger.
  kKillCheck,  // The sequencer's confirmation that the account is still killed.
  kStreamGap,  // Repair of the trade stream.
  kReleases,   // The answers to the account's earlier requests, which may release enough.
};

/// Decides client requests: validates them, runs the risk checks, reserves, and sends them to an
/// engine. This is the only class that approves an order.
class OrderRouter {
 public:
  OrderRouter(GatewayContext& context, const ReferenceData& reference_data, CancelRouter& cancels);

  // A request that has to wait reserves nothing and gets no answer: call again later.
  HoldReason route_request(Account& account, const ouch::EnterOrder& request,
                           MonotonicTime arrival_time);
  HoldReason route_request(Account& account, const ouch::ReplaceOrder& request,
                           MonotonicTime arrival_time);
  HoldReason route_request(Account& account, const ouch::MassCancel& request,
                           MonotonicTime arrival_time);
  HoldReason route_request(Account& account, const UnsupportedRequest& request,
                           MonotonicTime arrival_time);

  /// Cancels the known orders that a held mass cancel selects, so that they need not wait for it.
  void apply_held_mass_cancel(Account& account, const ouch::MassCancel& request);

  /// Answers with Rejected and uses up the order id, unless `request` is a resend.
  template <typename Request>
  HoldReason reject_request(Account& account, const Request& request, RejectReason reason) {
    if constexpr (requires { request.client_order_id; }) {
      send_reject(account, request.order_id, request.client_order_id, reason);
    } else {
      send_reject(account, request.order_id, ouch::kBlankClientOrderId, reason);
    }
    return HoldReason::kNone;
  }

 private:
  /// Returns std::nullopt if the request is new and the account may spend. Otherwise it returns the
  /// result for route_request.
  std::optional<HoldReason> check_availability(Account& account, const auto& request,
                                               MonotonicTime arrival_time);
  [[nodiscard]] std::optional<RejectReason> check_rules(const Account& account,
                                                        const OrderTerms& terms,
                                                        const Instrument& instrument) const;
  /// For a check that a release could still satisfy.
  HoldReason hold_or_reject(Account& account, const auto& request, RejectReason reason);

  void approve_enter(Account& account, const ouch::EnterOrder& request,
                     const Instrument& instrument, const Reservation& reservation,
                     MonotonicTime arrival_time);
  void approve_replace(Account& account, const ouch::ReplaceOrder& request, const Order& order,
                       const Reservation& reservation);
  void record_approval(Account& account, const Order& order, Money amount);
  void send_reject(Account& account, OrderId order_id, const ClientOrderId& client_order_id,
                   RejectReason reason);

  [[nodiscard]] tl::expected<OrderFilter, RejectReason> resolve_mass_cancel(
      const ouch::MassCancel& request) const;

  GatewayContext& context_;
  const ReferenceData& reference_data_;
  CancelRouter& cancels_;
  Metric& approved_count_;
  Metric& rejected_count_;
  Metric& gap_reject_count_;
};

}  // namespace kestrel::gateway

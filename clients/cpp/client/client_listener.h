#pragma once

#include <cstdint>
#include <string_view>

#include "wire/ouch_messages.h"

namespace kestrel {

enum class ResolvedState : std::uint8_t {
  kOpen,      // In the book.
  kExecuted,  // Closed after at least one execution, which the application has received.
  kNotLive,   // Closed without an execution, or never accepted. It cannot become live later.
  /// It may have executed, or be the open order that the next resolution with its id describes.
  /// Reconcile with the trade export.
  kUnknown,
};

/// The state, at a new session's fence, of an order that was open or of an unanswered request.
struct OrderResolution {
  ouch::EnterOrder order;  // Identifies the order and gives its terms.
  ResolvedState state = ResolvedState::kNotLive;
  Quantity open_quantity = 0;
  Quantity executed_quantity = 0;  // Of the replace chain.
  bool was_unanswered = false;     // The resolution replaces the reply to the request.
};

/// A report that an execution cursor counts.
using ExecutionReport = std::variant<ouch::Executed, ouch::BrokenTrade>;

[[nodiscard]] inline MatchNumber get_match_number(const ExecutionReport& report) {
  return std::visit([](const auto& message) { return message.match_number; }, report);
}

enum class RecoveryOutcome : std::uint8_t {
  kComplete,
  /// Open orders are exact, but missed executions are no longer retained: a closed order is
  /// resolved as kUnknown, or with too low an executed quantity. Reconcile with the trade export.
  kHistoryUnavailable,
  /// Another login has taken the account, so the gateway rejects its orders. Nothing was resolved.
  kNotFenced,
};

enum class ClientStopReason : std::uint8_t {
  kLoggedOut,
  kNotAuthorized,       // A wrong password, a disabled login, or one with too few accounts.
  kSessionEnded,        // Another login has taken the accounts.
  kLoginDisabled,       // An operator has disabled the login during the session.
  kUnsupportedCluster,  // The gateway is older than 0.4.0.
  kAccountChanged,      // A UserRefIdx selects another account than in an earlier session.
};

[[nodiscard]] const char* get_stop_message(ClientStopReason reason);

/// Receives each report exactly once, across resumes and moves. A callback may submit requests and
/// call move_to_gateway or log_out; it must not poll or destroy the session. Its exception leaves
/// the session's call after the remaining callbacks, whose own exceptions are dropped.
class ClientListener {
 public:
  virtual ~ClientListener() = default;

  virtual void on_accepted(const ouch::Accepted& /*report*/) {}
  virtual void on_replaced(const ouch::Replaced& /*report*/) {}
  virtual void on_canceled(const ouch::Canceled& /*report*/) {}
  virtual void on_modified(const ouch::Modified& /*report*/) {}
  /// `is_restated` marks an execution that the previous session missed. Unless it
  /// `is_of_current_day`, its order id is of an earlier trading day. Another client of the account
  /// may have used that id: only an OrderResolution gives an order's outcome.
  virtual void on_executed(const ouch::Executed& /*report*/) {}
  /// Voids an execution, and follows it. The order keeps its open and executed quantities.
  virtual void on_trade_broken(const ouch::BrokenTrade& /*report*/) {}
  /// With order id 0 and kStaleEpoch: another login has taken this account, but not all.
  virtual void on_rejected(const ouch::Rejected& /*report*/) {}
  virtual void on_mass_cancel_received(const ouch::MassCancelResponse& /*report*/) {}
  /// Answers query_balance. The amounts are absent if the gateway does not own the account.
  virtual void on_balance(const ouch::AccountQueryResponse& /*report*/) {}
  virtual void on_system_event(const ouch::SystemEvent& /*report*/) {}
  /// With ClientSessionConfig::reports_trading_status, for each change. Every instrument starts as
  /// kTrading. Of the changes during a disconnection, only the result may arrive.
  virtual void on_trading_status(const ouch::TradingStatus& /*report*/) {}

  /// Called in a new session after the missed executions, in order id order. Also called for a
  /// replace whose original order closed first, to which OUCH gives no reply.
  virtual void on_order_resolved(const OrderResolution& /*resolution*/) {}

  /// The account accepts orders, after a login, resume or move.
  virtual void on_account_ready(std::uint8_t /*account_index*/, RecoveryOutcome /*outcome*/) {}

  /// A connection or an attempt to connect has ended. No account is ready.
  virtual void on_connection_closed(std::size_t /*gateway_index*/, std::string_view /*cause*/) {}

  /// The last callback: the session does not reconnect.
  virtual void on_stopped(ClientStopReason /*reason*/) {}
};

}  // namespace kestrel

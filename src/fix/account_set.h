#pragma once

#include <algorithm>
#include <memory>

#include "fix/account_session.h"

namespace kestrel::fix {

/// The accounts of one FIX connection: those that its login has when the first OUCH session starts.
/// It routes each OUCH report to its account. All accounts share one namespace of ClOrdIDs, and one
/// series of UserRefNums, from which both the adapter and a drop copy derive the OrderID.
class AccountSet final : public ClientListener {
 public:
  enum class State : std::uint8_t {
    kComplete,
    kIncomplete,  // Another login has taken an account. The others can still cancel.
    kInvalid,     // The first session lacks an account. Nothing may be sent.
  };

  struct OwnedRequest : StoredRequest {
    AccountSession* account = nullptr;
  };

  explicit AccountSet(SessionContext& context) : context_{context} {}

  /// The first call creates the accounts, unless the state then is kInvalid. A session that
  /// `is_pursuit` only cancels, and so omits each account that has no grant.
  void on_session_start(bool is_resumed, bool is_pursuit);
  /// Takes each OUCH report, before the client library does.
  void observe_report(Bytes message);
  /// See AccountSession::on_poll.
  void on_poll();
  [[nodiscard]] MonotonicTime get_poll_deadline() const;
  /// Runs one slice of the work on stored orders, which the accounts share.
  void process_slice();
  /// Must precede each commit.
  void save_state();
  /// See OrderTracker::stop_reports.
  void stop_reports();

  [[nodiscard]] State get_state() const { return state_; }
  [[nodiscard]] std::size_t get_size() const { return accounts_.size(); }
  [[nodiscard]] AccountSession& get_first_account() { return *accounts_.front(); }
  /// Returns the account whose id is `text`, or nullptr.
  [[nodiscard]] AccountSession* find_account(const std::string& text);
  /// Returns the first account that is current, or nullptr.
  [[nodiscard]] AccountSession* find_current_account();
  /// Prefers a use that is in scope.
  [[nodiscard]] std::optional<OwnedRequest> find_request(const std::string& client_order_id);
  [[nodiscard]] std::optional<DeferredRequest> pop_deferred_request();
  /// Returns the UserRefNum for the next request of `account`.
  [[nodiscard]] OrderId get_next_order_id(const AccountSession& account) const;
  /// See LoginStore::skip_used_order_ids.
  void skip_used_order_ids();

  // These combine the accounts' OrderTrackers.
  [[nodiscard]] bool is_ready() const { return is_true_for_all(&OrderTracker::is_ready); }
  [[nodiscard]] bool is_current() const { return is_true_for_all(&OrderTracker::is_current); }
  [[nodiscard]] bool has_reconciled() const {
    return is_true_for_all(&OrderTracker::has_reconciled);
  }
  [[nodiscard]] bool has_mass_cancel() const {
    return is_true_for_any(&OrderTracker::has_mass_cancel);
  }
  [[nodiscard]] bool has_cancel_on_disconnect() const {
    return is_true_for_any(&OrderTracker::has_cancel_on_disconnect);
  }
  [[nodiscard]] std::size_t get_event_count() const;
  [[nodiscard]] bool has_pending_work() const;
  [[nodiscard]] bool has_overdue_cancel() const {
    return std::ranges::any_of(accounts_, &AccountSession::has_overdue_cancel);
  }
  /// Returns whether a stored cancel or reduction waits for the recovery of its account.
  [[nodiscard]] bool has_unsent_cancels();

  void on_accepted(const ouch::Accepted& report) override;
  void on_replaced(const ouch::Replaced& report) override;
  void on_canceled(const ouch::Canceled& report) override;
  void on_modified(const ouch::Modified& report) override;
  void on_rejected(const ouch::Rejected& report) override;
  void on_mass_cancel_received(const ouch::MassCancelResponse& report) override;
  void on_executed(const ouch::Executed& report) override;
  void on_trade_broken(const ouch::BrokenTrade& report) override;
  void on_system_event(const ouch::SystemEvent& report) override;
  void on_trading_status(const ouch::TradingStatus& report) override;
  void on_account_ready(std::uint8_t account_index, RecoveryOutcome outcome) override;
  void on_connection_closed(std::size_t gateway_index, std::string_view cause) override;

 private:
  using Accounts = std::vector<std::unique_ptr<AccountSession>>;

  void create_accounts(bool is_pursuit);
  /// Returns nullptr if the set lacks that UserRefIdx.
  [[nodiscard]] AccountSession* find_by_index(std::size_t account_index) const {
    return account_index < accounts_by_index_.size() ? accounts_by_index_[account_index] : nullptr;
  }
  /// Returns none if the state is kInvalid.
  [[nodiscard]] std::span<const Accounts::value_type> get_valid_accounts() const {
    return std::span{accounts_}.first(state_ == State::kInvalid ? 0 : accounts_.size());
  }
  template <auto kMethod>
  void call_tracker(std::uint8_t account_index, const auto&... arguments);

  [[nodiscard]] bool is_true_for_all(bool (OrderTracker::*predicate)() const) const {
    return std::ranges::all_of(
        accounts_, [&](const auto& account) { return (account->get_tracker().*predicate)(); });
  }
  [[nodiscard]] bool is_true_for_any(bool (OrderTracker::*predicate)() const) const {
    return std::ranges::any_of(
        accounts_, [&](const auto& account) { return (account->get_tracker().*predicate)(); });
  }

  SessionContext& context_;
  Accounts accounts_;
  std::vector<AccountSession*> accounts_by_index_;  // By UserRefIdx.
  std::map<std::string, AccountSession*> accounts_by_id_;
  AccountSession* unqualified_account_ = nullptr;  // See AccountScope.
  OrderId min_order_id_{1};  // Also covers the accounts that have been unbound.
  State state_ = State::kComplete;
};

}  // namespace kestrel::fix

#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <optional>
#include <set>
#include <utility>

#include "gateway/account/account_table.h"
#include "gateway/login/log_clock_bound.h"
#include "stream/client/stream_subscriber.h"
#include "wire/sequencer_messages.h"

namespace kestrel::gateway {

/// Acquires and releases accounts (P2).
///
/// A takeover is a grant from the sequencer, then a fence at every engine and, meanwhile, a ledger
/// load through the grant. See journal/takeover-and-fencing.md.
class Ownership {
 public:
  Ownership(const NodeContext& node, const AccountContext& context, AccountTable& accounts,
            ChannelClient& sequencer, StreamSubscriber& stream);

  /// Starts a takeover. Of two logins, the one that arrived later gets the account: this gateway
  /// orders its own, and the sequencer those of different gateways. The other's account has moved.
  Account& acquire_account(AccountId account_id, ClientAddress client, bool cancel_on_disconnect,
                           const LoginTerms& terms);
  /// Returns an account that has moved without ever having been current.
  Account& add_moved_account(AccountId account_id, ClientAddress client);
  /// Destroys `account`.
  void release_account(Account& account);

  /// The one recovery path: discards the ledger and exposure, and repeats the takeover on condition
  /// that the epoch is still this gateway's. The session and its reports continue.
  void reacquire_account(Account& account);

  void on_acquire_reply(const AcquireReply& reply, std::optional<Epoch> prior_epoch = std::nullopt);
  void on_ledger_loaded(Account& account, const AccountLedger& ledger);
  /// Handles a kEpochGranted or kAccountKilled event.
  void on_epoch_event(Account& account, const StreamEvent& event);
  void on_sequencer_reset();
  void sample_sequencer_clock() {
    sequencer_clock_.add_reading(sequencer_.get_log_time(), context_.now.monotonic);
  }

  /// Schedules the next question to the sequencer whether a killed account has been reinstated.
  void schedule_kill_probe(const Account& account, bool has_waiting_requests);

  /// Returns whether `epoch` lies between the first grant of the current `account` and its newest
  /// grant or kill.
  [[nodiscard]] bool is_session_epoch(const Account& account, Epoch epoch) const;

  /// The client of `account`, which is not active, has disconnected or logged out.
  void on_client_detached(Account& account);
  /// Returns whether such a client's reductions would be lost if a login took `account_id` now.
  [[nodiscard]] bool has_detached_reductions(AccountId account_id) const;

  /// Cancels every order, for cancel on disconnect. If the account has moved, the cancel waits for
  /// `login_timeout`, so that it takes effect only at engines that the new owner failed to fence.
  void cancel_all_orders(Account& account);

  void run_timers();
  [[nodiscard]] bool has_timers() const {
    return !kill_probes_.empty() || !delayed_cancels_.empty();
  }

 private:
  /// The state of a current account's acquire requests.
  struct Claim {
    LoginTerms terms;
    Epoch expected_epoch{};     // Condition of the next: the epoch, or the kill that followed it.
    Epoch first_epoch{};        // 0 until the first grant.
    std::uint64_t tag = 0;      // Of the request in flight; 0 for none.
    Sequence login_sequence{};  // The stream was applied through it at `login_time`.
    MonotonicTime login_time;   // No request of the session arrived earlier.
    MonotonicTime send_time;
    MonotonicTime probe_time = MonotonicTime::max();  // Identifies its entry in `kill_probes_`.
    bool is_sessionless = false;
    bool cancel_on_disconnect = false;
    bool has_disconnected = false;  // Before the first grant.
    bool was_detached = false;      // See on_client_detached.
    bool is_loading_killed_ledger = false;
    MonotonicTime killed_load_time;  // When the newest such load started.
  };

  struct DelayedCancel {
    MonotonicTime send_time;
    AccountId account_id{};
    Epoch epoch{};
  };

  /// Returns whether the login of `owner`, a current account, supersedes one with `terms`.
  [[nodiscard]] bool is_superseded(const LoginTerms& terms, const Account& owner) const;
  /// Returns the claim's next request, which the caller must send.
  [[nodiscard]] AcquireRequest start_request(AccountId account_id);
  void send_login_request(AccountId account_id, const LoginTerms& terms);
  void send_acquire_request(AccountId account_id);
  void check_overtaken_login(Account& account, const Claim& claim, const AcquireReply& grant) const;
  void on_grant(Account& account, Claim& claim, const AcquireReply& grant);
  void on_login_refused(Account& account, LoginTerms& terms);
  void on_account_lost(Account& account, bool may_be_withdrawal);
  [[nodiscard]] bool may_have_missed_withdrawal(const Account& account) const;
  void on_kill_confirmed(Account& account, Claim& claim, Epoch epoch);
  void send_delayed_cancel(const DelayedCancel& cancel);
  void deactivate_account(Account& account, AccountState state);

  const NodeId node_id_;
  const AccountContext& context_;
  AccountTable& accounts_;
  ChannelClient& sequencer_;
  StreamSubscriber& stream_;
  LogClockBound sequencer_clock_;
  std::uint64_t acquire_count_ = 0;
  std::optional<MonotonicTime> channel_reset_time_;  // The sequencer channel's newest.
  boost::unordered_flat_map<AccountId, Claim> claims_;
  std::set<std::pair<MonotonicTime, AccountId>> kill_probes_;
  std::deque<DelayedCancel> delayed_cancels_;  // Ordered by `send_time`.
  Metric& reacquire_count_;
  Metric& move_count_;
  Metric& kill_count_;
};

}  // namespace kestrel::gateway

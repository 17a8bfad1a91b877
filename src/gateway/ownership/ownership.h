#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "gateway/account/account_table.h"
#include "gateway/account_port.h"
#include "stream/client/stream_subscriber.h"
#include "wire/login_messages.h"

namespace kestrel::gateway {

/// Acquires and releases accounts (P2).
///
/// A takeover is a grant from the sequencer, then a fence at each engine of the account's set and,
/// meanwhile, a ledger load through the grant. See journal/takeover-and-fencing.md.
class Ownership {
 public:
  Ownership(const NodeContext& node, const AccountContext& context, AccountTable& accounts,
            ChannelClient& sequencer, StreamSubscriber& stream);

  /// Starts the takeover of a login. Only the sequencer orders logins, so the account becomes
  /// current at its grant, and any earlier session here continues until then. See
  /// journal/gateway-logins.md.
  Account& request_account(AccountId account_id, Client& client, std::uint8_t account_index,
                           bool cancel_on_disconnect, const LoginTerms& terms);
  /// Starts a takeover for a withdrawal, on condition of `expected_epoch`. No account with this id
  /// may be current.
  Account& acquire_sessionless_account(AccountId account_id, Epoch expected_epoch);
  /// Returns an account that has moved without ever having been current.
  Account& add_moved_account(AccountId account_id, ClientAddress client);
  /// Destroys `account`.
  void release_account(Account& account);

  /// The one recovery path: discards the ledger and exposure, and repeats the takeover on condition
  /// that the epoch is still this gateway's. The session and its reports continue.
  void reacquire_account(Account& account);

  void on_login_reply(const ConditionalLoginReply& reply, const GrantScope& scope);
  void on_acquire_reply(const AcquireReply& reply, const GrantScope& scope);
  void on_ledger_loaded(Account& account, const AccountLedger& ledger);
  /// Handles a kEpochGranted or kAccountKilled event.
  void on_epoch_event(Account& account, const StreamEvent& event);
  void on_sequencer_reset();

  /// Schedules the next question to the sequencer whether a killed account has been reinstated.
  void schedule_kill_probe(const Account& account, bool has_waiting_requests);

  /// See AccountPort.
  [[nodiscard]] bool has_other_owner(AccountId account_id, Epoch epoch) const;

  /// The client of `account`, which is not active, has disconnected or logged out.
  void on_client_detached(Account& account);
  /// Returns whether such a client's reductions would be lost if a login took `account_id` now.
  [[nodiscard]] bool has_detached_reductions(AccountId account_id) const;
  /// Counts the accounts that await their grant or their fences. An engine that is down does not
  /// raise the result.
  [[nodiscard]] std::size_t count_acquiring_accounts() const;

  /// Cancels every order, for cancel on disconnect. If the account has moved, the cancel waits for
  /// `login_timeout`, so that it takes effect only at engines that the new owner failed to fence.
  void cancel_all_orders(Account& account);

  void run_timers();
  [[nodiscard]] bool has_timers() const {
    return !kill_probes_.empty() || !delayed_cancels_.empty();
  }

 private:
  /// The state of the requests for an account that has not moved.
  struct Claim {
    Epoch expected_epoch{};  // Condition of the next: the epoch, or the kill that followed it.
    Epoch first_epoch{};     // 0 until the first grant.
    LoginOrdinal ordinal{};  // Of its session's login.
    std::uint64_t tag = 0;   // Of the request in flight; 0 for none.
    MonotonicTime start_time;
    MonotonicTime send_time;
    MonotonicTime probe_time = MonotonicTime::max();  // Identifies its entry in `kill_probes_`.
    bool cancel_on_disconnect = false;
    bool has_disconnected = false;  // Before the first grant.
    bool was_detached = false;      // See on_client_detached.
    bool is_repeated = false;       // The request in flight; see on_sequencer_reset.
    bool is_loading_killed_ledger = false;
    MonotonicTime killed_load_time;  // When the newest such load started.
  };

  /// An account whose login the sequencer has yet to decide.
  struct Candidate {
    Account& account;
    Client& client;
    ConditionalLoginRequest request;
    MonotonicTime input_time;  // See InputPosition.
    Claim claim;
  };
  using Candidates = std::multimap<AccountId, Candidate>;

  struct DelayedCancel {
    MonotonicTime send_time;
    AccountId account_id{};
    Epoch epoch{};
    EngineSet engines;
  };

  /// Returns the end if no candidate of `account_id` satisfies `predicate`.
  Candidates::iterator find_candidate(AccountId account_id, const auto& predicate);
  Candidates::iterator find_candidate(const Account& account);
  /// `account` has not moved.
  [[nodiscard]] Claim& get_claim(const Account& account);
  /// Returns the tag of the claim's next request, which the caller must send.
  [[nodiscard]] std::uint64_t start_request(Claim& claim);
  /// Sends the first request of each candidate of `account_id` whose turn has come.
  void send_due_login_requests(AccountId account_id);
  void send_login_request(Candidate& candidate);
  /// Returns whether the request has been repeated.
  bool resolve_conflict(Candidate& candidate, LoginOrdinal conflict_ordinal);
  void send_acquire_request(const Account& account);
  void apply_reply(Account& account, Claim& claim, const AcquireReply& reply,
                   const GrantScope& scope);
  void on_grant(Account& account, Claim& claim, const AcquireReply& grant, const GrantScope& scope);
  void on_account_lost(Account& account, bool may_be_withdrawal);
  [[nodiscard]] bool may_have_missed_withdrawal(const Account& account) const;
  void on_kill_confirmed(Account& account, Claim& claim, Epoch epoch, const GrantScope& scope);
  void send_delayed_cancel(const DelayedCancel& cancel);
  void deactivate_account(Account& account, AccountState state);

  const NodeId node_id_;
  const AccountContext& context_;
  AccountTable& accounts_;
  ChannelClient& sequencer_;
  StreamSubscriber& stream_;
  std::uint64_t acquire_count_ = 0;
  std::optional<MonotonicTime> channel_reset_time_;     // The sequencer channel's newest.
  boost::unordered_flat_map<AccountId, Claim> claims_;  // Of the current accounts.
  Candidates candidates_;  // Those of one account are in the order of their admission.
  std::set<std::pair<MonotonicTime, AccountId>> kill_probes_;
  std::deque<DelayedCancel> delayed_cancels_;  // Ordered by `send_time`.
  Metric& reacquire_count_;
  Metric& conflict_count_;
  Metric& move_count_;
  Metric& kill_count_;
};

}  // namespace kestrel::gateway

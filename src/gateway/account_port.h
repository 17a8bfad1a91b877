#pragma once

#include <bitset>
#include <optional>

#include "core/reference_data.h"
#include "gateway/client_messages.h"
#include "wire/numbered_login.h"
#include "wire/order_label.h"
#include "wire/ouch_messages.h"

namespace kestrel::gateway {

/// Sessions use a reference to it only as a handle.
class Account;

/// Indexed by UserRefIdx.
using AccountIndexSet = std::bitset<kMaxAccountsPerLogin>;

/// A lower bound of the arrival of a connection's unread input: at `time` the connection had none,
/// or did not exist, and the gateway had applied the stream through `sequence`.
struct InputPosition {
  Sequence sequence{};
  MonotonicTime time;
};

/// What the sequencer needs to decide whether a login takes an account.
struct LoginTerms {
  InputPosition input_position;
  Epoch expected_epoch{};          // If set, the account must have had no later owner.
  std::uint64_t client_token = 0;  // 0 for none. See ClientTokens.
  soup::NumberedLogin numbering;   // Its run is 0 for a plain login.
};

/// How a login continues if another one has had the account since its input position.
enum class ConflictAction : std::uint8_t {
  kTakeAccount,      // The client is still waiting for Login Accepted.
  kAwaitDisconnect,  // It has closed the connection, whose unread input may have a cancel.
  kApplyReductions,  // It has left, so the account is taken only for its reductions.
  kYieldAccount,
};

/// A session, as the rest of the gateway sees it.
class Client : public ReportSink {
 public:
  /// Queues `answer`. It never calls back into an account.
  virtual void on_query_answer(ouch::AccountQueryResponse answer) = 0;
  /// Returns whether the client has read enough for the next page of a replay. If not,
  /// AccountPort::continue_replay follows once it has.
  virtual bool request_output_capacity(std::uint8_t account_index) = 0;

  /// Until Login Accepted, the session must refuse the account's further orders.
  [[nodiscard]] virtual ConflictAction on_login_conflict(std::uint8_t account_index) = 0;
  /// Follows each open_account once. Without a `grant`, the account has moved.
  virtual void on_login_decided(const std::optional<soup::Grant>& grant) = 0;
};

/// The rest of the gateway, as a session sees it. Calls take effect in order.
class AccountPort {
 public:
  virtual ~AccountPort() = default;

  /// Requests the account from the sequencer. Its owner keeps it until the grant. The result is
  /// valid until close_account.
  virtual Account& open_account(AccountId account_id, Client& client, std::uint8_t account_index,
                                bool cancel_on_disconnect, const LoginTerms& terms) = 0;
  /// Returns an account that keeps its owner, and so counts as moved.
  virtual Account& open_moved_account(AccountId account_id, ClientAddress client) = 0;
  /// Returns whether a session here holds or is acquiring the account, and has not had `epoch`.
  [[nodiscard]] virtual bool has_other_owner(AccountId account_id, Epoch epoch) const = 0;
  virtual void close_account(Account& account) = 0;

  virtual void submit_request(Account& account, const ClientRequest& request) = 0;
  /// Returns the highest id that a submitted request has tried to use since the previous call.
  [[nodiscard]] virtual OrderId take_max_received_id(Account& account) = 0;
  /// Precedes the request that it names.
  virtual void submit_label(const Account& account, const OrderLabel& label) = 0;
  /// Makes every id through `order_id` a resend for the rest of the day.
  virtual void mark_order_id_used(Account& account, OrderId order_id) = 0;
  virtual void submit_query(Account& account, Client& client, const ouch::AccountQuery& query) = 0;
  /// Finds the order ids that the day has used. Unless the session `has_restated_query`, also
  /// restates the day's executions that precede it.
  virtual void replay_day(Account& account, Client& client, bool has_restated_query) = 0;
  virtual void continue_replay(Account& account) = 0;

  [[nodiscard]] virtual bool has_stream_gap() const = 0;
  [[nodiscard]] virtual bool is_active(const Account& account) const = 0;
  [[nodiscard]] virtual bool has_unanswered_requests(const Account& account) = 0;
  [[nodiscard]] virtual bool has_previous_day_orders(const Account& account) const = 0;
  /// Returns whether the only engine that could have `request` has confirmed that it does not.
  [[nodiscard]] virtual bool is_new_request(const Account& account,
                                            const ClientRequest& request) const = 0;
  /// Returns whether a session has to wait for answers before more of its input is read.
  [[nodiscard]] virtual bool is_window_exceeded(const PendingCounts& counts) const = 0;

  /// Rejects the Enters and Replaces that have not been sent to an engine. Reductions still apply.
  virtual void reject_held_requests(Account& account) = 0;
  /// See Ownership.
  virtual void on_client_detached(Account& account) = 0;
  [[nodiscard]] virtual bool has_detached_reductions(AccountId account_id) const = 0;
  [[nodiscard]] virtual std::size_t count_acquiring_accounts() const = 0;
  /// Cancels every order, for cancel on disconnect.
  virtual void cancel_all_orders(Account& account) = 0;
};

}  // namespace kestrel::gateway

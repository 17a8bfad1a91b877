#pragma once

#include <optional>
#include <set>
#include <span>
#include <vector>

#include "fix/database.h"
#include "fix/order.h"
#include "fix/request_parser.h"
#include "wire/ouch_messages.h"

namespace kestrel::fix {

/// A series of UserRefNums restarts only below this one.
inline constexpr OrderId kMaxRestartedOrderId{1U << 30};

/// The latest use of a ClOrdID, on this trading day or the login's previous one.
struct StoredRequest {
  std::optional<Order> order;  // Absent for a mass cancel, and for a refusal without an order.
  std::optional<OrderRejection> rejection;  // Of a NewOrderSingle that the adapter refused.
  /// FIX requires a ClOrdID to be unique within a trading day, and while its order is open.
  bool is_in_scope = false;
};

/// What a gateway's answer says about the current trading day, besides its number.
struct DayOrigin {
  int generation = kUnknownGeneration;
  bool has_new_cursor_generation = false;     // Compared with the stored cursor.
  bool was_start_observed = false;            // So that `start_time` is close to the day's start.
  int start_generation = kUnknownGeneration;  // In which the day started.
  WallTime start_time;                        // No earlier than the day's start.
};

/// A restore can lower the number, so it identifies a day only within a generation.
struct TradingDay {
  std::uint32_t number = 0;  // 0 for no day.
  int generation = kUnknownGeneration;

  bool operator==(const TradingDay&) const = default;
};

/// The client sent its messages from `first_number` on when `day` was open or next to open.
struct DayConfirmation {
  TradingDay day;
  int first_number = 0;

  bool operator==(const DayConfirmation&) const = default;
};

/// The most by which a client's SendingTimes have been ahead of the adapter's clock, on the login's
/// day `day_index` and on its previous one. A delay only lowers them.
struct ClientClockOffsets {
  static constexpr std::int64_t kUnknown = INT32_MIN;

  std::int64_t day_index = 0;
  std::int64_t day_milliseconds = kUnknown;
  std::int64_t previous_day_milliseconds = kUnknown;
  WallTime first_sending_time;  // Of the first Logon whose session had the day `day_index`.

  bool operator==(const ClientClockOffsets&) const = default;
};

/// A request that a connection leaves to the login's next one.
struct DeferredRequest {
  Message fields;
  WallTime arrival_time;
};

/// Selects one account's rows among those of a login.
struct AccountScope {
  /// The rows' `username` is then "USERNAME ID". It is absent for the first account that the login
  /// has traded, which keeps the rows of earlier database versions.
  std::optional<AccountId> qualifier;
  bool has_other_accounts = false;
};

/// What a login has stored, including the rows of accounts that have been unbound.
struct StoredLogin {
  AccountId unqualified_account_id = kNoAccount;
  std::set<AccountId> qualifiers;
  OrderId next_order_id{1};  // Above every account's, except in a series that is due to restart.

  [[nodiscard]] static StoredLogin load_rows(Database& database, const std::string& username);
  /// `account_ids` are the login's current ones, by UserRefIdx.
  [[nodiscard]] AccountScope select_scope(std::span<const AccountId> account_ids,
                                          std::size_t index) const;
};

/// Makes `order_id` the lowest StoredLogin::next_order_id of any login.
void set_min_order_id(Database& database, OrderId order_id);

/// Returns the qualifiers of the login's stores that have a request with `client_order_id`.
[[nodiscard]] std::vector<AccountId> find_request_qualifiers(Database& database,
                                                             const std::string& username,
                                                             const std::string& client_order_id);

/// One login's rows for one account. Constructing it writes nothing; only one instance for them may
/// write. Every method does a bounded amount of work.
class LoginStore {
 public:
  LoginStore(Database& database, std::string username, WallTime now, AccountScope scope = {});

  void push_deferred_request(const DeferredRequest& request);
  [[nodiscard]] bool has_deferred_request();
  /// Removes and returns the oldest one.
  [[nodiscard]] std::optional<DeferredRequest> pop_deferred_request();

  /// A queue of the applied mass cancels whose reports wait for a check of their Symbol.
  void push_unanswered_mass_cancel(const MassCancel& mass_cancel);
  [[nodiscard]] std::optional<MassCancel> find_unanswered_mass_cancel();
  void pop_unanswered_mass_cancel();
  /// Reads only the open orders with a key above `key`.
  [[nodiscard]] bool has_open_order(const std::string& symbol, std::uint64_t key);

  /// An engine has confirmed the pending request of an order whose row does not show that yet.
  void save_confirmed_cancel(std::uint64_t order_key);
  [[nodiscard]] bool has_confirmed_cancel(std::uint64_t order_key);
  void delete_confirmed_cancels();

  [[nodiscard]] std::optional<StoredRequest> find_request(const std::string& client_order_id);
  [[nodiscard]] std::optional<Order> find_order(std::uint64_t key);
  /// Finds the open order whose current or pending terms have `order_id`. Closed orders are
  /// excluded, because another trading day may reuse their UserRefNums.
  [[nodiscard]] std::optional<Order> find_open_order(OrderId order_id);
  /// Returns the first `max_count` open orders with a key above `key`.
  [[nodiscard]] std::vector<Order> load_open_orders(std::uint64_t key, std::size_t max_count);

  /// Returns whether an open order has a pending cancel or reduction.
  [[nodiscard]] bool has_pending_cancels();
  /// Returns the open orders with a pending OrderCancelRequest or reduction.
  [[nodiscard]] std::vector<Order> load_amended_orders();

  /// Returns whether the last gateway session that reconciled the orders had cancel on disconnect.
  [[nodiscard]] bool has_cancel_on_disconnect() const { return state_.has_cancel_on_disconnect; }
  void set_cancel_on_disconnect(bool is_enabled) { state_.has_cancel_on_disconnect = is_enabled; }

  /// A symbol is suspended while its last SecurityStatus to this login is other than trading.
  void set_symbol_suspended(const std::string& symbol, bool is_suspended);
  [[nodiscard]] std::vector<std::string> list_suspended_symbols();

  /// Returns a new order of this adapter, which is not yet saved.
  [[nodiscard]] Order create_order(const ouch::EnterOrder& entry, OrderTerms terms);
  void save_order(const Order& order);
  void save_request(const std::string& client_order_id, std::uint64_t order_key);
  /// Records the order of an execution, which a break names only by its ExecID.
  void save_execution(const std::string& execution_id, std::uint64_t order_key);
  /// Finds those of this trading day and the login's previous one.
  [[nodiscard]] std::optional<Order> find_executed_order(const std::string& execution_id);
  /// rebuild_state has reported the trade or break, which a gateway will restate.
  void mark_execution_rebuilt(const std::string& execution_id, std::uint64_t order_key) {
    save_execution(kRebuiltPrefix + execution_id, order_key);
  }
  [[nodiscard]] bool is_execution_rebuilt(const std::string& execution_id) {
    return find_executed_order(kRebuiltPrefix + execution_id).has_value();
  }
  /// Records a NewOrderSingle that the adapter has refused. One that `is_of_earlier_day` uses
  /// no ClOrdID of today.
  void save_rejection(const std::string& client_order_id, const OrderRejection& rejection,
                      bool is_of_earlier_day);

  /// Takes the exchange's day number, and the account's next UserRefNum at a fence if there is one.
  void set_trading_day(std::uint32_t trading_day, std::optional<OrderId> next_order_id,
                       const DayOrigin& origin = {});
  void set_account_id(AccountId account_id) { state_.account_id = account_id; }
  [[nodiscard]] bool has_account_id() const { return state_.account_id != kNoAccount; }
  /// Records that `order` has been live on the current day, or on the one that has just started.
  void assign_current_day(Order& order);
  /// An engine has accepted `order_id`, as an order or a replace.
  void record_accepted_order_id(OrderId order_id);
  [[nodiscard]] std::uint32_t get_trading_day() const { return state_.trading_day; }
  [[nodiscard]] int get_generation() const { return state_.generation; }
  /// After this, the trading day is unknown until set_trading_day.
  void on_start_of_day() { is_day_known_ = false; }
  /// Counts, from 1, the trading days that this login has seen.
  [[nodiscard]] std::int64_t get_day_index() const { return state_.day_index; }
  /// Returns the earliest time at which the current day is known to have started, or WallTime{}.
  [[nodiscard]] WallTime get_day_start_time() const { return state_.day_start_time; }

  /// Takes the account's next id according to the engines. If it is above the stored one, they have
  /// orders that are not stored: the file was lost or is old, or the login was used through OUCH.
  void skip_used_order_ids(OrderId next_order_id);
  void record_unknown_order() { state_.unknown_order_day_index = state_.day_index; }
  /// Stays true until the next trading day.
  [[nodiscard]] bool has_unknown_orders() const {
    return state_.unknown_order_day_index == state_.day_index;
  }
  [[nodiscard]] OrderId get_next_order_id() const { return state_.next_order_id; }
  /// `order_id` is at least get_next_order_id.
  void use_order_id(OrderId order_id);
  /// Returns a value for ExecID or OrderID that no login has had before.
  [[nodiscard]] std::string allocate_identifier();

  [[nodiscard]] const std::string& get_username() const { return username_; }
  [[nodiscard]] const AccountScope& get_scope() const { return scope_; }
  // save_state stores changes to the following.
  [[nodiscard]] DayConfirmation& get_day_confirmation() { return state_.day_confirmation; }
  [[nodiscard]] ClientClockOffsets& get_client_clock_offsets() { return state_.clock_offsets; }
  /// The last end marker's ExpiryChecksum, plus the term of each order that has expired since.
  [[nodiscard]] std::uint32_t& get_expiry_checksum() { return state_.expiry_checksum; }
  /// Of the login's newest gateway session, whether or not its recovery has ended.
  [[nodiscard]] Epoch& get_granted_epoch() { return state_.granted_epoch; }
  /// No other client can have used the UserRefNum of a stored order through this epoch.
  [[nodiscard]] Epoch& get_exclusive_epoch() { return state_.exclusive_epoch; }
  [[nodiscard]] auto& get_execution_cursor() { return state_.execution_cursor; }
  [[nodiscard]] MassCancel& get_mass_cancel() { return state_.mass_cancel; }
  /// The filters of the mass cancels since the orders were last current, for orders yet to import.
  [[nodiscard]] std::vector<Message>& get_import_filters() { return state_.import_filters; }

  /// Deletes some of the orders and requests from before the previous trading day.
  void delete_expired_rows();
  [[nodiscard]] bool may_have_expired_rows() const { return may_have_expired_rows_; }

  /// Writes the login's own row, if it has changed. Must precede every commit.
  void save_state();

 private:
  static constexpr const char* kRebuiltPrefix = "rebuilt:";

  struct State {
    std::optional<ouch::ExecutionCursor> execution_cursor;  // Of the executions reported.
    OrderId next_order_id{1};
    std::uint64_t last_serial_number = 0;
    std::uint32_t trading_day = 1;  // 0 for a login from database version 1.
    std::int64_t day_index = 1;
    WallTime day_start_time;
    std::int64_t unknown_order_day_index = 0;
    MassCancel mass_cancel;  // Its report is empty unless one is in progress.
    int generation = kUnknownGeneration;
    OrderId first_order_id_of_day{1};  // The adapter has used no lower one today.
    std::string last_sending_time;  // Of the last message in database version 1, as FIX formats it.
    Epoch exclusive_epoch{};
    OrderId last_accepted_order_id{};  // A higher one may be in flight at a start of day.
    AccountId account_id = kNoAccount;
    DayConfirmation day_confirmation;
    bool has_cancel_on_disconnect = false;
    Epoch granted_epoch{};
    std::vector<Message> import_filters;
    ClientClockOffsets clock_offsets;
    std::uint32_t expiry_checksum = 0;

    bool operator==(const State&) const = default;
  };

  [[nodiscard]] bool is_new_day(std::uint32_t trading_day, std::optional<OrderId> next_order_id,
                                const DayOrigin& origin) const;
  [[nodiscard]] std::optional<StoredRequest> query_request(const std::string& client_order_id);
  void push_message(int queue, const Message& fields, const auto& time);
  std::vector<Order> query_orders(const char* sql, const auto&... parameters);

  Database& database_;
  std::string username_;
  AccountScope scope_;
  std::string row_name_;  // The rows' `username`.
  State state_;
  State saved_state_;
  bool is_day_known_ = true;
  bool may_have_expired_rows_ = true;
  bool may_have_unanswered_mass_cancels_ = true;
};

}  // namespace kestrel::fix

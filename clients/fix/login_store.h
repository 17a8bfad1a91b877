#pragma once

#include <optional>
#include <vector>

#include "fix/database.h"
#include "fix/engine/session_engine.h"
#include "fix/order.h"
#include "wire/ouch_messages.h"

namespace kestrel::fix {

/// The latest use of a ClOrdID, on this trading day or the login's previous one.
struct StoredRequest {
  std::optional<Order> order;  // Absent for a mass cancel.
  /// FIX requires a ClOrdID to be unique within a trading day, and while its order is open.
  bool is_in_scope = false;
};

/// One login's rows. Constructing it writes nothing; only one instance for a login may write. Every
/// method does a bounded amount of work.
class LoginStore final : public SessionStore {
 public:
  /// `now` refers to the caller's current time.
  LoginStore(Database& database, std::string username, const WallTime& now);

  SequenceNumbers& get_sequence_numbers() override { return state_.sequence_numbers; }
  void save_message(int sequence_number, const std::string& text) override;
  std::vector<std::string> load_messages(int first_number, int last_number) override;
  void reset_session() override;

  [[nodiscard]] std::optional<StoredRequest> find_request(const std::string& client_order_id);
  /// Finds the open order whose current or pending terms have `order_id`. Closed orders are
  /// excluded, because another trading day may reuse their UserRefNums.
  [[nodiscard]] std::optional<Order> find_open_order(OrderId order_id);
  /// Returns the first `max_count` open orders with a key above `key`.
  [[nodiscard]] std::vector<Order> load_open_orders(std::uint64_t key, std::size_t max_count);

  /// Returns a new order, which is not yet saved.
  [[nodiscard]] Order create_order(const ouch::EnterOrder& entry, OrderTerms terms);
  void save_order(const Order& order);
  void save_request(const std::string& client_order_id, std::uint64_t order_key);

  /// Takes the exchange's day number and the account's next UserRefNum according to the engines.
  void set_trading_day(std::uint32_t trading_day, OrderId next_order_id);
  /// After this, the trading day is unknown until set_trading_day.
  void on_start_of_day() { is_day_known_ = false; }
  [[nodiscard]] bool is_day_known() const { return is_day_known_; }
  /// Counts, from 1, the trading days that this login has seen.
  [[nodiscard]] std::int64_t get_day_index() const { return state_.day_index; }
  /// Returns when the login learned of the last day roll, or WallTime{}.
  [[nodiscard]] WallTime get_day_start_time() const { return state_.day_start_time; }

  /// Takes the account's next id according to the engines. If it is above the stored one, they have
  /// orders that are not stored: the file was lost or is old, or the login was used through OUCH.
  void skip_used_order_ids(OrderId next_order_id);
  /// Stays true until the next trading day.
  [[nodiscard]] bool has_unknown_orders() const {
    return state_.unknown_order_day_index == state_.day_index;
  }
  [[nodiscard]] OrderId get_next_order_id() const { return state_.next_order_id; }
  void advance_order_id();
  /// Returns a value for ExecID or OrderID that no login has had before.
  [[nodiscard]] std::string allocate_identifier();

  [[nodiscard]] const std::string& get_username() const { return username_; }
  // save_state stores changes to these two.
  [[nodiscard]] auto& get_execution_cursor() { return state_.execution_cursor; }
  [[nodiscard]] MassCancel& get_mass_cancel() { return state_.mass_cancel; }

  /// Deletes some of the messages from before a reset, and of the orders and requests from before
  /// the previous trading day.
  void delete_expired_rows();
  [[nodiscard]] bool may_have_expired_rows() const { return may_have_expired_rows_; }

  /// Writes the login's own row, if it has changed. Must precede every commit.
  void save_state();

 private:
  struct State {
    std::optional<ouch::ExecutionCursor> execution_cursor;  // Of the executions reported.
    SequenceNumbers sequence_numbers;
    OrderId next_order_id{1};
    std::uint64_t last_serial_number = 0;
    std::uint32_t trading_day = 1;  // 0 for a login from database version 1.
    std::int64_t day_index = 1;
    WallTime day_start_time;
    std::int64_t unknown_order_day_index = 0;
    MassCancel mass_cancel;  // Its report is empty unless one is in progress.

    bool operator==(const State&) const = default;
  };

  std::vector<Order> query_orders(const char* sql, const auto&... parameters);

  Database& database_;
  std::string username_;
  const WallTime& now_;
  State state_;
  State saved_state_;
  bool is_day_known_ = true;
  bool may_have_expired_rows_ = true;
};

}  // namespace kestrel::fix

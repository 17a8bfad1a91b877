#include "fix/login_store.h"

#include <algorithm>
#include <cstring>

namespace kestrel::fix {
namespace {

/// Calls `visitor` with the stored fields of `order`, in the schema's order.
void visit_columns(auto& order, const auto& visitor) {
  auto& terms = order.terms;
  auto& new_terms = order.new_terms;
  visitor(order.chain_id, order.status, order.symbol, order.side, order.open_quantity,
          order.executed_quantity, order.reported_quantity, order.reported_notional.units,
          order.cancel_client_order_id, terms.order_id, terms.client_order_id, terms.quantity,
          terms.price, terms.time_in_force, new_terms.order_id, new_terms.client_order_id,
          new_terms.quantity, new_terms.price, new_terms.time_in_force);
}

Order read_order(SQLite::Statement& row) {
  std::string username;
  int update_day = 0;
  Order order;
  visit_columns(order,
                [&](auto&... fields) { read_columns(row, username, update_day, fields...); });
  return order;
}

std::int64_t get_day_number(WallTime time) { return time.time_since_epoch() / 24h; }

}  // namespace

LoginStore::LoginStore(Database& database, std::string username, const WallTime& now)
    : database_{database}, username_{std::move(username)}, now_{now} {
  const auto read_login = [&](SQLite::Statement& row) {
    read_columns(row, sequence_numbers_.next_outbound, sequence_numbers_.next_inbound,
                 next_order_id_, report_count_, unknown_order_day_);
    const SQLite::Column cursor = row.getColumn("execution_cursor");
    if (cursor.getBytes() == sizeof(ouch::ExecutionCursor)) {
      std::memcpy(execution_cursor_.emplace().data(), cursor.getBlob(), cursor.getBytes());
    }
  };
  database_.query_rows(
      "SELECT next_outbound, next_inbound, next_order_id, report_count, unknown_order_day, "
      "execution_cursor FROM logins WHERE username = ?",
      read_login, username_);
  // ExecIDs must not repeat after the file is lost or replaced by an old copy.
  report_count_ = std::max<std::uint64_t>(report_count_, now.time_since_epoch() / 1us);
  saved_counters_ = get_counters();
}

LoginStore::Counters LoginStore::get_counters() const {
  return {sequence_numbers_.next_outbound,
          sequence_numbers_.next_inbound,
          next_order_id_,
          report_count_,
          unknown_order_day_,
          execution_cursor_};
}

void LoginStore::save_counters(const std::optional<ouch::ExecutionCursor>& cursor) {
  execution_cursor_ = cursor;
  if (saved_counters_ == get_counters()) {
    return;
  }
  saved_counters_ = get_counters();
  const Bytes cursor_bytes = cursor ? Bytes{std::as_bytes(std::span{*cursor})} : Bytes{};
  database_.execute_statement("REPLACE INTO logins VALUES (?, ?, ?, ?, ?, ?, ?)", username_,
                              sequence_numbers_.next_outbound, sequence_numbers_.next_inbound,
                              next_order_id_, report_count_, unknown_order_day_, cursor_bytes);
}

void LoginStore::save_message(int sequence_number, const std::string& text) {
  database_.execute_statement("INSERT INTO messages VALUES (?, ?, ?)", username_, sequence_number,
                              text);
}

std::vector<std::string> LoginStore::load_messages(int first_number, int last_number) {
  std::vector<std::string> messages;
  database_.query_rows(
      "SELECT text FROM messages WHERE username = ? AND sequence_number BETWEEN ? AND ? "
      "ORDER BY sequence_number",
      [&](SQLite::Statement& row) { read_columns(row, messages.emplace_back()); }, username_,
      first_number, last_number);
  return messages;
}

void LoginStore::reset_session() {
  sequence_numbers_ = {};
  if (unknown_order_day_ < get_day_number(now_)) {
    unknown_order_day_ = 0;
  }
  database_.execute_statement("DELETE FROM messages WHERE username = ?", username_);
  database_.execute_statement(
      "DELETE FROM orders WHERE username = ? AND open_quantity = 0 AND update_day < ?", username_,
      get_day_number(now_));
  database_.execute_statement(
      "DELETE FROM requests WHERE username = ?1 "
      "AND chain_id NOT IN (SELECT chain_id FROM orders WHERE username = ?1)",
      username_);
}

std::optional<Order> LoginStore::query_order(const char* sql, const auto& key) {
  std::optional<Order> order;
  database_.query_rows(
      sql, [&](SQLite::Statement& row) { order = read_order(row); }, username_, key);
  return order;
}

std::optional<Order> LoginStore::find_order(const std::string& client_order_id) {
  return query_order(
      "SELECT * FROM orders WHERE username = ?1 AND chain_id = "
      "(SELECT chain_id FROM requests WHERE username = ?1 AND client_order_id = ?2)",
      client_order_id);
}

std::optional<Order> LoginStore::find_order(OrderId order_id) {
  return query_order(
      "SELECT * FROM orders WHERE username = ?1 AND chain_id = "
      "(SELECT chain_id FROM requests WHERE username = ?1 AND order_id = ?2)",
      order_id);
}

std::vector<Order> LoginStore::load_open_orders() {
  std::vector<Order> orders;
  database_.query_rows(
      "SELECT * FROM orders INDEXED BY open_orders WHERE username = ? AND open_quantity > 0 "
      "ORDER BY chain_id",
      [&](SQLite::Statement& row) { orders.push_back(read_order(row)); }, username_);
  return orders;
}

void LoginStore::save_order(const Order& order) {
  visit_columns(order, [&](const auto&... fields) {
    database_.execute_statement(
        "REPLACE INTO orders VALUES (?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?)", username_,
        get_day_number(now_), fields...);
  });
}

void LoginStore::save_request(const Order& order, const std::string& client_order_id,
                              OrderId order_id) {
  database_.execute_statement("REPLACE INTO requests VALUES (?, ?, NULLIF(?, 0), ?)", username_,
                              client_order_id, order_id, order.chain_id);
}

void LoginStore::skip_used_order_ids(OrderId next_order_id) {
  if (next_order_id > next_order_id_) {
    next_order_id_ = next_order_id;
    unknown_order_day_ = get_day_number(now_);
  }
}

OrderId LoginStore::allocate_order_id() {
  const OrderId order_id = next_order_id_;
  // The client library refuses the highest id, so the series stops there instead of wrapping.
  next_order_id_ = std::max(order_id, OrderId{to_underlying(order_id) + 1});
  return order_id;
}

}  // namespace kestrel::fix

#include "fix/login_store.h"

#include <algorithm>
#include <cstring>

namespace kestrel::fix {
namespace {

constexpr int kMaxDeletedRowCount = 512;

// UserRefNums keep rising across day rolls, so that a late report of one day cannot name an order
// of the next. A series above kRestartOrderId restarts once the engines show that it is unused.
constexpr OrderId kRestartOrderId{1U << 31};
constexpr OrderId kMaxRestartedOrderId{1U << 30};

/// Calls `visitor` with the stored fields of `order`, in the schema's order.
void visit_order_columns(auto& order, const auto& visitor) {
  auto& terms = order.terms;
  auto& new_terms = order.new_terms;
  visitor(order.key, order.day_index, order.fix_order_id, order.status, order.symbol, order.side,
          order.capacity, order.open_quantity, order.executed_quantity, order.reported_quantity,
          order.reported_notional.units, order.cancel_client_order_id, order.is_mass_canceled,
          terms.order_id, terms.client_order_id, terms.quantity, terms.price, terms.time_in_force,
          terms.echoed_fields, terms.request_time, new_terms.order_id, new_terms.client_order_id,
          new_terms.quantity, new_terms.price, new_terms.time_in_force, new_terms.echoed_fields,
          new_terms.request_time);
}

/// Calls `visitor` with the fields of `state` after its cursor, in the schema's order.
void visit_login_columns(auto& state, const auto& visitor) {
  visitor(state.sequence_numbers.next_outbound, state.sequence_numbers.next_inbound,
          state.next_order_id, state.last_serial_number, state.trading_day, state.day_index,
          state.day_start_time, state.unknown_order_day_index, state.mass_cancel.report,
          state.mass_cancel.last_order_key, state.mass_cancel.order_count);
}

std::optional<Order> get_first_order(std::vector<Order> orders) {
  return orders.empty() ? std::nullopt : std::optional{std::move(orders.front())};
}

}  // namespace

LoginStore::LoginStore(Database& database, std::string username, const WallTime& now)
    : database_{database}, username_{std::move(username)}, now_{now} {
  const auto read_login = [&](SQLite::Statement& row) {
    std::string cursor;
    visit_login_columns(state_,
                        [&](auto&... fields) { read_columns(row, username_, cursor, fields...); });
    if (cursor.size() == sizeof(ouch::ExecutionCursor)) {
      std::memcpy(state_.execution_cursor.emplace().data(), cursor.data(), cursor.size());
    }
  };
  database_.query_rows("SELECT * FROM logins WHERE username = ?", read_login, username_);
  // Identifiers must not repeat after the file is lost or replaced by an old copy.
  state_.last_serial_number =
      std::max<std::uint64_t>(state_.last_serial_number, now.time_since_epoch() / 1us);
  saved_state_ = state_;
}

void LoginStore::save_state() {
  if (saved_state_ == state_) {
    return;
  }
  saved_state_ = state_;
  const auto& cursor = state_.execution_cursor;
  const Bytes cursor_bytes = cursor ? Bytes{std::as_bytes(std::span{*cursor})} : Bytes{};
  visit_login_columns(state_, [&](const auto&... fields) {
    database_.execute_statement("REPLACE INTO logins VALUES (?,?,?,?,?,?,?,?,?,?,?,?,?)", username_,
                                cursor_bytes, fields...);
  });
}

void LoginStore::save_message(int sequence_number, const std::string& text) {
  database_.execute_statement("REPLACE INTO messages VALUES (?, ?, ?)", username_, sequence_number,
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

/// The old messages stay for now. None can be resent, because each number is saved before its use.
void LoginStore::reset_session() {
  state_.sequence_numbers = {};
  may_have_expired_rows_ = true;
}

void LoginStore::delete_expired_rows() {
  may_have_expired_rows_ = false;
  const auto delete_rows = [&](const char* sql, std::int64_t bound) {
    database_.query_rows(
        sql, [&](SQLite::Statement&) { may_have_expired_rows_ = true; }, username_, bound,
        kMaxDeletedRowCount);
  };
  delete_rows(
      "DELETE FROM messages WHERE username = ?1 AND sequence_number IN (SELECT sequence_number "
      "FROM messages WHERE username = ?1 AND sequence_number >= ?2 LIMIT ?3) RETURNING 1",
      state_.sequence_numbers.next_outbound);
  delete_rows(
      "DELETE FROM orders WHERE username = ?1 AND day_index < ?2 AND open_quantity = 0 AND "
      "order_key IN (SELECT order_key FROM orders WHERE username = ?1 ORDER BY order_key LIMIT ?3) "
      "RETURNING 1",
      state_.day_index - 1);
  delete_rows(
      "DELETE FROM requests WHERE username = ?1 AND client_order_id IN (SELECT client_order_id "
      "FROM requests INDEXED BY requests_by_day WHERE username = ?1 AND day_index < ?2 LIMIT ?3) "
      "RETURNING 1",
      state_.day_index - 1);
}

std::vector<Order> LoginStore::query_orders(const char* sql, const auto&... parameters) {
  std::vector<Order> orders;
  const auto read_order = [&](SQLite::Statement& row) {
    std::string username;
    visit_order_columns(orders.emplace_back(),
                        [&](auto&... fields) { read_columns(row, username, fields...); });
  };
  database_.query_rows(sql, read_order, username_, parameters...);
  return orders;
}

std::optional<StoredRequest> LoginStore::find_request(const std::string& client_order_id) {
  std::optional<std::int64_t> day_index;
  std::uint64_t order_key = 0;
  database_.query_rows(
      "SELECT day_index, order_key FROM requests WHERE username = ? AND client_order_id = ?",
      [&](SQLite::Statement& row) { read_columns(row, day_index.emplace(), order_key); }, username_,
      client_order_id);
  if (!day_index) {
    return std::nullopt;
  }
  std::optional<Order> order = get_first_order(
      query_orders("SELECT * FROM orders WHERE username = ? AND order_key = ?", order_key));
  const bool is_in_scope = day_index == state_.day_index || (order && order->is_open());
  return StoredRequest{std::move(order), is_in_scope};
}

std::optional<Order> LoginStore::find_open_order(OrderId order_id) {
  return get_first_order(
      query_orders("SELECT * FROM orders INDEXED BY open_orders_by_id "
                   "WHERE username = ?1 AND order_id = ?2 AND open_quantity > 0 UNION ALL "
                   "SELECT * FROM orders INDEXED BY pending_replaces "
                   "WHERE username = ?1 AND new_order_id = ?2 AND new_order_id > 0 LIMIT 1",
                   order_id));
}

std::vector<Order> LoginStore::load_open_orders(std::uint64_t key, std::size_t max_count) {
  return query_orders(
      "SELECT * FROM orders INDEXED BY open_orders_by_key "
      "WHERE username = ? AND order_key > ? AND open_quantity > 0 ORDER BY order_key LIMIT ?",
      key, max_count);
}

Order LoginStore::create_order(const ouch::EnterOrder& entry, OrderTerms terms) {
  return {.key = ++state_.last_serial_number,
          .day_index = state_.day_index,
          .fix_order_id = fmt::format("{}-{}", username_, entry.order_id),
          .symbol = std::string{trim_text(entry.symbol)},
          .side = entry.side,
          .capacity = entry.capacity,
          .open_quantity = entry.quantity,
          .terms = std::move(terms)};
}

void LoginStore::save_order(const Order& order) {
  visit_order_columns(order, [&](const auto&... fields) {
    database_.execute_statement(
        "REPLACE INTO orders VALUES (?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?)",
        username_, fields...);
  });
}

void LoginStore::save_request(const std::string& client_order_id, std::uint64_t order_key) {
  database_.execute_statement("REPLACE INTO requests VALUES (?, ?, ?, ?)", username_,
                              client_order_id, state_.day_index, order_key);
}

void LoginStore::set_trading_day(std::uint32_t trading_day, OrderId next_order_id) {
  // Without a stored day, a roll shows only in the engines' having forgotten the login's ids.
  const bool is_new_day = state_.trading_day == 0
                              ? next_order_id == OrderId{1} && state_.next_order_id > OrderId{1}
                              : trading_day > state_.trading_day;
  is_day_known_ = true;
  state_.trading_day = std::max(state_.trading_day, trading_day);
  if (is_new_day) {
    ++state_.day_index;
    state_.day_start_time = now_;
    may_have_expired_rows_ = true;
  }
}

void LoginStore::skip_used_order_ids(OrderId next_order_id) {
  if (next_order_id > state_.next_order_id) {
    state_.next_order_id = next_order_id;
    state_.unknown_order_day_index = state_.day_index;
  } else if (state_.next_order_id > kRestartOrderId && next_order_id < kMaxRestartedOrderId) {
    state_.next_order_id = next_order_id;
  }
}

void LoginStore::advance_order_id() {
  state_.next_order_id = OrderId{to_underlying(state_.next_order_id) + 1};
}

std::string LoginStore::allocate_identifier() {
  return fmt::format("{}-{}", username_, ++state_.last_serial_number);
}

}  // namespace kestrel::fix

#include "fix/login_store.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "fix/reports.h"

namespace kestrel::fix {
namespace {

constexpr int kMaxDeletedRowCount = 512;
// Queues in `deferred_messages`, which SessionStore shares.
constexpr int kRequestQueue = 0;
constexpr int kImportFilterQueue = 6;
constexpr int kMassCancelQueue = 7;  // Its `time` is MassCancel::last_order_key.

// UserRefNums keep rising across day rolls, so that a late report of one day cannot name an order
// of the next. A series above kRestartOrderId restarts once the engines show that it is unused.
constexpr OrderId kRestartOrderId{1U << 31};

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
          new_terms.request_time, order.trading_day, order.generation, order.ouch_client_order_id,
          order.has_ambiguous_execution, order.imported_reference);
}

/// Calls `visitor` with the fields of `state` after its cursor, in the schema's order.
void visit_login_columns(auto& state, const auto& visitor) {
  visitor(state.next_order_id, state.last_serial_number, state.trading_day, state.day_index,
          state.day_start_time, state.unknown_order_day_index, state.mass_cancel.report,
          state.mass_cancel.last_order_key, state.mass_cancel.order_count, state.generation,
          state.first_order_id_of_day, state.last_sending_time, state.exclusive_epoch,
          state.last_accepted_order_id, state.account_id, state.day_confirmation.day.number,
          state.day_confirmation.day.generation, state.day_confirmation.first_number,
          state.has_cancel_on_disconnect, state.granted_epoch);
}

std::optional<Order> get_first_order(std::vector<Order> orders) {
  return orders.empty() ? std::nullopt : std::optional{std::move(orders.front())};
}

}  // namespace

StoredLogin StoredLogin::load_rows(Database& database, const std::string& username) {
  StoredLogin login;
  const auto read_row = [&](SQLite::Statement& row) {
    std::string suffix;
    AccountId account_id{};
    OrderId order_id{};
    read_columns(row, suffix, account_id, order_id);
    if (suffix.empty()) {
      login.unqualified_account_id = account_id;
    } else {
      login.qualifiers.insert(static_cast<AccountId>(std::stoul(suffix)));
    }
    if (order_id <= kRestartOrderId) {
      login.next_order_id = std::max(login.next_order_id, order_id);
    }
  };
  database.query_rows(
      "SELECT substr(username, length(?1) + 1), account_id, next_order_id FROM logins "
      "WHERE username >= ?1 AND username < ?1 || '!'",
      read_row, username);
  database.query_rows(
      "SELECT order_id FROM min_order_id UNION ALL "
      "SELECT next_order_id FROM deleted_logins WHERE username = ?",
      [&](SQLite::Statement& row) {
        login.next_order_id = std::max(login.next_order_id, OrderId{row.getColumn(0).getUInt()});
      },
      username);
  return login;
}

void set_min_order_id(Database& database, OrderId order_id) {
  database.execute_statement("INSERT INTO min_order_id VALUES (?)", order_id);
}

// Rows stay with their account also when it is unbound, because its orders may still be open.
AccountScope StoredLogin::select_scope(std::span<const AccountId> account_ids,
                                       std::size_t index) const {
  const AccountId account_id = account_ids[index];
  const bool is_unqualified =
      account_id == unqualified_account_id ||
      (index == 0 && unqualified_account_id == kNoAccount && !qualifiers.contains(account_id));
  return {is_unqualified ? std::nullopt : std::optional{account_id},
          account_ids.size() > 1 || !qualifiers.empty() || !is_unqualified};
}

std::vector<AccountId> find_request_qualifiers(Database& database, const std::string& username,
                                               const std::string& client_order_id) {
  std::vector<AccountId> qualifiers;
  database.query_rows(
      "SELECT CAST(substr(username, length(?1) + 2) AS INTEGER) FROM requests "
      "INDEXED BY qualified_requests WHERE client_order_id IN (?2, ?3) AND instr(username, ' ') "
      "AND username > ?1 AND username < ?1 || '!'",
      [&](SQLite::Statement& row) { read_columns(row, qualifiers.emplace_back()); }, username,
      client_order_id, make_label_text(client_order_id));
  return qualifiers;
}

LoginStore::LoginStore(Database& database, std::string username, WallTime now, AccountScope scope)
    : database_{database},
      username_{std::move(username)},
      scope_{scope},
      row_name_{scope.qualifier ? fmt::format("{} {}", username_, *scope.qualifier) : username_} {
  const auto read_login = [&](SQLite::Statement& row) {
    std::string cursor;
    visit_login_columns(state_,
                        [&](auto&... fields) { read_columns(row, row_name_, cursor, fields...); });
    if (cursor.size() == sizeof(ouch::ExecutionCursor)) {
      std::memcpy(state_.execution_cursor.emplace().data(), cursor.data(), cursor.size());
    }
  };
  database_.query_rows("SELECT * FROM logins WHERE username = ?", read_login, row_name_);
  database_.query_rows(
      "SELECT fields FROM deferred_messages WHERE username = ? AND queue = ?",
      [&](SQLite::Statement& row) { read_columns(row, state_.import_filters.emplace_back()); },
      row_name_, kImportFilterQueue);
  database_.query_rows(
      "SELECT day_index, day_offset, previous_day_offset, first_sending_time FROM client_clocks "
      "WHERE username = ?",
      [&](SQLite::Statement& row) {
        auto& [day_index, offset, previous_offset, first_time] = state_.clock_offsets;
        read_columns(row, day_index, offset, previous_offset, first_time);
      },
      row_name_);
  database_.query_rows(
      "SELECT checksum FROM expiry_checksums WHERE username = ?",
      [&](SQLite::Statement& row) { read_columns(row, state_.expiry_checksum); }, row_name_);
  // Identifiers must not repeat after the file is lost or replaced by an old copy.
  state_.last_serial_number =
      std::max<std::uint64_t>(state_.last_serial_number, now.time_since_epoch() / 1us);
  saved_state_ = state_;
}

void LoginStore::push_message(int queue, const Message& fields, const auto& time) {
  database_.execute_statement("INSERT INTO deferred_messages VALUES (NULL, ?, ?, ?, ?)", row_name_,
                              queue, fields, time);
}

void LoginStore::save_state() {
  if (saved_state_ == state_) {
    return;
  }
  if (saved_state_.import_filters != state_.import_filters) {
    database_.execute_statement("DELETE FROM deferred_messages WHERE username = ? AND queue = ?",
                                row_name_, kImportFilterQueue);
    for (const Message& filter : state_.import_filters) {
      push_message(kImportFilterQueue, filter, 0);
    }
  }
  if (state_.clock_offsets != saved_state_.clock_offsets) {
    const auto& [day_index, offset, previous_offset, first_time] = state_.clock_offsets;
    database_.execute_statement("REPLACE INTO client_clocks VALUES (?, ?, ?, ?, ?)", row_name_,
                                day_index, offset, previous_offset, first_time);
  }
  if (state_.expiry_checksum != saved_state_.expiry_checksum) {
    database_.execute_statement("REPLACE INTO expiry_checksums VALUES (?, ?)", row_name_,
                                state_.expiry_checksum);
  }
  saved_state_ = state_;
  const auto& cursor = state_.execution_cursor;
  const Bytes cursor_bytes = cursor ? Bytes{std::as_bytes(std::span{*cursor})} : Bytes{};
  visit_login_columns(state_, [&](const auto&... fields) {
    database_.execute_statement(
        "REPLACE INTO logins VALUES (?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?)", row_name_,
        cursor_bytes, fields...);
  });
}

void LoginStore::push_deferred_request(const DeferredRequest& request) {
  push_message(kRequestQueue, request.fields, request.arrival_time);
}

bool LoginStore::has_deferred_request() {
  bool has_row = false;
  database_.query_rows(
      "SELECT 1 FROM deferred_messages WHERE username = ? AND queue = ? LIMIT 1",
      [&](SQLite::Statement&) { has_row = true; }, row_name_, kRequestQueue);
  return has_row;
}

std::optional<DeferredRequest> LoginStore::pop_deferred_request() {
  std::optional<DeferredRequest> request;
  database_.query_rows(
      "DELETE FROM deferred_messages WHERE position = (SELECT min(position) FROM deferred_messages "
      "WHERE username = ? AND queue = ?) RETURNING fields, time",
      [&](SQLite::Statement& row) {
        auto& [fields, arrival_time] = request.emplace();
        read_columns(row, fields, arrival_time);
      },
      row_name_, kRequestQueue);
  return request;
}

void LoginStore::push_unanswered_mass_cancel(const MassCancel& mass_cancel) {
  push_message(kMassCancelQueue, mass_cancel.report, mass_cancel.last_order_key);
  may_have_unanswered_mass_cancels_ = true;
}

std::optional<MassCancel> LoginStore::find_unanswered_mass_cancel() {
  std::optional<MassCancel> mass_cancel;
  if (may_have_unanswered_mass_cancels_) {
    database_.query_rows(
        "SELECT fields, time FROM deferred_messages WHERE username = ? AND queue = ? "
        "ORDER BY position LIMIT 1",
        [&](SQLite::Statement& row) {
          MassCancel& first = mass_cancel.emplace();
          read_columns(row, first.report, first.last_order_key);
        },
        row_name_, kMassCancelQueue);
  }
  may_have_unanswered_mass_cancels_ = mass_cancel.has_value();
  return mass_cancel;
}

void LoginStore::pop_unanswered_mass_cancel() {
  database_.execute_statement(
      "DELETE FROM deferred_messages WHERE position = "
      "(SELECT min(position) FROM deferred_messages WHERE username = ? AND queue = ?)",
      row_name_, kMassCancelQueue);
}

void LoginStore::save_confirmed_cancel(std::uint64_t order_key) {
  database_.execute_statement("REPLACE INTO confirmed_cancels VALUES (?, ?)", row_name_, order_key);
}

bool LoginStore::has_confirmed_cancel(std::uint64_t order_key) {
  bool has_row = false;
  database_.query_rows(
      "SELECT 1 FROM confirmed_cancels WHERE username = ? AND order_key = ?",
      [&](SQLite::Statement&) { has_row = true; }, row_name_, order_key);
  return has_row;
}

void LoginStore::delete_confirmed_cancels() {
  database_.execute_statement("DELETE FROM confirmed_cancels WHERE username = ?", row_name_);
}

void LoginStore::set_symbol_suspended(const std::string& symbol, bool is_suspended) {
  database_.execute_statement(
      is_suspended ? "REPLACE INTO suspended_symbols VALUES (?, ?)"
                   : "DELETE FROM suspended_symbols WHERE username = ? AND symbol = ?",
      row_name_, symbol);
}

std::vector<std::string> LoginStore::list_suspended_symbols() {
  std::vector<std::string> symbols;
  database_.query_rows(
      "SELECT symbol FROM suspended_symbols WHERE username = ?",
      [&](SQLite::Statement& row) { read_columns(row, symbols.emplace_back()); }, row_name_);
  return symbols;
}

void LoginStore::delete_expired_rows() {
  may_have_expired_rows_ = false;
  const auto delete_rows = [&](const char* sql, std::int64_t bound) {
    database_.query_rows(
        sql, [&](SQLite::Statement&) { may_have_expired_rows_ = true; }, row_name_, bound,
        kMaxDeletedRowCount);
  };
  delete_rows(
      "DELETE FROM orders WHERE username = ?1 AND day_index < ?2 AND open_quantity = 0 AND "
      "order_key IN (SELECT order_key FROM orders WHERE username = ?1 ORDER BY order_key LIMIT ?3) "
      "RETURNING 1",
      state_.day_index - 1);
  delete_rows(
      "DELETE FROM executions WHERE username = ?1 AND (day_index, execution_id) IN (SELECT "
      "day_index, execution_id FROM executions WHERE username = ?1 AND day_index < ?2 LIMIT ?3) "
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
  database_.query_rows(sql, read_order, row_name_, parameters...);
  return orders;
}

std::optional<StoredRequest> LoginStore::find_request(const std::string& client_order_id) {
  std::optional<StoredRequest> request = query_request(client_order_id);
  if (request) {
    return request;
  }
  if (const std::string label = make_label_text(client_order_id); label != client_order_id) {
    request = query_request(label);  // A rebuild knows only the label.
    if (request && request->order && request->order->terms.client_order_id == label) {
      request->order->terms.client_order_id = client_order_id;
    }
  }
  return request;
}

std::optional<StoredRequest> LoginStore::query_request(const std::string& client_order_id) {
  std::optional<std::int64_t> day_index;
  std::uint64_t order_key = 0;
  OrderRejection rejection{};
  database_.query_rows(
      "SELECT day_index, order_key, reject_code, reject_text FROM requests "
      "WHERE username = ? AND client_order_id = ?",
      [&](SQLite::Statement& row) {
        read_columns(row, day_index.emplace(), order_key, rejection.code, rejection.text);
      },
      row_name_, client_order_id);
  if (!day_index) {
    return std::nullopt;
  }
  std::optional<Order> order = find_order(order_key);
  const bool is_in_scope = day_index == state_.day_index || (order && order->is_open());
  return StoredRequest{std::move(order),
                       rejection.text.empty() ? std::nullopt : std::optional{rejection},
                       is_in_scope};
}

std::optional<Order> LoginStore::find_order(std::uint64_t key) {
  return get_first_order(
      query_orders("SELECT * FROM orders WHERE username = ? AND order_key = ?", key));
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

bool LoginStore::has_open_order(const std::string& symbol, std::uint64_t key) {
  return !query_orders(
              "SELECT * FROM orders INDEXED BY open_orders_by_key "
              "WHERE username = ? AND order_key > ? AND open_quantity > 0 AND symbol = ? LIMIT 1",
              key, symbol)
              .empty();
}

bool LoginStore::has_pending_cancels() {
  bool has_row = false;
  database_.query_rows(
      "SELECT 1 FROM orders INDEXED BY pending_cancels WHERE username = ? AND open_quantity > 0 "
      "AND (cancel_client_order_id != '' OR is_mass_canceled OR new_order_id = order_id) LIMIT 1",
      [&](SQLite::Statement&) { has_row = true; }, row_name_);
  return has_row;
}

std::vector<Order> LoginStore::load_amended_orders() {
  return query_orders(
      "SELECT * FROM orders INDEXED BY pending_cancels WHERE username = ? AND open_quantity > 0 "
      "AND (cancel_client_order_id != '' OR is_mass_canceled OR new_order_id = order_id) "
      "AND (cancel_client_order_id != '' OR new_order_id = order_id)");
}

Order LoginStore::create_order(const ouch::EnterOrder& entry, OrderTerms terms) {
  const std::uint64_t key = ++state_.last_serial_number;
  return {.key = key,
          .day_index = state_.day_index,
          .trading_day = state_.trading_day,
          .generation = state_.generation,
          .fix_order_id = format_fix_order_id(username_, entry.order_id),
          .ouch_client_order_id = make_ouch_client_order_id(key),
          .symbol = std::string{trim_text(entry.symbol)},
          .side = entry.side,
          .capacity = entry.capacity,
          .open_quantity = entry.quantity,
          .terms = std::move(terms)};
}

void LoginStore::save_order(const Order& order) {
  visit_order_columns(order, [&](const auto&... fields) {
    database_.execute_statement(
        "REPLACE INTO orders VALUES "
        "(?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?)",
        row_name_, fields...);
  });
}

void LoginStore::save_request(const std::string& client_order_id, std::uint64_t order_key) {
  database_.execute_statement("REPLACE INTO requests VALUES (?, ?, ?, ?, 0, '')", row_name_,
                              client_order_id, state_.day_index, order_key);
}

void LoginStore::save_execution(const std::string& execution_id, std::uint64_t order_key) {
  database_.execute_statement("REPLACE INTO executions VALUES (?, ?, ?, ?)", row_name_,
                              state_.day_index, execution_id, order_key);
}

std::optional<Order> LoginStore::find_executed_order(const std::string& execution_id) {
  return get_first_order(
      query_orders("SELECT * FROM orders WHERE username = ?1 AND order_key = (SELECT order_key "
                   "FROM executions WHERE username = ?1 AND day_index IN (?2 - 1, ?2) AND "
                   "execution_id = ?3)",
                   state_.day_index, execution_id));
}

void LoginStore::save_rejection(const std::string& client_order_id, const OrderRejection& rejection,
                                bool is_of_earlier_day) {
  const int age = is_of_earlier_day ? 1 : 0;
  database_.execute_statement("REPLACE INTO requests VALUES (?, ?, ?, 0, ?, ?)", row_name_,
                              client_order_id, state_.day_index - age, rejection.code,
                              rejection.text);
}

bool LoginStore::is_new_day(std::uint32_t trading_day, std::optional<OrderId> next_order_id,
                            const DayOrigin& origin) const {
  if (state_.trading_day == 0) {
    // Without a stored day, a roll may show only in the engines' having forgotten the login's ids.
    return (origin.was_start_observed &&
            format_timestamp(origin.start_time) > state_.last_sending_time) ||
           (!origin.has_new_cursor_generation && next_order_id == OrderId{1} &&
            state_.next_order_id > OrderId{1});
  }
  // A restore lowers the number, so that a later day can have one that the login has seen.
  const bool has_started_in_later_generation =
      state_.generation == kUnknownGeneration
          ? origin.has_new_cursor_generation && origin.start_generation == origin.generation
          : origin.start_generation > state_.generation;
  return trading_day > state_.trading_day || has_started_in_later_generation;
}

void LoginStore::set_trading_day(std::uint32_t trading_day, std::optional<OrderId> next_order_id,
                                 const DayOrigin& origin) {
  if (is_new_day(trading_day, next_order_id, origin)) {
    if (state_.trading_day == 0) {  // The conversion has guessed this roll for some of the rows.
      database_.execute_statement(
          "UPDATE orders SET day_index = 1 WHERE username = ? AND day_index = 0", row_name_);
      database_.execute_statement(
          "UPDATE requests SET day_index = 1 WHERE username = ? AND day_index = 0", row_name_);
    }
    ++state_.day_index;
    state_.day_start_time = origin.start_time;
    state_.first_order_id_of_day = OrderId{to_underlying(state_.last_accepted_order_id) + 1};
    may_have_expired_rows_ = true;
  } else {
    if (origin.has_new_cursor_generation) {
      state_.first_order_id_of_day = state_.next_order_id;  // The engines have forgotten all ids.
    }
    if (TradingDay& day = state_.day_confirmation.day;
        day == TradingDay{trading_day, state_.generation}) {
      day.generation = origin.generation;  // The new generation continues that day.
    }
  }
  is_day_known_ = true;
  state_.trading_day = trading_day;
  state_.generation = origin.generation;
  if (next_order_id > OrderId{1} && next_order_id <= state_.first_order_id_of_day) {
    record_unknown_order();
  }
  if (next_order_id > state_.next_order_id) {
    skip_used_order_ids(*next_order_id);
  }
}

void LoginStore::assign_current_day(Order& order) {
  const int offset = is_day_known_ ? 0 : 1;
  if (order.day_index != state_.day_index + offset) {
    database_.execute_statement(
        "UPDATE requests SET day_index = ? WHERE username = ? AND order_key = ? "
        "AND client_order_id IN (?, ?, ?)",
        state_.day_index + offset, row_name_, order.key, order.terms.client_order_id,
        order.new_terms.client_order_id, order.cancel_client_order_id);
  }
  order.day_index = state_.day_index + offset;
  order.trading_day = state_.trading_day + offset;
  order.generation = state_.generation;
}

void LoginStore::record_accepted_order_id(OrderId order_id) {
  if (is_day_known_) {  // Otherwise it is of the day that set_trading_day has yet to start.
    state_.last_accepted_order_id = std::max(state_.last_accepted_order_id, order_id);
  }
}

void LoginStore::skip_used_order_ids(OrderId next_order_id) {
  if (next_order_id > state_.next_order_id) {
    state_.next_order_id = next_order_id;
    record_unknown_order();
  } else if (state_.next_order_id > kRestartOrderId && next_order_id < kMaxRestartedOrderId) {
    state_.next_order_id = next_order_id;
    state_.first_order_id_of_day = next_order_id;
    state_.last_accepted_order_id = {};
  }
}

void LoginStore::use_order_id(OrderId order_id) {
  state_.next_order_id = OrderId{to_underlying(order_id) + 1};
}

std::string LoginStore::allocate_identifier() {
  const std::string identifier = fmt::format("{}-{}", username_, ++state_.last_serial_number);
  return scope_.qualifier ? fmt::format("{}a{}", identifier, *scope_.qualifier) : identifier;
}

}  // namespace kestrel::fix

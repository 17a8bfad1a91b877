#include "fix/database.h"

#include <sys/stat.h>

#include <algorithm>
#include <charconv>
#include <utility>

#include "core/directory.h"

namespace kestrel::fix {
namespace {

constexpr int kSchemaVersion = 6;

// A new file is created in version 2 and then converted. The columns after `username` in `logins`
// and `orders` are those of the visit functions in login_store.cpp. The `order_key` of a request
// without an order is 0.
constexpr const char* kVersion2Schema = R"(
  CREATE TABLE logins (
    username PRIMARY KEY, execution_cursor, next_outbound, next_inbound, next_order_id,
    last_serial_number, trading_day, day_index, day_start_time, unknown_order_day_index,
    mass_cancel_report, mass_cancel_order_key, mass_cancel_order_count) WITHOUT ROWID;
  CREATE TABLE IF NOT EXISTS messages (
    username, sequence_number, text, PRIMARY KEY (username, sequence_number)) WITHOUT ROWID;
  CREATE TABLE orders (
    username, order_key, day_index, fix_order_id, status, symbol, side, capacity, open_quantity,
    executed_quantity, reported_quantity, reported_notional, cancel_client_order_id,
    is_mass_canceled,
    order_id, client_order_id, quantity, price, time_in_force, echoed_fields, request_time,
    new_order_id, new_client_order_id, new_quantity, new_price, new_time_in_force,
    new_echoed_fields, new_request_time,
    PRIMARY KEY (username, order_key)) WITHOUT ROWID;
  CREATE INDEX open_orders_by_key ON orders (username, order_key) WHERE open_quantity > 0;
  CREATE INDEX open_orders_by_id ON orders (username, order_id) WHERE open_quantity > 0;
  CREATE INDEX pending_replaces ON orders (username, new_order_id) WHERE new_order_id > 0;
  CREATE TABLE requests (
    username, client_order_id, day_index, order_key,
    PRIMARY KEY (username, client_order_id)) WITHOUT ROWID;
  CREATE INDEX requests_by_day ON requests (username, day_index);
)";

constexpr const char* kRenameVersion1Tables = R"(
  ALTER TABLE logins RENAME TO old_logins;
  ALTER TABLE orders RENAME TO old_orders;
  ALTER TABLE requests RENAME TO old_requests;
)";

// Version 1 knew only UTC days. What it would have kept at a reset belongs to the current day.
constexpr const char* kConvertVersion1Tables = R"(
  INSERT INTO logins SELECT
    username, execution_cursor, next_outbound, next_inbound, next_order_id, report_count, 0, 1, 0,
    unknown_order_day != 0, '', 0, 0 FROM old_logins;
  INSERT INTO orders SELECT
    username, chain_id, open_quantity > 0 OR update_day >= unixepoch() / 86400,
    CAST(chain_id AS TEXT), status, symbol, side, 0, open_quantity, executed_quantity,
    reported_quantity, reported_notional, cancel_client_order_id, 0,
    order_id, client_order_id, quantity, price, time_in_force, '', 0,
    new_order_id, new_client_order_id, new_quantity, new_price, new_time_in_force, '', 0
    FROM old_orders;
  INSERT INTO requests SELECT
    old.username, old.client_order_id, day_index, order_key FROM old_requests AS old
    JOIN orders ON orders.username = old.username AND order_key = chain_id;
  DROP TABLE old_logins;
  DROP TABLE old_orders;
  DROP TABLE old_requests;
)";

constexpr const char* kConvertVersion2Tables = R"(
  ALTER TABLE logins ADD generation DEFAULT -1;
  ALTER TABLE logins ADD first_order_id_of_day DEFAULT 1;
  ALTER TABLE logins ADD last_sending_time DEFAULT '';
  UPDATE logins SET last_sending_time = substr(text, instr(text, char(1) || '52=') + 4, 21)
    FROM messages WHERE trading_day = 0 AND messages.username = logins.username
    AND sequence_number = next_outbound - 1;
  ALTER TABLE logins ADD exclusive_epoch DEFAULT 0;
  ALTER TABLE logins ADD later_login_count DEFAULT 0;
  ALTER TABLE logins ADD last_accepted_order_id DEFAULT 0;
  UPDATE logins SET last_accepted_order_id = next_order_id - 1;
  ALTER TABLE orders ADD trading_day DEFAULT 0;
  ALTER TABLE orders ADD generation DEFAULT -1;
  ALTER TABLE orders ADD ouch_client_order_id DEFAULT '';
  ALTER TABLE orders ADD has_ambiguous_execution DEFAULT 0;
  UPDATE orders SET trading_day = logins.trading_day FROM logins
    WHERE open_quantity > 0 AND orders.username = logins.username
    AND orders.day_index = logins.day_index;
  CREATE INDEX pending_cancels ON orders (username) WHERE open_quantity > 0
    AND (cancel_client_order_id != '' OR is_mass_canceled OR new_order_id = order_id);
  ALTER TABLE requests ADD reject_code DEFAULT 0;
  ALTER TABLE requests ADD reject_text DEFAULT '';
)";

constexpr const char* kConvertVersion3Tables = R"(
  CREATE TABLE deferred_messages (position INTEGER PRIMARY KEY, username, queue, fields, time);
  CREATE INDEX deferred_messages_by_queue ON deferred_messages (username, queue);
  CREATE TABLE identity AS SELECT random() AS value;
  ALTER TABLE logins DROP later_login_count;
  ALTER TABLE logins ADD account_id DEFAULT 4294967295;  -- kNoAccount
)";

// Version 5 has the tables of version 4, but a row of `deferred_messages` may hold a whole message.
// Their queue 1 has copies of the newest reports, whose Logon the client may have refused. The one
// row of queue 3 has the first undelivered MsgSeqNum, and that of queue 4 means cancel on
// disconnect. Queue 5 records a takeover, which PriorEpoch shows too.
constexpr const char* kConvertVersion5Tables = R"(
  CREATE TABLE sessions (
    username PRIMARY KEY, next_outbound, next_inbound, acknowledged_number) WITHOUT ROWID;
  INSERT INTO sessions SELECT username, next_outbound, next_inbound, next_outbound - 1 FROM logins;
  ALTER TABLE logins DROP next_outbound;
  ALTER TABLE logins DROP next_inbound;
  UPDATE sessions SET acknowledged_number = min(acknowledged_number, substr(fields, 4) - 1)
    FROM deferred_messages WHERE queue = 3 AND deferred_messages.username = sessions.username;
  WITH copies AS (
      SELECT username, count(*) AS copy_count FROM deferred_messages WHERE queue = 1
      GROUP BY username),
    reports AS (
      SELECT username, sequence_number, copy_count,
        row_number() OVER (PARTITION BY username ORDER BY sequence_number DESC) AS report_number
      FROM copies JOIN sessions USING (username) JOIN messages USING (username)
      WHERE sequence_number < next_outbound
      AND text NOT GLOB '*' || char(1) || '35=[0-5A]' || char(1) || '*')
    UPDATE sessions SET acknowledged_number = min(acknowledged_number, sequence_number - 1)
    FROM reports WHERE reports.username = sessions.username AND report_number = copy_count;
  ALTER TABLE logins ADD confirmed_day DEFAULT 0;
  ALTER TABLE logins ADD confirmed_generation DEFAULT -1;
  ALTER TABLE logins ADD first_confirmed_number DEFAULT 0;
  ALTER TABLE logins ADD has_cancel_on_disconnect DEFAULT 0;
  UPDATE logins SET has_cancel_on_disconnect = 1
    WHERE username IN (SELECT username FROM deferred_messages WHERE queue = 4);
  ALTER TABLE logins ADD granted_epoch DEFAULT 0;
  DELETE FROM deferred_messages WHERE queue NOT IN (0, 2);
  ALTER TABLE orders ADD imported_reference DEFAULT 0;
  CREATE TABLE drop_copies (
    username PRIMARY KEY, firm, day_number, run_number, cursor, positions, last_event_time,
    resend_time) WITHOUT ROWID;
  CREATE INDEX qualified_requests ON requests (client_order_id, username)
    WHERE instr(username, ' ');
  CREATE TABLE suspended_symbols (username, symbol, PRIMARY KEY (username, symbol)) WITHOUT ROWID;
  CREATE TABLE executions (
    username, day_index, execution_id, order_key,
    PRIMARY KEY (username, day_index, execution_id)) WITHOUT ROWID;
)";

// These have no schema version, so that an adapter of 0.4.0 still opens the file.
constexpr const char* kUnversionedTables = R"(
  CREATE TABLE IF NOT EXISTS drop_copy_accounts (
    username, account_id, PRIMARY KEY (username, account_id)) WITHOUT ROWID;
  CREATE TABLE IF NOT EXISTS drop_copy_runs (
    username PRIMARY KEY, run_number, generation, first_number, first_cursor,
    previous_day_run_number, previous_day_positions) WITHOUT ROWID;
  CREATE TABLE IF NOT EXISTS record_labels (
    run_name, engine_index, order_key, entry_index, username, text,
    PRIMARY KEY (run_name, engine_index, order_key)) WITHOUT ROWID;
  CREATE TABLE IF NOT EXISTS confirmed_cancels (
    username, order_key, PRIMARY KEY (username, order_key)) WITHOUT ROWID;
  CREATE TABLE IF NOT EXISTS expiry_checksums (username PRIMARY KEY, checksum) WITHOUT ROWID;
  CREATE TABLE IF NOT EXISTS min_order_id (order_id);
  CREATE TABLE IF NOT EXISTS deleted_logins (username PRIMARY KEY, next_order_id) WITHOUT ROWID;
  CREATE TABLE IF NOT EXISTS client_clocks (
    username PRIMARY KEY, day_index, day_offset, previous_day_offset,
    first_sending_time) WITHOUT ROWID;
)";

constexpr char kFieldDelimiter = '\x01';

}  // namespace

Result<std::unique_ptr<Database>> Database::open(const std::filesystem::path& directory,
                                                 Durability durability) {
  const std::filesystem::path path = directory / "fix.sqlite";
  try {
    if (!std::filesystem::exists(directory)) {
      KESTREL_RETURN_IF_ERROR(create_durable_directories(directory));
      std::filesystem::permissions(directory, std::filesystem::perms::owner_all);
    }
    return std::unique_ptr<Database>{new Database{path, durability}};
  } catch (const std::runtime_error& error) {
    return make_error("cannot open {}: {}", path.string(), error.what());
  }
}

Database::Database(const std::filesystem::path& path, Durability durability)
    : connection_{path.string(), SQLite::OPEN_READWRITE | SQLite::OPEN_CREATE} {
  connection_.exec("PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL");
  connection_.exec(durability == Durability::kFsync ? "PRAGMA synchronous = FULL"
                                                    : "PRAGMA synchronous = NORMAL");
  // A round dirties about five pages for each account. The default of 2 MiB would spill them.
  connection_.exec("PRAGMA cache_size = -65536");
  // The state directory may be the only writable one.
  connection_.exec("PRAGMA temp_store = MEMORY");
  const int version = connection_.execAndGet("PRAGMA user_version").getInt();
  if (version >= 0 && version < kSchemaVersion) {
    connection_.exec(fmt::format(
        "BEGIN; {} {} {} {} {} {} PRAGMA user_version = {}; COMMIT",
        version == 1 ? kRenameVersion1Tables : "", version <= 1 ? kVersion2Schema : "",
        version == 1 ? kConvertVersion1Tables : "", version <= 2 ? kConvertVersion2Tables : "",
        version <= 3 ? kConvertVersion3Tables : "", kConvertVersion5Tables, kSchemaVersion));
  } else if (version != kSchemaVersion) {
    throw std::runtime_error{
        fmt::format("schema version is {}; expected {}", version, kSchemaVersion)};
  }
  connection_.exec(kUnversionedTables);
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) {
    throw std::system_error{errno, std::generic_category(), "stat"};
  }
  client_token_ = connection_.execAndGet("SELECT value FROM identity").getInt64() ^ status.st_ino;
}

SQLite::Statement& Database::prepare_statement(const char* sql) {
  if (!std::exchange(is_in_transaction_, true)) {
    connection_.exec("BEGIN");
  }
  SQLite::Statement& statement = statements_.try_emplace(sql, connection_, sql).first->second;
  statement.reset();
  return statement;
}

Result<> Database::commit() {
  if (is_in_transaction_) {
    execute_statement("COMMIT");
    is_in_transaction_ = false;
  }
  if (error_) {
    return make_error("cannot update {}: {}", connection_.getFilename(), *error_);
  }
  return {};
}

std::string encode_fields(const Message& fields) {
  std::string text;
  for (const auto& [tag, value] : fields) {
    // Only a data field can contain the delimiter, and the adapter uses the value of none.
    text += fmt::format("{}={}{}", static_cast<int>(tag),
                        value.substr(0, value.find(kFieldDelimiter)), kFieldDelimiter);
  }
  return text;
}

Message decode_fields(const std::string& text) {
  Message fields;
  for (std::size_t offset = 0, end = 0;
       (end = text.find(kFieldDelimiter, offset)) != std::string::npos; offset = end + 1) {
    int tag = 0;
    const char* const equal_sign = std::from_chars(&text[offset], &text[end], tag).ptr;
    fields.emplace(Tag{tag}, std::string{std::min(equal_sign + 1, &text[end]), &text[end]});
  }
  return fields;
}

}  // namespace kestrel::fix

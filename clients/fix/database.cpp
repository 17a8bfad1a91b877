#include "fix/database.h"
#include "core/directory.h"

namespace kestrel::fix {
namespace {

constexpr int kSchemaVersion = 1;

// The columns of `orders` after `update_day` are those of visit_columns in login_store.cpp.
constexpr const char* kSchema = R"(
  CREATE TABLE logins (
    username PRIMARY KEY, next_outbound, next_inbound, next_order_id, report_count,
    unknown_order_day, execution_cursor) WITHOUT ROWID;
  CREATE TABLE messages (
    username, sequence_number, text, PRIMARY KEY (username, sequence_number)) WITHOUT ROWID;
  CREATE TABLE orders (
    username, update_day, chain_id, status, symbol, side, open_quantity, executed_quantity,
    reported_quantity, reported_notional, cancel_client_order_id,
    order_id, client_order_id, quantity, price, time_in_force,
    new_order_id, new_client_order_id, new_quantity, new_price, new_time_in_force,
    PRIMARY KEY (username, chain_id)) WITHOUT ROWID;
  CREATE INDEX open_orders ON orders (username, chain_id) WHERE open_quantity > 0;
  CREATE TABLE requests (
    username, client_order_id, order_id, chain_id,
    PRIMARY KEY (username, client_order_id)) WITHOUT ROWID;
  CREATE INDEX requests_by_order_id ON requests (username, order_id, chain_id);
)";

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
  const int version = connection_.execAndGet("PRAGMA user_version").getInt();
  if (version == 0) {
    connection_.exec(
        fmt::format("BEGIN; {} PRAGMA user_version = {}; COMMIT", kSchema, kSchemaVersion));
  } else if (version != kSchemaVersion) {
    throw std::runtime_error{
        fmt::format("schema version is {}; expected {}", version, kSchemaVersion)};
  }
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

}  // namespace kestrel::fix

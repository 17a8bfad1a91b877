#pragma once

#include <SQLiteCpp/SQLiteCpp.h>

#include <filesystem>
#include <map>
#include <memory>
#include <optional>

#include "core/bytes.h"
#include "core/result.h"
#include "core/time.h"
#include "fix/engine/message.h"

namespace kestrel::fix {

/// Convert fields to and from a column's text. No value may be a data field.
[[nodiscard]] std::string encode_fields(const Message& fields);
[[nodiscard]] Message decode_fields(const std::string& text);

/// The adapter's SQLite file. All statements between two commits form one transaction. A failure
/// is permanent and is returned by `commit`, which precedes all output.
class Database {
 public:
  enum class Durability : std::uint8_t {
    kFsync,
    kWrite,  // Survives a process crash, but not a power loss.
  };

  /// Creates the directory and file if necessary, locks the file, and migrates an older schema.
  [[nodiscard]] static Result<std::unique_ptr<Database>> open(
      const std::filesystem::path& directory, Durability durability);

  /// Calls `read_row` with the statement for each result row. `sql` has static storage duration.
  void query_rows(const char* sql, const auto& read_row, const auto&... parameters) {
    if (error_) {
      return;
    }
    try {
      SQLite::Statement& statement = prepare_statement(sql);
      [[maybe_unused]] int index = 0;
      (bind_parameter(statement, ++index, parameters), ...);
      while (statement.executeStep()) {
        read_row(statement);
      }
    } catch (const SQLite::Exception& error) {
      error_ = error.what();
    }
  }

  void execute_statement(const char* sql, const auto&... parameters) {
    query_rows(sql, [](const SQLite::Statement&) {}, parameters...);
  }

  [[nodiscard]] Result<> commit();

  /// Identifies this file at the gateways. Each copy allocates its own UserRefNums, so the token
  /// depends on the inode number.
  [[nodiscard]] std::uint64_t get_client_token() const { return client_token_; }

 private:
  Database(const std::filesystem::path& path, Durability durability);

  SQLite::Statement& prepare_statement(const char* sql);

  template <typename Value>
  static void bind_parameter(SQLite::Statement& statement, int index, const Value& value) {
    if constexpr (std::is_same_v<Value, std::string>) {
      statement.bind(index, value);
    } else if constexpr (std::is_same_v<Value, Message>) {
      statement.bind(index, encode_fields(value));
    } else if constexpr (std::is_same_v<Value, WallTime>) {
      statement.bind(index, value.time_since_epoch().count());
    } else if constexpr (std::is_same_v<Value, Bytes>) {
      statement.bind(index, value.data(), static_cast<int>(value.size()));
    } else {
      statement.bind(index, static_cast<std::int64_t>(value));
    }
  }

  SQLite::Database connection_;
  std::map<const char*, SQLite::Statement> statements_;
  std::uint64_t client_token_ = 0;
  bool is_in_transaction_ = false;
  std::optional<std::string> error_;
};

/// Assigns the leading columns of the current row to `values`.
void read_columns(SQLite::Statement& row, auto&... values) {
  int index = 0;
  const auto read_column = [&]<typename Value>(Value& value) {
    if constexpr (std::is_same_v<Value, std::string>) {
      value = row.getColumn(index++).getString();
    } else if constexpr (std::is_same_v<Value, Message>) {
      value = decode_fields(row.getColumn(index++).getString());
    } else if constexpr (std::is_same_v<Value, WallTime>) {
      value = WallTime{Duration{row.getColumn(index++).getInt64()}};
    } else {
      value = static_cast<Value>(row.getColumn(index++).getInt64());
    }
  };
  (read_column(values), ...);
}

}  // namespace kestrel::fix

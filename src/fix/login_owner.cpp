#include "fix/login_owner.h"

#include <spdlog/spdlog.h>

#include "core/password.h"
#include "fix/session_store.h"

namespace kestrel::fix {
namespace {

/// It has 24 bits, so that millions of passwords fit it, and the file reveals none.
int compute_password_tag(const LogonCredentials& credentials) {
  const PasswordHash hash = hash_password({}, pad_text<Username>(credentials.username).value(),
                                          pad_text<Password>(credentials.password).value());
  return hash[0] << 16 | hash[1] << 8 | hash[2];
}

/// Returns whether the stored rows are of another generation, and of none of `account_ids`.
bool has_only_other_accounts(Database& database, const std::string& username, int generation,
                             std::span<const AccountId> account_ids) {
  bool has_other_account = false;
  bool has_own_account = false;
  database.query_rows(
      "SELECT account_id, generation FROM logins WHERE username >= ?1 AND username < ?1 || '!'",
      [&](SQLite::Statement& row) {
        AccountId account_id{};
        int stored_generation = 0;
        read_columns(row, account_id, stored_generation);
        has_own_account |=
            stored_generation == generation || std::ranges::count(account_ids, account_id) > 0;
        has_other_account |= account_id != kNoAccount;
      },
      username);
  return has_other_account && !has_own_account;
}

void delete_login_rows(Database& database, const std::string& username) {
  // An account's rows have the username "USERNAME ID".
  for (const char* sql :
       {"DELETE FROM logins WHERE username >= ?1 AND username < ?1 || '!'",
        "DELETE FROM orders WHERE username >= ?1 AND username < ?1 || '!'",
        "DELETE FROM requests WHERE username >= ?1 AND username < ?1 || '!'",
        "DELETE FROM executions WHERE username >= ?1 AND username < ?1 || '!'",
        "DELETE FROM suspended_symbols WHERE username >= ?1 AND username < ?1 || '!'",
        "DELETE FROM deferred_messages WHERE username >= ?1 AND username < ?1 || '!'",
        "DELETE FROM messages WHERE username = ?",
        "UPDATE sessions SET acknowledged_number = next_outbound - 1 WHERE username = ?"}) {
    database.execute_statement(sql, username);
  }
}

}  // namespace

void claim_stored_login(Database& database, const LogonCredentials& credentials, int generation,
                        std::span<const AccountId> account_ids) {
  const std::string& username = credentials.username;
  const int password_tag = compute_password_tag(credentials);
  // Version 0.4.0 ignores this table, so it needs no schema version.
  database.execute_statement(
      "CREATE TABLE IF NOT EXISTS login_owners (username PRIMARY KEY, password_tag) "
      "WITHOUT ROWID");
  std::optional<int> stored_tag;
  database.query_rows(
      "SELECT password_tag FROM login_owners WHERE username = ?",
      [&](SQLite::Statement& row) { read_columns(row, stored_tag.emplace()); }, username);
  if (stored_tag == password_tag) {
    return;
  }
  if (has_only_other_accounts(database, username, generation, account_ids)) {
    spdlog::warn("deleting the stored state of {}, which may be another login's", username);
    delete_login_rows(database, username);
    SessionStore{database, username}.push_report(
        make_news(kHistoryUnavailable,
                  "the stored reports of an earlier generation may be another login's, and are "
                  "deleted; reconcile with the trade export"));
  }
  database.execute_statement("REPLACE INTO login_owners VALUES (?, ?)", username, password_tag);
}

}  // namespace kestrel::fix

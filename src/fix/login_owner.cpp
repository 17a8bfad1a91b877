#include "fix/login_owner.h"

#include <spdlog/spdlog.h>

#include "client/execution_attribution.h"
#include "core/password.h"
#include "fix/login_store.h"
#include "fix/session_store.h"

namespace kestrel::fix {
namespace {

/// It has 24 bits, so that millions of passwords fit it, and the file reveals none.
int compute_password_tag(const LogonCredentials& credentials) {
  const PasswordHash hash = hash_password({}, pad_text<Username>(credentials.username).value(),
                                          pad_text<Password>(credentials.password).value());
  return hash[0] << 16 | hash[1] << 8 | hash[2];
}

/// Decides for rows or `grants` without the login's generation, as release 0.4.0 leaves them.
bool may_have_foreign_rows(Database& database, const std::string& username,
                           std::span<const soup::Grant> grants) {
  int newest_generation = kUnknownGeneration;
  bool has_other_account = false;
  bool has_own_account = false;
  database.query_rows(
      "SELECT account_id, generation FROM logins WHERE username >= ?1 AND username < ?1 || '!'",
      [&](SQLite::Statement& row) {
        AccountId account_id{};
        int generation = 0;
        read_columns(row, account_id, generation);
        newest_generation = std::max(newest_generation, generation);
        has_own_account |=
            generation == get_counter_generation(to_underlying(grants.front().epoch)) ||
            std::ranges::count(grants, account_id, &soup::Grant::account_id) > 0;
        has_other_account |= account_id != kNoAccount;
      },
      username);
  const bool is_login_newer = newest_generation != kUnknownGeneration &&
                              grants.front().login_generation > newest_generation;
  return is_login_newer || (has_other_account && !has_own_account);
}

void delete_login_rows(Database& database, const std::string& username) {
  // An OrderID is the username and a UserRefNum, so their series continues.
  if (const OrderId order_id = StoredLogin::load_rows(database, username).next_order_id;
      order_id < kMaxRestartedOrderId) {
    database.execute_statement("REPLACE INTO deleted_logins VALUES (?, ?)", username, order_id);
  }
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

void claim_stored_login(Database& database, const LogonCredentials& credentials,
                        std::span<const soup::Grant> grants) {
  const std::string& username = credentials.username;
  // Version 0.4.0 ignores this table, so it needs no schema version.
  database.execute_statement(
      "CREATE TABLE IF NOT EXISTS login_owners (username PRIMARY KEY, password_tag, "
      "login_generation) WITHOUT ROWID");
  int stored_tag = -1;
  int stored_generation = kUnknownGeneration;
  database.query_rows(
      "SELECT password_tag, login_generation FROM login_owners WHERE username = ?",
      [&](SQLite::Statement& row) { read_columns(row, stored_tag, stored_generation); }, username);
  const int password_tag = compute_password_tag(credentials);
  const std::optional<int> generation = grants.front().login_generation;
  if (stored_tag == password_tag && generation.value_or(stored_generation) == stored_generation) {
    return;
  }
  if (generation && stored_generation != kUnknownGeneration
          ? generation != stored_generation
          : stored_tag != password_tag && may_have_foreign_rows(database, username, grants)) {
    stored_generation = kUnknownGeneration;
    spdlog::warn("deleting the stored state of {}, which may be another login's", username);
    delete_login_rows(database, username);
    SessionStore{database, username}.push_report(
        make_news(kHistoryUnavailable,
                  "the stored reports of an earlier generation may be another login's, and are "
                  "deleted; reconcile with the trade export"));
  }
  database.execute_statement("REPLACE INTO login_owners VALUES (?, ?, ?)", username, password_tag,
                             generation.value_or(stored_generation));
}

}  // namespace kestrel::fix

#include "fix/session_store.h"

#include <algorithm>
#include <utility>

namespace kestrel::fix {
namespace {

constexpr int kMaxDeletedRowCount = 512;
// The `queue` of reports in `deferred_messages`. A row without a `time` has a whole sent message.
constexpr int kReportQueue = 2;
constexpr int kHeldReportQueue = 8;
constexpr const char* kUnsentMarker = "N";  // PossResend of a queued report that was never sent.

}  // namespace

SessionStore::SessionStore(Database& database, std::string username)
    : database_{database}, username_{std::move(username)} {
  database_.query_rows(
      "SELECT next_outbound, next_inbound, acknowledged_number FROM sessions WHERE username = ?",
      [&](SQLite::Statement& row) {
        read_columns(row, numbers_.next_outbound, numbers_.next_inbound, numbers_.acknowledged);
      },
      username_);
  saved_numbers_ = numbers_;
  last_report_number_ = numbers_.next_outbound - 1;
  has_queued_reports_ = query_queued_reports();
}

void SessionStore::save_state() {
  if (std::exchange(saved_numbers_, numbers_) != numbers_) {
    database_.execute_statement("REPLACE INTO sessions VALUES (?, ?, ?, ?)", username_,
                                numbers_.next_outbound, numbers_.next_inbound,
                                numbers_.acknowledged);
  }
}

void SessionStore::append_message(const std::string& text, bool is_report) {
  const int number = numbers_.next_outbound++;
  database_.execute_statement("REPLACE INTO messages VALUES (?, ?, ?)", username_, number, text);
  if (is_report) {
    last_report_number_ = number;
  } else if (!has_unacknowledged_reports()) {
    numbers_.acknowledged = number;  // So a reset does not copy an idle session's Heartbeats.
  }
}

std::map<int, std::string> SessionStore::load_messages(int first_number, int last_number) {
  std::map<int, std::string> messages;
  database_.query_rows(
      "SELECT text, sequence_number FROM messages "
      "WHERE username = ? AND sequence_number BETWEEN ? AND ?",
      [&](SQLite::Statement& row) { read_columns(row, messages[row.getColumn(1).getInt()]); },
      username_, first_number, last_number);
  return messages;
}

void SessionStore::acknowledge_messages(int number) {
  numbers_.acknowledged = number >= last_report_number_ ? numbers_.next_outbound - 1 : number;
}

/// The old messages stay for now. None can be resent, because each number is saved before its use.
void SessionStore::reset_session(int first_held_number) {
  if (has_unacknowledged_reports()) {
    // Parsing would block every other login, so pop_report does it.
    database_.execute_statement(
        "WITH RECURSIVE numbers(number) AS "
        "(SELECT ?3 + 1 UNION ALL SELECT number + 1 FROM numbers WHERE number < ?4) "
        "INSERT INTO deferred_messages SELECT "
        "(SELECT ifnull(min(position), 0) FROM deferred_messages) - 1 - (?4 - number), ?1, "
        "iif(number < ?5, ?2, ?6), text, NULL "
        "FROM numbers LEFT JOIN messages ON username = ?1 AND sequence_number = number",
        username_, kReportQueue, numbers_.acknowledged, last_report_number_, first_held_number,
        kHeldReportQueue);
    has_queued_reports_ = query_queued_reports();
  }
  numbers_ = {};
  last_report_number_ = 0;
  may_have_expired_messages_ = true;
}

void SessionStore::release_held_reports() {
  database_.execute_statement(
      "UPDATE deferred_messages SET queue = ? WHERE username = ? AND queue = ?", kReportQueue,
      username_, kHeldReportQueue);
  has_queued_reports_ = query_queued_reports();
}

std::size_t SessionStore::push_report(Message report) {
  report.emplace(Tag::kPossResend, kUnsentMarker);
  const std::string text = encode_fields(report);
  database_.execute_statement("INSERT INTO deferred_messages VALUES (NULL, ?, ?, ?, 0)", username_,
                              kReportQueue, text);
  has_queued_reports_ = true;
  return text.size();
}

Message SessionStore::pop_report() {
  Message report;
  const auto read_report = [&](SQLite::Statement& row) {
    const std::string text = row.getColumn(0).getString();
    if (!row.isColumnNull(1)) {
      report = decode_fields(text);
    } else if (report = parse_stored_message(text); report.empty()) {
      report = make_lost_message_news();
    } else if (is_session_message(text)) {
      report.clear();
    }
  };
  database_.query_rows(
      "DELETE FROM deferred_messages WHERE position = (SELECT min(position) FROM deferred_messages "
      "WHERE username = ? AND queue = ?) RETURNING fields, time",
      read_report, username_, kReportQueue);
  has_queued_reports_ = query_queued_reports();
  if (!report.empty() && report.emplace(Tag::kPossResend, "Y").first->second == kUnsentMarker) {
    report.erase(Tag::kPossResend);
  }
  return report;
}

bool SessionStore::query_queued_reports() {
  bool has_row = false;
  database_.query_rows(
      "SELECT 1 FROM deferred_messages WHERE username = ? AND queue = ? LIMIT 1",
      [&](SQLite::Statement&) { has_row = true; }, username_, kReportQueue);
  return has_row;
}

void SessionStore::delete_expired_messages() {
  may_have_expired_messages_ = false;
  database_.query_rows(
      "DELETE FROM messages WHERE username = ?1 AND sequence_number IN (SELECT sequence_number "
      "FROM messages WHERE username = ?1 AND sequence_number >= ?2 LIMIT ?3) RETURNING 1",
      [&](SQLite::Statement&) { may_have_expired_messages_ = true; }, username_,
      numbers_.next_outbound, kMaxDeletedRowCount);
}

Message parse_stored_message(const std::string& text) {
  if (parse_message(text).empty()) {
    return {};
  }
  Message fields = decode_fields(text);  // Unlike parse_message, it keeps the Text of a News.
  for (const Tag tag : {Tag::kBeginString, Tag::kBodyLength, Tag::kMsgSeqNum, Tag::kCheckSum}) {
    fields.erase(tag);
  }
  return fields;
}

Message make_lost_message_news() {
  return make_news("message_lost",
                   "a stored message is corrupt; reconcile with Order Status and the trade export");
}

}  // namespace kestrel::fix

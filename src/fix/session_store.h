#pragma once

#include <algorithm>
#include <climits>
#include <map>
#include <string>

#include "fix/database.h"

namespace kestrel::fix {

/// The stored state of one login's FIX session: its sequence numbers, its sent messages, and the
/// reports that wait for a MsgSeqNum. Constructing it writes nothing; only one instance for a login
/// may write. Every method but reset_session does a bounded amount of work.
class SessionStore {
 public:
  SessionStore(Database& database, std::string username);

  [[nodiscard]] const std::string& get_username() const { return username_; }
  [[nodiscard]] int get_next_inbound_number() const { return numbers_.next_inbound; }
  void set_next_inbound_number(int number) { numbers_.next_inbound = number; }
  [[nodiscard]] int get_next_outbound_number() const { return numbers_.next_outbound; }

  /// Stores `text`, which has the next outbound number.
  void append_message(const std::string& text, bool is_report);
  /// Returns the texts by MsgSeqNum. The range is inclusive.
  [[nodiscard]] std::map<int, std::string> load_messages(int first_number, int last_number);

  /// The client has processed every message through `number`.
  void acknowledge_messages(int number);
  /// The client has asked for the messages from `number` on.
  void withdraw_acknowledgment(int number) {
    numbers_.acknowledged = std::min(numbers_.acknowledged, number - 1);
  }
  /// Counts only the messages through `last_number`.
  [[nodiscard]] bool has_unacknowledged_reports(int last_number = INT_MAX) const {
    return std::min(last_report_number_, last_number) > numbers_.acknowledged;
  }
  /// Restarts both sequences, and puts the unacknowledged reports at the front of the queue.
  /// Those from `first_held_number` on join it only at release_held_reports.
  void reset_session(int first_held_number = INT_MAX);
  void release_held_reports();

  /// Returns the size of the queue's new entry.
  std::size_t push_report(Message report);
  /// Removes the first entry of the queue. A report that has been sent before has PossResend.
  /// Returns an empty message if the entry is no report, or if the queue is empty.
  [[nodiscard]] Message pop_report();
  [[nodiscard]] bool has_queued_reports() const { return has_queued_reports_; }

  /// Deletes some of the messages from before a reset.
  void delete_expired_messages();
  [[nodiscard]] bool may_have_expired_messages() const { return may_have_expired_messages_; }

  /// Writes the sequence numbers, if they have changed. Must precede every commit.
  void save_state();

 private:
  struct SequenceNumbers {
    int next_outbound = 1;
    int next_inbound = 1;
    int acknowledged = 0;  // The client has processed every report through this one.

    bool operator==(const SequenceNumbers&) const = default;
  };

  [[nodiscard]] bool query_queued_reports();

  Database& database_;
  std::string username_;
  SequenceNumbers numbers_;
  SequenceNumbers saved_numbers_;
  int last_report_number_ = 0;  // An upper bound until this instance has stored a report.
  bool has_queued_reports_ = false;
  bool may_have_expired_messages_ = true;
};

inline constexpr const char* kHistoryUnavailable = "history_unavailable";  // A News's Headline.

/// Returns the fields of a stored message without those that belong to one transmission, other than
/// SendingTime. Returns an empty message if `text` is corrupt.
[[nodiscard]] Message parse_stored_message(const std::string& text);

/// Returns the News that stands for a stored message that is corrupt or missing.
[[nodiscard]] Message make_lost_message_news();

}  // namespace kestrel::fix

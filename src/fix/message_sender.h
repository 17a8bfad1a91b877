#pragma once

#include <string>

#include "fix/adapter_context.h"
#include "fix/session_store.h"

namespace kestrel::fix {

/// Reports and resends pause at this much unwritten output.
inline constexpr std::size_t kReportPauseSize = 4 << 20;

/// The outbound half of a FIX session. A report gets its MsgSeqNum only when the client can receive
/// it; until then it waits in the store's queue, which outlasts the connection and every reset.
class MessageSender {
 public:
  enum class State : std::uint8_t {
    kQueuingReports,  // Only session messages are sent.
    kOpen,
    kClosed,  // Session messages are stored, but not written.
  };

  /// Appends the encoded messages to `output`.
  MessageSender(AdapterContext& context, SessionStore& store, std::string& output)
      : context_{context}, store_{store}, output_{output} {}

  /// kClosed also abandons a resend.
  void set_state(State state);

  /// Sends a message of the session layer. Requires that no resend is in progress.
  void send_session_message(Message message) { send_message(std::move(message), false); }
  /// Sends an application message, or queues it unless is_ready.
  void send_report(const Message& report);
  /// Returns whether a report would be sent at once.
  [[nodiscard]] bool is_ready() const { return can_send_reports() && !store_.has_queued_reports(); }

  [[nodiscard]] bool has_queued_reports() const { return store_.has_queued_reports(); }
  /// Returns the bytes of all reports that this instance has queued.
  [[nodiscard]] std::size_t get_queued_size() const { return queued_size_; }

  /// Resends the first slice of the inclusive range, whatever the size of the output.
  void start_resend(int first_number, int last_number);
  [[nodiscard]] bool is_resending() const { return next_resend_number_ <= last_resend_number_; }

  /// Continues the resend, or else sends queued reports.
  void send_slice();
  [[nodiscard]] bool has_pending_work() const;
  [[nodiscard]] MonotonicTime get_last_output_time() const { return last_output_time_; }

 private:
  [[nodiscard]] bool can_send_reports() const {
    return state_ == State::kOpen && !is_resending() && output_.size() < kReportPauseSize;
  }
  void send_message(Message message, bool is_report);
  void resend_slice();
  void resend_message(Message message, int number);
  /// Adds the standard header to `message`, and returns its text.
  std::string write_message(Message message, int number);

  AdapterContext& context_;
  SessionStore& store_;
  std::string& output_;
  State state_ = State::kQueuingReports;
  int next_resend_number_ = 1;
  int last_resend_number_ = 0;
  std::size_t queued_size_ = 0;
  MonotonicTime last_output_time_;
};

}  // namespace kestrel::fix

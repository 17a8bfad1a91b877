#pragma once

#include <cstdint>
#include <utility>

namespace kestrel::gateway {

/// The trading day as one client knows it. The start of day frees every order id, so the client is
/// told of it only after the previous day's last request and report.
class SessionDay {
 public:
  void on_login(std::uint32_t day_number) { day_number_ = day_number; }
  /// Returns false, and no start becomes due, if the stream has skipped a day. A client derives the
  /// number by counting starts.
  [[nodiscard]] bool on_market_open(std::uint32_t day_number) {
    const bool is_next = day_number <= std::exchange(day_number_, day_number) + 1;
    is_start_due_ |= is_next;
    return is_next;
  }
  void on_start_reported(std::uint64_t sequence_number) {
    is_start_due_ = false;
    start_sequence_number_ = sequence_number;
  }
  void set_previous_input(bool has_input) { has_previous_input_ = has_input; }

  /// The stream has started a day, but the client has not been told. Its accounts approve nothing.
  [[nodiscard]] bool is_start_due() const { return is_start_due_; }
  /// Returns whether the client's next packet counts as sent before the market open.
  [[nodiscard]] bool has_previous_input() const { return has_previous_input_; }
  /// A client resends its unanswered requests after a resume, so it must have seen the start.
  [[nodiscard]] bool can_resume_at(std::uint64_t sequence_number) const {
    return !is_start_due_ && sequence_number > start_sequence_number_;
  }

 private:
  bool is_start_due_ = false;
  bool has_previous_input_ = false;
  std::uint32_t day_number_ = 0;
  std::uint64_t start_sequence_number_ = 0;  // Of the newest day roll's System Event.
};

}  // namespace kestrel::gateway

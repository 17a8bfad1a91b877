#pragma once

#include <optional>

#include "fix/logon.h"
#include "fix/order_tracker.h"

namespace kestrel::fix {

/// Returns whether `request` has PossDupFlag or PossResend.
[[nodiscard]] bool is_resend(const Message& request);

/// Returns whether `request` is a resend that was first sent before `time`. It reached the adapter
/// at or after `arrival_time`. The offset of the client's clock has no effect.
[[nodiscard]] bool is_resend_from_before(const Message& request, WallTime arrival_time,
                                         WallTime time);

/// Finds the trading day for which the client of one connection sent a request. A client sends
/// what follows the Logon answer, or its answer to a TestRequest, after the adapter sent those. So
/// each confirms the day that was then open or next to open, whatever the clocks and delays.
class DayConfirmer {
 public:
  /// `now` refers to the caller's current time.
  DayConfirmer(LoginStore& store, const OrderTracker& tracker, const ClockReading& now)
      : confirmation_{store.get_day_confirmation()},
        offsets_{store.get_client_clock_offsets()},
        own_store_{store},
        store_{&store},
        tracker_{&tracker},
        now_{now} {}

  /// Takes the market's day from another account. The confirmation stays in the first store.
  void follow_account(const LoginStore& store, const OrderTracker& tracker);
  /// Returns whether the followed account has the market's day.
  [[nodiscard]] bool is_current() const { return tracker_->is_current(); }

  /// Takes each Logon, also a reset within the session.
  void on_logon(const Logon& logon);
  /// No message from the MsgSeqNum `first_number` on has arrived before the first Logon's answer.
  void on_early_input_end(int first_number);
  void on_test_request_sent();
  void on_test_request_answered(int answer_number);
  /// Takes the answer to the newest TestRequest as soon as it arrives, also out of sequence.
  void on_test_answer_seen(const Message& heartbeat);
  /// Takes each request and Heartbeat in sequence, before it is judged.
  void on_message(const Message& message);
  /// Must follow each slice of the tracker.
  void on_tracker_slice();

  [[nodiscard]] bool needs_test_request() const;
  /// Returns whether only timestamps can date the message with the MsgSeqNum `number`, and no later
  /// answer to a TestRequest has shown the client's clock.
  [[nodiscard]] bool lacks_clock_sample(int number) const;
  /// Returns whether `request` is a resend that may have been first sent before the last close.
  /// `arrival_time` is as in is_resend_from_before.
  [[nodiscard]] bool is_stale_resend(const Message& request, WallTime arrival_time) const;
  /// Returns std::nullopt if `request` may be of an earlier day than the stored one.
  [[nodiscard]] std::optional<std::uint32_t> find_request_day(const Message& request,
                                                              WallTime arrival_time) const;

 private:
  /// What the SendingTimes since a confirmation show of the client's clock, whatever their delays.
  struct ClientClock {
    WallTime first_time;    // Follows the close before the confirmed day.
    Duration max_offset{};  // From the adapter's monotonic clock.
  };

  /// The client's clock when it answered a TestRequest.
  struct ClockSample {
    int number = 0;         // The answer's MsgSeqNum.
    Duration max_offset{};  // From the adapter's monotonic clock.
  };

  void record_sending_time(WallTime time);
  void update_offsets();
  [[nodiscard]] bool has_previous_day() const {
    return offsets_.previous_day_milliseconds != ClientClockOffsets::kUnknown;
  }
  /// Returns the highest offset from the adapter's wall clock that the client's clock showed on the
  /// login's previous day. Without one, a long close gives a value that serves as well: no
  /// request of an earlier day has a time after the day's start plus the result.
  [[nodiscard]] std::optional<Duration> find_previous_day_offset() const;
  /// Returns whether `request` may be of an earlier day, from before a step of the client's clock
  /// that precedes the login's first message.
  [[nodiscard]] bool may_precede_unseen_step(const Message& request) const;
  /// Returns whether a later sample shows that `request` was first sent after the day's start.
  [[nodiscard]] bool follows_day_start(const Message& request, int number) const;
  [[nodiscard]] WallTime get_day_start_time() const { return tracker_->get_day_start_time(now_); }
  void apply_logon_answer();
  /// Returns the day that is open or next to open. Requires a current tracker.
  [[nodiscard]] TradingDay get_target_day() const;
  [[nodiscard]] bool is_confirmed(TradingDay day) const;

  DayConfirmation& confirmation_;
  ClientClockOffsets& offsets_;
  const LoginStore& own_store_;  // It has the two members above.
  const LoginStore* store_;
  const OrderTracker* tracker_;
  const ClockReading& now_;
  std::optional<int> first_number_after_logon_;  // Until the answer's day is known.
  std::optional<TradingDay> requested_day_;      // Of the outstanding TestRequest.
  MonotonicTime test_request_time_;
  MonotonicTime min_sending_time_;  // Of the client's next message: it has read what was sent then.
  std::optional<ClientClock> client_clock_;
  std::optional<ClockSample> clock_sample_;
  std::optional<std::int64_t> unstored_milliseconds_;  // An offset whose day is not yet known.
  WallTime logon_sending_time_;                        // Of the newest Logon.
  bool has_logon_ = false;
  bool has_own_confirmation_ = false;  // The stored one is not merely of an earlier connection.
};

}  // namespace kestrel::fix

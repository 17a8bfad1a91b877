#pragma once

#include <algorithm>
#include <optional>
#include <span>

#include "core/time.h"
#include "fix/engine/message.h"

namespace kestrel::fix {

/// What is known about one read from a client's socket.
struct SocketRead {
  MonotonicTime time;
  /// The kernel's timestamp. It merges unread segments, and keeps only the newest one's.
  WallTime receive_time;
  bool is_full = false;  // It filled the read buffer, so flow control may be delaying the client.
  bool has_trailing_input = false;  // A partial message or a FIN follows the last message.
};

/// Finds the earliest time at which each message of a connection can have arrived, or would have
/// without flow control or a stall in the network. A constant offset of the client's clock has no
/// effect on the result.
///
/// The kernel's timestamp is exact for the last message of a read, except in a backlog. Any other
/// message is dated from such a one by the difference of their SendingTimes. A message that took
/// longer than the fastest recent one is dated earlier by the difference.
///
/// Timestamps alone cannot separate a delay from a step of the client's clock, or from the offset
/// of its first message. Around either, messages also get a `min_sending_time`. See ClockProbe.
class ArrivalEstimator {
 public:
  /// A full read shows a backlog if the socket has not been found empty for this long.
  static constexpr Duration kMinBacklogAge = 100ms;
  /// For this long after a backlog, an empty socket does not prove an empty send buffer.
  static constexpr Duration kBacklogTimeout = 5s;
  /// A network delay that all messages have for this long counts as a change of the clock offset.
  static constexpr Duration kOffsetWindow = 1min;

  /// A smaller change of the offset, beyond the resolution of SendingTime, leaves it certain.
  static constexpr Duration kMinOffsetChange = 250ms;
  /// The session layer refuses a SendingTime that is further from the adapter's clock.
  static constexpr Duration kMaxClockOffset = 2min;
  /// A Logon's SendingTime may be that much behind, and its client's clock that much ahead.
  static constexpr Duration kMaxLogonDelay = 2 * kMaxClockOffset;

  explicit ArrivalEstimator(ClockReading connect_time)
      : empty_time_{connect_time},
        last_drain_time_{connect_time.monotonic},
        min_sending_time_{connect_time.wall - kMaxLogonDelay} {}

  /// The socket had no unread input at some time after `now`.
  void on_socket_empty(ClockReading now);
  /// Sets every time of the messages that `read` completed.
  void set_arrival_times(const SocketRead& read, std::span<InboundMessage> messages);
  /// Returns the `arrival_time` of `message`, less any delay that later messages have revealed.
  [[nodiscard]] WallTime revise_arrival_time(const InboundMessage& message) const;
  /// Returns how much too early the last message may be dated, after an offset change or a backlog.
  [[nodiscard]] Duration get_last_delay() const { return last_delay_; }
  /// Returns the most by which the client's clock has been ahead, or 0 if it may be accurate.
  /// Unlike the reference for delays, no decrease of SendingTime lowers it.
  [[nodiscard]] Duration get_clock_offset() const;

 private:
  [[nodiscard]] SendingTime parse_sending_time(const InboundMessage& message) const;
  /// Records the message's clock offset, and returns `time` less the delay that this offset shows.
  WallTime subtract_network_delay(WallTime time, const SendingTime& sending_time,
                                  WallTime receive_time);
  /// Must precede subtract_network_delay, which records the message's clock offset.
  void detect_offset_change(const SendingTime& sending_time, const SocketRead& read);
  /// Returns Duration::min() before the first valid SendingTime.
  [[nodiscard]] Duration get_reference_offset() const {
    return std::max(window_clock_offset_, previous_window_clock_offset_);
  }
  void advance_offset_window(MonotonicTime read_time);

  ClockReading empty_time_;        // All input from before this has been read.
  MonotonicTime last_drain_time_;  // Unlike empty_time_, it advances before backlog_deadline_.
  MonotonicTime backlog_deadline_;
  /// The most by which SendingTime has exceeded the arrival time, since the last exact timestamp.
  std::optional<Duration> max_clock_offset_;
  /// The most by which SendingTime has exceeded the kernel's timestamp, in each of two windows.
  Duration window_clock_offset_ = Duration::min();
  Duration previous_window_clock_offset_ = Duration::min();
  std::optional<MonotonicTime> window_deadline_;
  WallTime last_sending_time_;
  WallTime last_arrival_time_;
  WallTime min_sending_time_;           // The last arrival time for which the offset was certain.
  MonotonicTime uncertainty_deadline_;  // The offset is uncertain until this.
  Duration last_delay_{};
  std::optional<Duration> connection_clock_offset_;  // The largest of all messages.
  bool has_fractions_ = false;                       // Some SendingTime was not a whole second.
};

}  // namespace kestrel::fix

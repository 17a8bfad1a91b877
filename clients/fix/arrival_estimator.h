#pragma once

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
/// without flow control. A constant offset of the client's clock has no effect on the result.
///
/// The kernel's timestamp is exact for the last message of a read, except in a backlog. Any other
/// message is dated from such a one by the difference of their SendingTimes.
class ArrivalEstimator {
 public:
  /// For this long after a full read, an empty socket does not prove an empty send buffer.
  static constexpr Duration kBacklogTimeout = 5s;

  explicit ArrivalEstimator(ClockReading connect_time) : empty_time_{connect_time} {}

  /// The socket had no unread input at some time after `now`.
  void on_socket_empty(ClockReading now);
  /// Sets `arrival_time`, `min_receive_time` and `read_time` of the messages that `read` completed.
  void set_arrival_times(const SocketRead& read, std::span<InboundMessage> messages);

 private:
  ClockReading empty_time_;  // All input from before this has been read.
  MonotonicTime backlog_deadline_;
  /// The most by which SendingTime has exceeded the arrival time, since the last exact timestamp.
  std::optional<Duration> max_clock_offset_;
};

}  // namespace kestrel::fix

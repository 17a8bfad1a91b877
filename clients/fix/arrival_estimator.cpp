#include "fix/arrival_estimator.h"

#include <algorithm>

namespace kestrel::fix {

void ArrivalEstimator::on_socket_empty(ClockReading now) {
  if (now.monotonic >= backlog_deadline_) {
    empty_time_ = now;
  }
}

void ArrivalEstimator::set_arrival_times(const SocketRead& read,
                                         std::span<InboundMessage> messages) {
  if (read.is_full) {
    backlog_deadline_ = read.time + kBacklogTimeout;
  }
  if (messages.empty()) {
    return;
  }
  const bool is_exact = read.time >= backlog_deadline_ && !read.has_trailing_input;
  std::optional<Duration> clock_offset;
  if (const SendingTime last = find_sending_time(messages.back().text); last.is_valid()) {
    clock_offset = last.time + last.resolution - read.receive_time;
  }
  // A timestamp that is too late gives too low an offset, which must not be the only one.
  if (is_exact || max_clock_offset_) {
    max_clock_offset_ = std::max(max_clock_offset_, clock_offset);
  }
  for (InboundMessage& message : messages) {
    WallTime time = empty_time_.wall;
    if (const SendingTime sending_time = find_sending_time(message.text);
        sending_time.is_valid() && max_clock_offset_) {
      time = std::max(time, sending_time.time - *max_clock_offset_);
    }
    message.arrival_time = std::min(time, read.receive_time);
    message.min_receive_time = empty_time_.monotonic;
    message.read_time = read.time;
  }
  if (is_exact) {
    messages.back().arrival_time = read.receive_time;
    max_clock_offset_ = clock_offset;  // The client's clock may drift or be set.
  }
}

}  // namespace kestrel::fix

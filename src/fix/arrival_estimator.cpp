#include "fix/arrival_estimator.h"

#include <algorithm>
#include <utility>

namespace kestrel::fix {
namespace {

// No delay makes SendingTime decrease. A smaller decrease may come from a client's threads.
constexpr Duration kMinClockStep = 1s;

std::optional<Duration> compute_max_clock_offset(const SendingTime& sending_time,
                                                 WallTime arrival_time) {
  if (!sending_time.is_valid()) {
    return std::nullopt;
  }
  return sending_time.time + sending_time.resolution - arrival_time;
}

/// `undelayed_time` is accurate to `resolution`. Only a clearly delayed message gets its lower
/// bound.
bool is_delayed(WallTime time, WallTime undelayed_time, Duration resolution) {
  return time - undelayed_time >= 2 * resolution;
}

bool is_significant(Duration offset_change, Duration resolution) {
  return std::chrono::abs(offset_change) >= ArrivalEstimator::kMinOffsetChange + 2 * resolution;
}

bool has_fraction(const InboundMessage& message) {
  return find_sending_time(message.text).time.time_since_epoch() % 1s != 0s;
}

}  // namespace

void ArrivalEstimator::on_socket_empty(ClockReading now) {
  last_drain_time_ = now.monotonic;
  if (now.monotonic >= backlog_deadline_) {
    empty_time_ = now;
  }
}

void ArrivalEstimator::set_arrival_times(const SocketRead& read,
                                         std::span<InboundMessage> messages) {
  if (read.is_full && read.time - last_drain_time_ >= kMinBacklogAge) {
    backlog_deadline_ = read.time + kBacklogTimeout;
  }
  if (messages.empty()) {
    return;
  }
  has_fractions_ = has_fractions_ || std::ranges::any_of(messages, has_fraction);
  const bool is_exact = read.time >= backlog_deadline_ && !read.is_full && !read.has_trailing_input;
  const auto clock_offset =
      compute_max_clock_offset(parse_sending_time(messages.back()), read.receive_time);
  // A timestamp that is too late gives too low an offset, which must not be the only one.
  if (!is_exact && !max_clock_offset_) {
    max_clock_offset_ =
        compute_max_clock_offset(parse_sending_time(messages.front()), empty_time_.wall);
  }
  max_clock_offset_ = std::max(max_clock_offset_, clock_offset);
  for (InboundMessage& message : messages) {
    WallTime time = is_exact && &message == &messages.back() ? read.receive_time : empty_time_.wall;
    if (const SendingTime sending_time = parse_sending_time(message);
        sending_time.is_valid() && max_clock_offset_) {
      time = std::max(time, sending_time.time - *max_clock_offset_);
      if (const Duration offset = sending_time.time - read.receive_time;
          offset <= kMaxClockOffset) {
        connection_clock_offset_ = std::max(connection_clock_offset_.value_or(offset), offset);
      }
      detect_offset_change(sending_time, read);
      time = subtract_network_delay(time, sending_time, read.receive_time);
    }
    message.arrival_time = last_arrival_time_ = std::min(time, read.receive_time);
    if (read.time < uncertainty_deadline_) {
      message.min_sending_time = min_sending_time_;
    } else {
      min_sending_time_ = message.arrival_time;
    }
  }
  if (is_exact) {
    max_clock_offset_ = clock_offset;  // The client's clock may drift or be set.
  }
  advance_offset_window(read.time);
}

WallTime ArrivalEstimator::revise_arrival_time(const InboundMessage& message) const {
  const SendingTime sending_time = parse_sending_time(message);
  if (!sending_time.is_valid() || get_reference_offset() == Duration::min()) {
    return message.arrival_time;
  }
  const WallTime undelayed_time = sending_time.time - get_reference_offset();
  return is_delayed(message.arrival_time, undelayed_time, sending_time.resolution)
             ? undelayed_time - sending_time.resolution
             : message.arrival_time;
}

Duration ArrivalEstimator::get_clock_offset() const {
  const Duration offset = std::max(connection_clock_offset_.value_or(0s), -kMaxClockOffset);
  return is_significant(offset, has_fractions_ ? 1ms : 1000ms) ? offset : 0s;
}

void ArrivalEstimator::detect_offset_change(const SendingTime& sending_time,
                                            const SocketRead& read) {
  const bool is_first = get_reference_offset() == Duration::min();
  const Duration delay =
      (is_first ? Duration{} : get_reference_offset()) - (sending_time.time - read.receive_time);
  const bool has_changed = is_significant(delay, sending_time.resolution);
  if (has_changed) {
    uncertainty_deadline_ = read.time + kBacklogTimeout;
  }
  last_delay_ = has_changed && !is_first ? std::max(delay, Duration{}) : Duration{};
  if (read.time < backlog_deadline_) {  // Only SendingTime dates the messages of a backlog.
    last_delay_ = std::max<Duration>(last_delay_, 2 * sending_time.resolution);
  }
}

SendingTime ArrivalEstimator::parse_sending_time(const InboundMessage& message) const {
  SendingTime sending_time = find_sending_time(message.text);
  if (sending_time.is_valid() && !has_fractions_) {
    sending_time.resolution = 1s;  // A client may pad whole seconds with ".000".
  }
  return sending_time;
}

WallTime ArrivalEstimator::subtract_network_delay(WallTime time, const SendingTime& sending_time,
                                                  WallTime receive_time) {
  // The clock has stepped back by at least this. Any larger change of the offset may be a delay.
  const Duration decrease =
      std::exchange(last_sending_time_, sending_time.time) - sending_time.time;
  for (Duration* offset : {&window_clock_offset_, &previous_window_clock_offset_}) {
    if (decrease > kMinClockStep && *offset != Duration::min()) {
      // Without the lower limit, repeated decreases would overflow.
      *offset = std::max(*offset - decrease, sending_time.time - receive_time);
    }
  }
  window_clock_offset_ = std::max(window_clock_offset_, sending_time.time - receive_time);
  const WallTime undelayed_time = sending_time.time - get_reference_offset();
  const Duration resolution = sending_time.resolution;
  const WallTime bound = is_delayed(time, undelayed_time, resolution) ? undelayed_time - resolution
                                                                      : undelayed_time + resolution;
  return std::min(time, std::max(last_arrival_time_, bound));
}

/// A window starts and ends with a read, so a single stall cannot delay all of its messages.
void ArrivalEstimator::advance_offset_window(MonotonicTime read_time) {
  if (!window_deadline_) {
    window_deadline_ = read_time + kOffsetWindow;
  } else if (read_time >= *window_deadline_) {
    previous_window_clock_offset_ = std::exchange(window_clock_offset_, Duration::min());
    window_deadline_.reset();
  }
}

}  // namespace kestrel::fix

#pragma once

#include <algorithm>
#include <optional>
#include <string>

#include "core/time.h"
#include "fix/engine/message.h"

namespace kestrel::fix {

/// A TestRequest that follows a start of day, at most once a day. Its answer shows the current
/// offset of the client's clock, and every later message is of that day whatever its SendingTime.
class ClockProbe {
 public:
  /// For a client that does not answer, SendingTime alone decides after this.
  static constexpr Duration kAnswerTimeout = 2s;

  /// Returns the TestRequest, which the caller must send.
  [[nodiscard]] Message start_probe(WallTime day_start_time, ClockReading now) {
    const std::string request_id = "clock-" + std::to_string(now.wall.time_since_epoch().count());
    pending_field_ = "\001112=" + request_id + "\001";
    day_start_time_ = day_start_time;
    request_time_ = now.wall;
    deadline_ = now.monotonic + kAnswerTimeout;
    return {{Tag::kMsgType, message_type::kTestRequest}, {Tag::kTestReqId, request_id}};
  }

  /// Takes each message when it is read. Dates none before a TestRequest that has been answered.
  void on_message(InboundMessage& message) {
    if (!pending_field_.empty() && message.text.find(pending_field_) != std::string::npos) {
      pending_field_.clear();
      answered_request_time_ = request_time_;
    }
    message.arrival_time = std::max(message.arrival_time, answered_request_time_);
    message.min_sending_time = std::max(message.min_sending_time, answered_request_time_);
  }

  void restart_timeout(MonotonicTime now) { deadline_ = now + kAnswerTimeout; }

  [[nodiscard]] bool has_started(WallTime day_start_time) const {
    return day_start_time_ == day_start_time;
  }
  /// Returns whether that day's TestRequest has been answered or has timed out.
  [[nodiscard]] bool has_finished(WallTime day_start_time, MonotonicTime now) const {
    return has_started(day_start_time) && (pending_field_.empty() || now >= deadline_);
  }

 private:
  std::optional<WallTime> day_start_time_;
  std::string pending_field_;  // The TestReqID field of the answer, until that is read.
  WallTime request_time_;
  WallTime answered_request_time_;
  MonotonicTime deadline_;
};

}  // namespace kestrel::fix

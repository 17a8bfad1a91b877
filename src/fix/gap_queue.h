#pragma once

#include <map>
#include <utility>

#include "fix/engine/message.h"

namespace kestrel::fix {

/// The messages that arrived ahead of a sequence gap.
class GapQueue {
 public:
  /// Returns whether to send a ResendRequest from `expected_number`. That request has no upper
  /// bound, so the client also resends the messages for which the queue has no capacity. A message
  /// with an empty text has already been processed.
  bool push_message(int number, int expected_number, bool is_resent, InboundMessage message) {
    if (number - expected_number <= kMaxDistance) {
      messages_.emplace(number, std::move(message));
    }
    // A resent message that is ahead reveals a new gap within the resend.
    if (expected_number <= last_requested_number_ &&
        (!is_resent || expected_number == first_requested_number_)) {
      return false;
    }
    first_requested_number_ = expected_number;
    last_requested_number_ = number - 1;
    return true;
  }

  /// Moves out the message with `expected_number`, and discards those before it.
  bool pop_message(int expected_number, InboundMessage& message) {
    const auto entry = messages_.erase(messages_.begin(), messages_.lower_bound(expected_number));
    if (entry == messages_.end() || entry->first != expected_number) {
      return false;
    }
    message = std::move(entry->second);
    messages_.erase(entry);
    return true;
  }

 private:
  static constexpr int kMaxDistance = 256;

  std::map<int, InboundMessage> messages_;
  int first_requested_number_ = 0;
  int last_requested_number_ = 0;
};

}  // namespace kestrel::fix

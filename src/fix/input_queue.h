#pragma once

#include <deque>

#include "fix/session_engine.h"

namespace kestrel::fix {

/// A connection's messages that its engine has yet to process.
class InputQueue {
 public:
  void push_message(InboundMessage message) {
    count_message(messages_.emplace_back(std::move(message)), 1);
  }

  void pop_message() {
    count_message(messages_.front(), -1);
    messages_.pop_front();
  }

  /// Passes the first message to `engine`. If that ends a sequence gap, the message that was
  /// waiting behind the gap becomes the first.
  void process_message(SessionEngine& engine) {
    InboundMessage& message = messages_.front();
    count_message(message, -1);
    engine.on_message(message);
    if (engine.pop_queued_message(message)) {
      count_message(message, 1);
    } else {
      messages_.pop_front();
      held_count_ -= held_count_ > 0 ? 1 : 0;
    }
  }

  /// Shows each message to `engine` once, without processing it.
  void hold_messages(SessionEngine& engine) {
    for (; held_count_ < messages_.size(); ++held_count_) {
      engine.on_held_message(messages_[held_count_]);
    }
  }

  [[nodiscard]] bool is_empty() const { return messages_.empty(); }
  [[nodiscard]] const InboundMessage& get_first_message() const { return messages_.front(); }
  [[nodiscard]] std::ptrdiff_t get_byte_count() const { return byte_count_; }
  [[nodiscard]] bool has_cancel() const { return cancel_count_ > 0; }
  [[nodiscard]] bool may_have_reduction() const { return possible_reduction_count_ > 0; }

 private:
  void count_message(const InboundMessage& message, int sign) {
    // The overhead is counted too, because a garbled message may have only a few bytes.
    byte_count_ += sign * static_cast<std::ptrdiff_t>(message.text.size() + sizeof(message));
    cancel_count_ += is_cancel_message(message.text) ? sign : 0;
    possible_reduction_count_ += may_reduce_orders(message.text) ? sign : 0;
  }

  std::deque<InboundMessage> messages_;
  std::ptrdiff_t byte_count_ = 0;
  std::ptrdiff_t cancel_count_ = 0;
  std::ptrdiff_t possible_reduction_count_ = 0;
  std::size_t held_count_ = 0;  // The leading messages that the engine has seen as held.
};

}  // namespace kestrel::fix

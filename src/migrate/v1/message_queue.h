#pragma once

#include <cstdint>
#include <cstring>
#include <new>

#include "core/bytes.h"
#include "core/checkpoint_writer.h"

namespace kestrel::v1 {

/// Outbound messages that the peer has not confirmed, addressed by byte offset. Its owner bounds
/// it.
class MessageQueue {
 public:
  template <WireValue Message>
  void push_message(const Message& message) {
    new (allocate_message<Message>()) Message{message};
  }

  /// Appends storage in which the caller must construct a message.
  template <WireValue Message>
  [[nodiscard]] void* allocate_message() {
    static_assert(sizeof(Message) % alignof(std::uint64_t) == 0, "later messages stay aligned");
    if (tail_ + sizeof(Message) > buffer_.size()) [[unlikely]] {
      reserve_space(sizeof(Message));
    }
    tail_ += sizeof(Message);
    return &buffer_[tail_ - sizeof(Message)];
  }

  /// Discards the messages below `offset`.
  void confirm_offset(std::uint64_t offset);

  [[nodiscard]] std::uint64_t get_begin_offset() const { return begin_offset_; }
  [[nodiscard]] std::uint64_t get_end_offset() const { return begin_offset_ + get_size(); }
  [[nodiscard]] std::size_t get_size() const { return tail_ - head_; }

  void save_state(CheckpointWriter& checkpoint) const;
  void load_state(Bytes& checkpoint);

 private:
  void reserve_space(std::size_t size);

  ByteBuffer buffer_;
  std::size_t head_ = 0;  // Index of begin_offset_ in buffer_.
  std::size_t tail_ = 0;
  std::uint64_t begin_offset_ = 0;
};

}  // namespace kestrel::v1

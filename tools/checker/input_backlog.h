#pragma once

#include <algorithm>
#include <atomic>
#include <boost/lockfree/spsc_queue.hpp>
#include <functional>
#include <memory>
#include <vector>

#include "core/bytes.h"
#include "core/prefetch.h"
#include "core/result.h"

namespace kestrel::history {

/// Identifies a SoupBinTCP session within one shard. Dense, from 0.
enum class SessionId : std::uint32_t {};

struct ClientMessage {
  SessionId session_id{};
  bool is_report = false;
  Bytes bytes;
};

/// Resident memory for the backlogs of all shards, so that a load thread takes no page fault.
class BacklogReserve {
 public:
  static constexpr std::size_t kBlockSize = 256 << 10;

  /// Touches all `byte_count` bytes, on every CPU that the calling thread may use.
  [[nodiscard]] static Result<std::unique_ptr<BacklogReserve>> create(std::size_t byte_count);
  BacklogReserve(const BacklogReserve&) = delete;
  BacklogReserve& operator=(const BacklogReserve&) = delete;
  ~BacklogReserve();

  /// Returns null once all blocks are taken. Any thread may call it.
  [[nodiscard]] std::byte* take_block();
  [[nodiscard]] std::size_t count_blocks() const { return memory_.size() / kBlockSize; }
  [[nodiscard]] bool is_exhausted() const { return taken_count_ >= count_blocks(); }

 private:
  explicit BacklogReserve(MutableBytes memory) : memory_{memory} {}

  MutableBytes memory_;
  std::atomic<std::size_t> taken_count_ = 0;
};

/// The inputs of a shard that have yet to be checked, in the order in which they were observed. One
/// thread may append while another removes.
class InputBacklog {
 public:
  struct Entry {
    Bytes messages;                       // For consume_message.
    std::function<void()> next_input;     // If set, it applies the input that follows the messages.
    std::byte* finished_block = nullptr;  // Set if no later entry has messages in that block.
  };

  /// `reserve` may be null, and otherwise outlives the backlog.
  explicit InputBacklog(BacklogReserve* reserve);

  /// Returns false if the caller must call start_block first.
  [[nodiscard]] bool try_add_message(const ClientMessage& message) {
    const Header header{message.session_id, static_cast<std::uint16_t>(message.bytes.size()),
                        message.is_report};
    const std::size_t size = sizeof(header) + header.size;
    if (size > BacklogReserve::kBlockSize - used_size_) [[unlikely]] {
      return false;
    }
    std::byte* const output = block_ + used_size_;
    prefetch_line(output + kPrefetchDistance);
    std::ranges::copy(message.bytes, std::ranges::copy(to_bytes(header), output).out);
    used_size_ += size;
    return true;
  }
  [[nodiscard]] bool has_open_messages() const { return used_size_ > closed_size_; }

  // Both append an entry with the messages since the previous one. The backlog must not be full.
  void close_entry(std::function<void()> next_input) { push_entry(std::move(next_input), nullptr); }
  void start_block();
  [[nodiscard]] bool is_full() const;

  /// Returns null if there is no entry.
  [[nodiscard]] const Entry* find_oldest_entry() const {
    return entries_.read_available() > 0 ? &entries_.front() : nullptr;
  }
  void remove_oldest_entry();

  /// Removes the first message from `messages`, which is the non-empty rest of an entry's.
  [[nodiscard]] static ClientMessage consume_message(Bytes& messages) {
    prefetch_line(messages.data() + kPrefetchDistance);  // Another core wrote them.
    const auto header = load_value<Header>(messages);
    const Bytes bytes = messages.subspan(sizeof(header), header.size);
    messages = messages.subspan(sizeof(header) + header.size);
    return {header.session_id, header.is_report != 0, bytes};
  }

 private:
  static constexpr std::size_t kPrefetchDistance = 512;

  struct Header {
    SessionId session_id{};
    std::uint16_t size = 0;       // A SoupBinTCP packet's size has 16 bits.
    std::uint16_t is_report = 0;  // Leaves no padding.
  };

  void push_entry(std::function<void()> next_input, std::byte* finished_block);
  [[nodiscard]] std::byte* take_block();

  BacklogReserve* reserve_;
  std::vector<std::unique_ptr<std::array<std::byte, BacklogReserve::kBlockSize>>> heap_blocks_;
  boost::lockfree::spsc_queue<Entry> entries_;
  boost::lockfree::spsc_queue<std::byte*> free_blocks_;
  std::byte* block_;
  std::size_t closed_size_ = 0;  // The bytes of `block_` that entries refer to.
  std::size_t used_size_ = 0;
};

}  // namespace kestrel::history

#pragma once

#include <map>
#include <optional>
#include <vector>

#include "replication/messages.h"

namespace kestrel::replication {

/// Holds messages that arrived after a gap, and collects the gaps to request. Numbers are log
/// indexes or chunk numbers; the caller has everything through `contiguous`.
class ReorderBuffer {
 public:
  /// Copies `message`, which carries (`previous`, `last`], and requests the gap directly before
  /// it. Drops the message if the buffer is full.
  void insert_message(std::uint64_t contiguous, std::uint64_t previous, std::uint64_t last,
                      Bytes message);
  /// Removes and returns a message that no gap precedes.
  [[nodiscard]] std::optional<ByteBuffer> take_ready_message(std::uint64_t contiguous);

  /// Replaces the requests with the first gaps through `last_sent`.
  void request_all_gaps(std::uint64_t contiguous, std::uint64_t last_sent);
  [[nodiscard]] const std::vector<Gap>& get_requested_gaps() const { return requested_gaps_; }
  void clear_requested_gaps() { requested_gaps_.clear(); }

 private:
  struct Message {
    std::uint64_t last = 0;
    ByteBuffer bytes;
  };

  void request_gap(Gap gap);

  std::map<std::uint64_t, Message> messages_by_previous_;
  std::size_t buffered_bytes_ = 0;
  std::vector<Gap> requested_gaps_;
};

}  // namespace kestrel::replication

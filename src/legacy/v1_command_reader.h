#pragma once

#include <cstdint>
#include <map>

#include "legacy/v1/channel_state.h"

namespace kestrel {

/// Recovers the messages that a service received from commands of log format 1, which include
/// duplicates and segments that followed a gap.
class V1CommandReader {
 public:
  struct Delivery {
    NodeId peer;
    Bytes messages;          // Points into the command.
    bool is_closed = false;  // The command ended the peer's session.
  };

  /// `first_index` is the log entry of the first command. From entry 1 the result is exact. A
  /// reader that starts later assumes that the first segment of each peer was delivered.
  explicit V1CommandReader(std::uint64_t first_index) : has_skipped_entries_{first_index > 1} {}

  /// Takes the commands in log order.
  [[nodiscard]] Delivery read_command(Bytes command);

 private:
  bool has_skipped_entries_;
  std::map<NodeId, v1::ChannelState> states_;
};

}  // namespace kestrel

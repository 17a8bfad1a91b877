#pragma once

#include <map>

#include "channel/channel_state.h"

namespace kestrel {

/// Recovers from a group's committed commands the messages that its service received.
class CommandReader {
 public:
  struct Delivery {
    NodeId peer;
    Bytes messages;          // Without duplicates. Points into the command.
    bool is_closed = false;  // The command ended the peer's session.
  };

  /// `first_index` is the log entry of the first command. From entry 1 the result is exact. A
  /// reader that starts later assumes that the first segment of each peer was delivered.
  explicit CommandReader(std::uint64_t first_index) : has_skipped_entries_{first_index > 1} {}

  /// Takes the commands in log order.
  [[nodiscard]] Delivery read_command(Bytes command);

  /// For a caller that has the `state` of the command's channel, for example from a checkpoint.
  [[nodiscard]] static Delivery apply_command(ChannelState& state, const CommandHeader& header,
                                              Bytes body);

 private:
  bool has_skipped_entries_;
  std::map<NodeId, ChannelState> states_;
};

}  // namespace kestrel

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

  /// Takes the commands in log order. The result is exact from the start of the log. A reader that
  /// starts later assumes that the first segment of each peer was delivered.
  [[nodiscard]] Delivery read_command(Bytes command);

 private:
  std::map<NodeId, ChannelState> states_;
};

}  // namespace kestrel

#pragma once

#include "core/checkpoint_writer.h"
#include "core/node_id.h"
#include "core/time.h"

namespace kestrel::v1 {

/// The deterministic logic of an engine or the sequencer. It sees only committed input, exactly
/// once, and answers through a ChannelTable, so nothing leaves a group before it is committed.
class Service {
 public:
  virtual ~Service() = default;

  /// `messages` holds whole messages; read them with consume_message.
  virtual void on_messages(NodeId peer, Bytes messages, WallTime time) = 0;

  /// The session of the client `peer` has ended, and its unconfirmed messages are gone.
  virtual void on_channel_closed(NodeId peer) = 0;

  virtual void save_state(CheckpointWriter& checkpoint) const = 0;
  virtual void load_state(Bytes& checkpoint) = 0;
};

}  // namespace kestrel::v1

#pragma once

#include <span>

#include "core/checkpoint_writer.h"
#include "core/history_id.h"
#include "core/node_id.h"
#include "core/time.h"
#include "replication/state_machine.h"
#include "wire/message_routes.h"

namespace kestrel {

/// The deterministic logic of an engine or the sequencer. It sees only committed input, exactly
/// once, and answers through a ChannelTable, so nothing leaves a group before it is committed.
class Service : public Application {
 public:
  /// Returns the messages that a group of the role `receiver` takes from `sender`.
  [[nodiscard]] virtual const MessageSizes& get_accepted_sizes(Role sender, Role receiver) const {
    return get_input_sizes(sender, receiver);
  }

  /// Precedes on_messages for an engine's messages. Fails if they name state that this group lacks.
  [[nodiscard]] virtual Result<> check_engine_messages(Bytes /*messages*/) const { return {}; }
  /// `messages` holds whole messages of get_accepted_sizes; read them with consume_message.
  virtual void on_messages(NodeId peer, Bytes messages, EntryTime time) = 0;

  /// Pure, so that a class that wraps a service cannot omit it.
  void set_rule_version(RuleVersion version) override = 0;

  /// Returns whether an admin node's `messages`, which the leader is about to log, have a control
  /// that must apply within a second. The state can be that within an unfinished command.
  [[nodiscard]] virtual bool has_urgent_message(Bytes /*messages*/) const { return false; }

  /// In a backlog, announces the messages of the next calls. It must not change the state.
  virtual void prefetch_messages(std::span<const Bytes> /*commands*/) {}
  /// The following input belongs to a new leader's history.
  virtual void on_history_started(HistoryId /*history_id*/) {}

  /// The gateway `peer` has been silent for the cancel-on-disconnect delay. Its session continues.
  virtual void on_peer_silent(NodeId /*peer*/) {}

  /// See ChannelTable::set_timer. The timer may have been changed since the entry was logged.
  virtual void on_timer(EntryTime /*time*/) {}

  /// The session of the client `peer` has ended, and its unconfirmed messages are gone.
  virtual void on_channel_closed(NodeId peer) = 0;

  /// A checkpoint ends with these sections. See core/checkpoint_section.h.
  virtual void save_state(CheckpointWriter& checkpoint) const = 0;
  virtual void load_state(Bytes& checkpoint) = 0;
};

}  // namespace kestrel

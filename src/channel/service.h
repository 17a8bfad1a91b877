#pragma once

#include <span>

#include "core/checkpoint_writer.h"
#include "core/history_id.h"
#include "core/node_id.h"
#include "core/time.h"

namespace kestrel {

/// The deterministic logic of an engine or the sequencer. It sees only committed input, exactly
/// once, and answers through a ChannelTable, so nothing leaves a group before it is committed.
class Service {
 public:
  virtual ~Service() = default;

  /// `messages` holds whole messages; read them with consume_message.
  virtual void on_messages(NodeId peer, Bytes messages, EntryTime time) = 0;

  /// In a backlog, announces the messages of the next calls. It must not change the state.
  virtual void prefetch_messages(std::span<const Bytes> /*commands*/) {}
  /// See StateMachine::can_leader_defer_apply.
  [[nodiscard]] virtual bool can_leader_defer_apply() const { return false; }
  /// The following input belongs to a new leader's history.
  virtual void on_history_started(HistoryId /*history_id*/) {}

  /// See StateMachine::has_unfinished_command.
  [[nodiscard]] virtual bool has_unfinished_command() const { return false; }
  virtual void resume_command() {}

  /// The gateway `peer` has been silent for the cancel-on-disconnect delay. Its session continues.
  virtual void on_peer_silent(NodeId /*peer*/) {}

  /// The session of the client `peer` has ended, and its unconfirmed messages are gone.
  virtual void on_channel_closed(NodeId peer) = 0;

  virtual void save_state(CheckpointWriter& checkpoint) const = 0;
  virtual void load_state(Bytes& checkpoint) = 0;
  /// Like load_state, for this service's part of a checkpoint of format version 1.
  virtual void load_v1_state(Bytes& checkpoint) { load_state(checkpoint); }
  /// Receives the stream events that a sequencer's entries of format version 1 produce.
  virtual void on_v1_events(Bytes /*events*/) {}

  /// See StateMachine::estimate_state_size.
  [[nodiscard]] virtual std::size_t estimate_state_size() const { return 0; }

  /// Returns whether everything that the last saved state relies on is durable.
  virtual bool is_checkpoint_releasable() { return true; }

  /// See StateMachine::is_checkpoint_installable. `checkpoint` ends with this service's state.
  virtual bool is_checkpoint_installable(Bytes /*checkpoint*/) { return true; }

  /// See StateMachine::is_backfilling.
  virtual bool is_backfilling() const { return false; }
};

}  // namespace kestrel

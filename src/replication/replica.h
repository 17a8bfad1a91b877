#pragma once

#include <cstddef>
#include <cstdint>

#include "core/node_context.h"
#include "replication/state_machine.h"

namespace kestrel {

class Disk;

/// One member of a group of three that applies the same commands in the same order.
class Replica {
 public:
  /// Does not call `state_machine`: loading and replay start in the first on_poll.
  Replica(const NodeContext& context, Disk& disk, StateMachine& state_machine);

  /// Takes the datagrams of kind kReplication. May apply commands.
  void on_datagram(const Datagram& datagram, ClockReading now);
  /// Sends all proposals since the last call together. May apply commands.
  void on_poll(ClockReading now);
  void on_stop();

  /// Proposes `header` followed by `body` as one command. Returns false if this replica is not the
  /// leader or its window is full. Never applies a command. A leader change may drop the proposal.
  [[nodiscard]] bool propose(Bytes header, Bytes body, ClockReading now);

  [[nodiscard]] static std::size_t get_max_command_size(const ClusterConfig& config);
  [[nodiscard]] bool is_leader() const;
  /// True for the leader and for a backup that follows it.
  [[nodiscard]] bool is_serving() const;
  [[nodiscard]] std::uint8_t get_leader_index() const;
  [[nodiscard]] std::uint64_t get_view() const;
};

}  // namespace kestrel

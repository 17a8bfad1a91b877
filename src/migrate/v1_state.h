#pragma once

#include <functional>
#include <memory>

#include "core/bytes.h"
#include "core/node_context.h"

namespace kestrel {

/// An engine's or the sequencer's replicated state under the rules of log format 1. Entries of that
/// format must replay to the trades that were acked, so migrate/v1 is a copy of those rules, and
/// its behavior must never change.
class V1State {
 public:
  /// Receives consecutive 64-byte stream events. Only a sequencer calls it.
  using EventSink = std::function<void(Bytes events)>;

  /// Starts from the genesis. `engine_count` is the one with which the log was written.
  V1State(const NodeContext& context, std::size_t engine_count, EventSink sink);
  ~V1State();

  /// `checkpoint` is a version 1 checkpoint without the replication layer's header.
  void load_state(Bytes checkpoint);
  void apply_command(Bytes command, WallTime time);
  /// Returns the input of load_state: the channels, and then the service. A sequencer's ends with
  /// its compacted reference events and its last sequence.
  [[nodiscard]] ByteBuffer save_state() const;

 private:
  struct Machine;
  std::unique_ptr<Machine> machine_;
};

}  // namespace kestrel

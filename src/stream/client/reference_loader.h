#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "core/node_context.h"
#include "stream/client/replica_selector.h"
#include "stream/client/retry_timer.h"
#include "wire/stream_messages.h"

namespace kestrel {

struct ReferenceSnapshot {
  Sequence sequence{};
  std::vector<StreamEvent> events;  // Applying these makes reference data exact at `sequence`.
};

/// Fetches the compacted reference events from the sequencer's replicas.
class ReferenceLoader {
 public:
  ReferenceLoader(const NodeContext& context, ReplicaSelector& selector);

  /// Starts loading the changes above `after`, as of `min_sequence` or later.
  void start_load(Sequence after, Sequence min_sequence);
  [[nodiscard]] bool is_loading() const { return snapshot_.has_value(); }

  /// Handles a kReferenceReply. Returns the snapshot once it is complete.
  [[nodiscard]] std::optional<ReferenceSnapshot> on_reply(const Datagram& datagram,
                                                          MonotonicTime now);
  void on_poll(MonotonicTime now);

 private:
  Transport& transport_;
  ReplicaSelector& selector_;
  RetryTimer timer_{2ms};
  std::optional<ReferenceSnapshot> snapshot_;  // The pages so far.
  Sequence min_sequence_{};
  MonotonicTime deadline_;
  std::uint32_t attempt_count_ = 0;
  Metric& malformed_count_;
};

}  // namespace kestrel

#pragma once

#include <filesystem>

#include "cluster/local_cluster.h"
#include "recovery/surviving_state.h"
#include "wire/stream_messages.h"

namespace kestrel {

struct ReplicaCopy {
  SurvivingState state;
  std::vector<SequenceRange> lost_ranges;  // Events that the cluster itself had lost.
};

/// Copies a sequencer replica of this host, which may be running, to the new `destination`. The
/// copy's log has every entry that was committed before the call, and its trade journal ends where
/// its log does. Fails if that cannot be proved. File system errors are exceptions.
[[nodiscard]] Result<ReplicaCopy> copy_sequencer_replica(const LocalCluster& cluster,
                                                         const Genesis& genesis,
                                                         const std::filesystem::path& destination);

/// Reads the trade journals of the only source of `state`. Fails on any hole, except those that the
/// replica had recorded as lost in the whole group, which it returns.
[[nodiscard]] Result<std::vector<SequenceRange>> verify_journals(const SurvivingState& state);

}  // namespace kestrel

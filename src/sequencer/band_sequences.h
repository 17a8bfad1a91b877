#pragma once

#include <map>

#include "core/ids.h"
#include "core/serialization.h"

namespace kestrel {

/// The sequence of each instrument's newest band, unless that preceded the start of an auction.
struct BandSequences {
  [[nodiscard]] bool is_empty() const { return sequences.empty(); }
  void save_state(CheckpointWriter& checkpoint) const { save_field(checkpoint, sequences); }
  void load_state(Bytes& checkpoint) { load_field(checkpoint, sequences); }

  std::map<InstrumentId, Sequence> sequences;
};

}  // namespace kestrel

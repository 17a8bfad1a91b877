#pragma once

#include <array>
#include <vector>

#include "checker/log_batch.h"

namespace kestrel::history {

/// Stands for a command's sequence in an Order, which has no room for one.
enum class CommandIndex : std::uint16_t {};

/// The bands and mass cancels that the engines have logged. Each engine logs them in stream order,
/// so a command cannot cancel an order that its engine logged after it or after a later one.
class CommandHistory {
 public:
  /// Ignores the commands that have no index, which can only hide a violation.
  void add_command(EngineId engine_id, Sequence sequence) {
    if (sequences_.size() <= UINT16_MAX) {
      last_indexes_[to_underlying(engine_id)] = static_cast<CommandIndex>(sequences_.size());
      sequences_.push_back(sequence);
    }
  }

  [[nodiscard]] CommandIndex get_last_index(EngineId engine_id) const {
    return last_indexes_[to_underlying(engine_id)];
  }
  /// Returns 0 for the default index.
  [[nodiscard]] Sequence get_sequence(CommandIndex index) const {
    return sequences_[to_underlying(index)];
  }

 private:
  std::vector<Sequence> sequences_{Sequence{}};
  std::array<CommandIndex, 256> last_indexes_{};  // Indexed by EngineId.
};

}  // namespace kestrel::history

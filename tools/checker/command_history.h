#pragma once

#include <array>
#include <map>
#include <tuple>
#include <vector>

#include "checker/log_batch.h"

namespace kestrel::history {

/// Stands for a command's sequence in an Order, which has no room for one.
enum class CommandIndex : std::uint16_t {};

/// The bands and mass cancels that the engines have logged. Each engine logs them in stream order,
/// so a command cannot cancel an order that its engine logged after it or after a later one.
/// The cancels of trade breaks are not in stream order, so they are compared by CommandIndex.
class CommandHistory {
 public:
  CommandHistory() {
    for (std::size_t index = 0; index < last_indexes_.size(); ++index) {
      add_command(static_cast<EngineId>(index), Sequence{});
    }
  }

  /// Ignores the commands that have no index, which can only hide a violation.
  void add_command(EngineId engine_id, Sequence sequence) {
    if (commands_.size() <= UINT16_MAX) {
      last_indexes_[to_underlying(engine_id)] = static_cast<CommandIndex>(commands_.size());
      commands_.push_back({sequence, engine_id});
    }
  }
  void add_break_cancel(EngineId engine_id, AccountId account_id, bool is_buy) {
    break_cancel_indexes_[{engine_id, account_id, is_buy}] = commands_.size();
    add_command(engine_id, get_sequence(get_last_index(engine_id)));
  }

  [[nodiscard]] CommandIndex get_last_index(EngineId engine_id) const {
    return last_indexes_[to_underlying(engine_id)];
  }
  /// Returns 0 for the default index.
  [[nodiscard]] Sequence get_sequence(CommandIndex index) const {
    return commands_[to_underlying(index)].sequence;
  }
  /// `index` is a result of get_last_index, and selects the engine.
  [[nodiscard]] bool has_later_break_cancel(CommandIndex index, AccountId account_id,
                                            bool is_buy) const {
    const auto entry =
        break_cancel_indexes_.find({commands_[to_underlying(index)].engine_id, account_id, is_buy});
    return entry != break_cancel_indexes_.end() && entry->second > to_underlying(index);
  }

 private:
  struct Command {
    Sequence sequence{};
    EngineId engine_id{};
  };

  std::vector<Command> commands_{Command{}};
  std::array<CommandIndex, 256> last_indexes_{};  // Indexed by EngineId.
  std::map<std::tuple<EngineId, AccountId, bool>, std::size_t> break_cancel_indexes_;  // The last.
};

}  // namespace kestrel::history

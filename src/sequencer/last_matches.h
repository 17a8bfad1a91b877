#pragma once

#include <map>
#include <optional>
#include <vector>

#include "core/ids.h"
#include "core/money.h"
#include "core/serialization.h"
#include "sequencer/trade_periods.h"

namespace kestrel {

/// Tells which trade sets an instrument's last price after the day's breaks. It has each
/// instrument's newest match, and each broken match's predecessor. A predecessor never changes, so
/// the breaks can be ordered in any sequence. It is empty before RuleVersion::kRelease041.
class LastMatches {
 public:
  /// All zeros stand for the start of the day.
  struct Match {
    MatchNumber number{};
    Price price{};
    std::uint32_t padding = 0;
  };

  void set_match(InstrumentId instrument_id, MatchNumber number) {
    const std::size_t index = to_underlying(instrument_id);
    if (index >= numbers_.size()) [[unlikely]] {
      numbers_.resize(index + 1);
    }
    numbers_[index] = number;
  }
  /// Returns 0 if the day has none, or it is unknown.
  [[nodiscard]] MatchNumber get_match(InstrumentId instrument_id) const {
    const std::size_t index = to_underlying(instrument_id);
    return index < numbers_.size() ? numbers_[index] : MatchNumber{};
  }

  /// Call it after the set_match of the trades through `sequence`.
  void on_trades(Sequence sequence) { periods_.on_trades(sequence, numbers_); }
  [[nodiscard]] const TradePeriods& get_periods() const { return periods_; }

  /// Earlier rules, which kept no match numbers, have sequenced the day through `sequence`.
  void set_activation_sequence(Sequence sequence) { activation_sequence_ = sequence; }
  /// Returns 0 unless the activation was in this day and generation.
  [[nodiscard]] Sequence get_activation_sequence() const { return activation_sequence_; }

  /// `match` is the instrument's last one of this day in an earlier generation.
  void inherit_match(InstrumentId instrument_id, const Match& match) {
    set_match(instrument_id, match.number);
    inherited_matches_[instrument_id] = match;
  }
  void remove_inherited_match(InstrumentId instrument_id) {
    inherited_matches_.erase(instrument_id);
  }
  [[nodiscard]] Match get_inherited_match(InstrumentId instrument_id) const {
    const auto entry = inherited_matches_.find(instrument_id);
    return entry == inherited_matches_.end() ? Match{} : entry->second;
  }

  /// `predecessor` is an earlier match than `number`.
  void add_break(MatchNumber number, const Match& predecessor) {
    predecessors_.emplace(number, predecessor);
  }
  /// Returns the newest match that is not broken, or std::nullopt if that is the one of get_match.
  [[nodiscard]] std::optional<Match> find_replacement(InstrumentId instrument_id) const {
    std::optional<Match> match;
    // A chain has each break once. The bound ends a cycle, which only a wrong request can make.
    for (std::size_t count = 0; count < predecessors_.size(); ++count) {
      const auto entry = predecessors_.find(match ? match->number : get_match(instrument_id));
      if (entry == predecessors_.end()) {
        break;
      }
      match = entry->second;
    }
    return match;
  }

  [[nodiscard]] bool is_empty() const {
    return numbers_.empty() && predecessors_.empty() && activation_sequence_ == Sequence{};
  }
  void save_state(CheckpointWriter& checkpoint) const {
    save_fields(checkpoint, numbers_, inherited_matches_, predecessors_, periods_,
                activation_sequence_);
  }
  void load_state(Bytes& checkpoint) {
    load_fields(checkpoint, numbers_, inherited_matches_, predecessors_, periods_,
                activation_sequence_);
  }

 private:
  std::vector<MatchNumber> numbers_;  // Indexed by InstrumentId.
  std::map<InstrumentId, Match> inherited_matches_;
  std::map<MatchNumber, Match> predecessors_;
  TradePeriods periods_;
  Sequence activation_sequence_{};
};

/// Rules before version 3 recorded no prices, and a genesis of version 3 has none. So after the
/// activation, an admin node checks the earlier trades once; see supply_old_prices.
struct UnpricedTrades {
  [[nodiscard]] bool is_empty() const { return last_sequence == Sequence{}; }

  Sequence last_sequence{};  // Before the activation; 0 once they are checked.
};

}  // namespace kestrel

#pragma once

#include <algorithm>
#include <array>
#include <span>
#include <utility>
#include <vector>

#include "core/serialization.h"
#include "wire/stream_messages.h"

namespace kestrel {

/// Divides the day's stream into periods, and tells in which of them a trade is. So a search of the
/// trade journal reads one period instead of the day. No trade pays for it: the end of a period
/// compares each instrument's last match number with that of its start.
///
/// The first period starts at sequence 0, so it includes what earlier rules or generations traded.
class TradePeriods {
 public:
  /// An admin node reads this many events in about 0.6 s. It decides replicated state.
  static constexpr std::uint64_t kPeriodLength = std::uint64_t{1} << 22;

  /// `last_numbers` has each instrument's newest unbroken match through `sequence`.
  void on_trades(Sequence sequence, std::span<const MatchNumber> last_numbers) {
    if (sequence >= min_end_) [[unlikely]] {
      if (min_end_ != Sequence{}) {
        end_period(sequence, last_numbers);
      }
      min_end_ = sequence + kPeriodLength;
    }
  }

  /// Returns a range that has the match, if the day has it and it is not broken.
  [[nodiscard]] SequenceRange find_match_range(MatchNumber number) const {
    const std::size_t engine_index = to_underlying(get_engine_id(number));
    const auto period = std::ranges::find_if(periods_, [&](const Period& candidate) {
      return engine_index >= kMaxEngineCount || candidate.max_numbers[engine_index] >= number;
    });
    return get_range(period - periods_.begin());
  }

  /// Returns the newest period through `max_sequence` that may have an unbroken trade of the
  /// instrument. `last_number` is the instrument's newest unbroken match.
  [[nodiscard]] SequenceRange find_instrument_range(InstrumentId instrument_id,
                                                    MatchNumber last_number,
                                                    Sequence max_sequence) const {
    const std::size_t id = to_underlying(instrument_id);
    const auto has_trade = [&](std::size_t index) {
      if (index == periods_.size()) {
        return last_number != (id < start_numbers_.size() ? start_numbers_[id] : MatchNumber{});
      }
      const std::size_t offset = (index == 0 ? 0 : periods_[index - 1].bitmap_end) + id / 8;
      return offset < periods_[index].bitmap_end && (bitmaps_[offset] >> id % 8 & 1) != 0;
    };
    std::size_t index =
        std::ranges::lower_bound(periods_, max_sequence, {}, &Period::end) - periods_.begin();
    while (index > 0 && !has_trade(index)) {
      --index;
    }
    const SequenceRange range = get_range(index);
    return {range.after, std::min(range.last, max_sequence)};
  }

  void save_state(CheckpointWriter& checkpoint) const {
    save_fields(checkpoint, min_end_, periods_, bitmaps_, start_numbers_);
  }
  void load_state(Bytes& checkpoint) {
    load_fields(checkpoint, min_end_, periods_, bitmaps_, start_numbers_);
  }

 private:
  struct Period {
    Sequence end{};
    std::uint64_t bitmap_end = 0;                            // An index of `bitmaps_`.
    std::array<MatchNumber, kMaxEngineCount> max_numbers{};  // Of the unbroken matches so far.
  };

  [[nodiscard]] SequenceRange get_range(std::size_t index) const {
    return {index == 0 ? Sequence{} : periods_[index - 1].end,
            index == periods_.size() ? kMaxSequence : periods_[index].end};
  }

  [[gnu::noinline]] void end_period(Sequence end, std::span<const MatchNumber> last_numbers) {
    const std::size_t offset = bitmaps_.size();
    bitmaps_.resize(offset + (last_numbers.size() + 7) / 8);
    start_numbers_.resize(last_numbers.size());
    Period period{.end = end, .bitmap_end = bitmaps_.size()};
    for (std::size_t id = 0; id < last_numbers.size(); ++id) {
      const MatchNumber number = last_numbers[id];
      if (std::exchange(start_numbers_[id], number) != number) {
        bitmaps_[offset + id / 8] |= 1 << id % 8;
      }
      MatchNumber& max_number = period.max_numbers.at(to_underlying(get_engine_id(number)));
      max_number = std::max(max_number, number);
    }
    periods_.push_back(period);
  }

  Sequence min_end_{};                      // Of the open period; 0 before the day's first trade.
  std::vector<Period> periods_;             // The ended ones.
  std::vector<std::uint8_t> bitmaps_;       // For each period, the instruments that have traded.
  std::vector<MatchNumber> start_numbers_;  // Of the open period, indexed by InstrumentId.
};

}  // namespace kestrel

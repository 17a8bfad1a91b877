#pragma once

#include <map>
#include <optional>

#include "core/time.h"
#include "stream/trading_day.h"

namespace kestrel::gateway {

/// What a gateway has seen of the trading days since it started. The stream keeps only the start
/// of the current day.
class DayHistory {
 public:
  /// `day` includes the kMarketChanged event with `sequence`. `time` is absent if that event may
  /// precede the start of this gateway.
  void on_market_changed(const TradingDay& day, Sequence sequence, std::optional<WallTime> time) {
    if (day.start_sequence && !day.is_start_omitted()) {
      start_sequences_[day.day_number] = *day.start_sequence;
    }
    if (day.start_sequence == sequence && time) {
      last_start_ = {day.day_number, *time};
    }
  }

  /// Returns the earlier day that contains `sequence`, or 0 unless both of its bounds are known.
  [[nodiscard]] std::uint32_t find_earlier_day(Sequence sequence) const {
    for (auto entry = start_sequences_.rbegin(); entry != start_sequences_.rend(); ++entry) {
      if (entry->second < sequence) {
        return start_sequences_.contains(entry->first + 1) ? entry->first : 0;
      }
    }
    return 0;
  }

  /// Returns when this gateway applied the start of `day_number`, if it did.
  [[nodiscard]] std::optional<WallTime> find_start_time(std::uint32_t day_number) const {
    return last_start_.first == day_number ? std::optional{last_start_.second} : std::nullopt;
  }

 private:
  std::map<std::uint32_t, Sequence> start_sequences_;
  std::pair<std::uint32_t, WallTime> last_start_;
};

}  // namespace kestrel::gateway

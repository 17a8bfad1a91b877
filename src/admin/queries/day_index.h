#pragma once

#include <map>
#include <mutex>

#include "admin/queries/cluster_reader.h"
#include "stream/trading_day.h"

namespace kestrel::admin {

/// Finds where each trading day starts in the stream. It is thread-safe.
class DayIndex {
 public:
  explicit DayIndex(const Genesis& genesis) : genesis_{genesis} {}

  /// Returns the sequences of day `day_number`. Those of `current_day` end at kMaxSequence.
  [[nodiscard]] ApiResult<SequenceRange> find_day_range(ClusterReader& reader,
                                                        std::uint32_t day_number,
                                                        const TradingDay& current_day);

 private:
  ApiResult<Sequence> find_day_start(ClusterReader& reader, std::uint32_t day_number,
                                     const TradingDay& current_day);

  const Genesis& genesis_;
  std::mutex mutex_;
  std::map<std::uint32_t, Sequence> day_starts_{{1, Sequence{}}};  // Those found so far.
};

}  // namespace kestrel::admin

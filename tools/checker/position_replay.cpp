#include "checker/position_replay.h"

#include <algorithm>
#include <ranges>

namespace kestrel::history {
namespace {

constexpr std::size_t kMaxUnlimitedInstrumentCount = 8;
constexpr std::size_t kMinRetainedTradeCount = 512;

}  // namespace

void PositionReplay::start_day(Sequence sequence) {
  is_complete_ = true;
  start_sequence_ = sequence;
  discarded_time_.reset();
  bought_quantities_.clear();
  trades_.clear();
  breaks_.clear();
}

void PositionReplay::add_execution(const StreamEvent& event) {
  const auto report = event.get_body<TradeReport>();
  const bool is_break = event.type == EventType::kTradeBroken;
  const auto quantity = static_cast<std::int32_t>(std::min(report.quantity, kMaxQuantity));
  const Change change{event.sequence, report.time,
                      is_buy(report.side) != is_break ? quantity : -quantity, report.instrument_id,
                      get_engine_id(report.match_number)};
  bought_quantities_[change.instrument_id] += change.bought_quantity;
  if (!is_limited_) {
    is_complete_ = bought_quantities_.size() <= kMaxUnlimitedInstrumentCount;
    return;
  }
  (is_break ? breaks_ : trades_).push_back(change);
  if (trades_.size() == 2 * kMinRetainedTradeCount) {
    const auto discarded = trades_ | std::views::take(kMinRetainedTradeCount);
    discarded_time_ = std::max(discarded_time_.value_or(WallTime::min()),
                               std::ranges::max(discarded, {}, &Change::time).time);
    trades_.erase(discarded.begin(), discarded.end());
  }
}

std::optional<std::int64_t> PositionReplay::find_position(const OrderPoint& order) const {
  if (!is_complete_ || order.stamp_sequence < start_sequence_ ||
      discarded_time_ >= order.entry_time) {
    return std::nullopt;
  }
  const std::int64_t sign = order.is_buy ? 1 : -1;
  const auto get_increase = [&](const Change& change) {
    return change.instrument_id == order.instrument_id ? sign * change.bought_quantity : 0;
  };
  const auto entry = bought_quantities_.find(order.instrument_id);
  std::int64_t position = entry == bought_quantities_.end() ? 0 : sign * entry->second;
  for (const Change& trade : trades_ | std::views::reverse) {
    if (trade.engine_id == order.engine_id && trade.time < order.entry_time) {
      break;
    }
    if (trade.time > order.entry_time || get_increase(trade) > 0) {
      position -= get_increase(trade);
    }
  }
  for (const Change& later : breaks_) {
    if (later.sequence > order.stamp_sequence && get_increase(later) > 0) {
      position -= get_increase(later);
    }
  }
  return position;
}

}  // namespace kestrel::history

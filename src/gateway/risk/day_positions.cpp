#include "gateway/risk/day_positions.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace kestrel::gateway {
namespace {

std::size_t get_engine_index(const StreamEvent& execution) {
  return to_underlying(get_engine_id(execution.get_body<TradeReport>().match_number));
}

}  // namespace

void DayPositions::start_load(StreamSubscriber& stream, const AccountLedger& ledger,
                              std::function<void()> on_completion) {
  const PositionSources sources = stream.request_position_sources();
  state_ = State::kLoading;
  stream_ = &stream;
  account_id_ = ledger.account_id;
  generation_ = sources.genesis.generation;
  on_completion_ = std::move(on_completion);
  if (is_limited_ && ledger.may_have_traded_today()) {
    walk_id_ = sources.walker.start_walk(
        account_id_, {Sequence{}, ledger.last_sequence},
        [this](const StreamEvent& event) { return on_walked_event(event); },
        [this](bool is_complete) {
          walk_id_.reset();
          has_walk_failed_ = !is_complete;
          finish_load_if_complete();
        });
  }
  tracker_.start_load(sources, ledger, stream.get_trading_day().start_sequence.value_or(Sequence{}),
                      /*may_have_snapshot=*/is_limited_, [this] { finish_load_if_complete(); });
}

void DayPositions::on_live_event(const StreamEvent& event) {
  if (state_ == State::kUnloaded) {
    return;
  }
  if (event.type == EventType::kFilledReset) [[unlikely]] {
    cancel_walk();
    has_walk_failed_ = false;
    fenced_totals_ = {};
    std::ranges::fill(fenced_counts_, 0);
    state_ = State::kLoading;
  } else if (!fence_replies_.empty() && is_execution(event)) [[unlikely]] {
    if (state_ == State::kLoading && !precedes_fence(event)) {
      fenced_totals_.subtract_execution(event, generation_);
    } else if (state_ == State::kLoaded && precedes_fence(event)) {
      fenced_totals_.add_execution(event, generation_);
      ++fenced_counts_[get_engine_index(event)];
    }
  }
  tracker_.on_live_event(event);
  if (state_ == State::kLoading) [[unlikely]] {
    finish_load_if_complete();
  }
}

void DayPositions::renew_subscription() const {
  if (is_limited_ && state_ == State::kLoaded) {
    stream_->subscribe_positions(account_id_);
  }
}

std::optional<Position> DayPositions::find_fenced_position(const Instrument& instrument,
                                                           std::uint32_t day_number) {
  const auto is_complete = [&](std::size_t engine_index) {
    const FenceReply& reply = fence_replies_[engine_index];
    return reply.day_number != day_number ||
           fenced_counts_[engine_index] >= reply.day_execution_count;
  };
  if (state_ != State::kLoaded) {
    return std::nullopt;
  }
  if (!fence_replies_.empty()) [[unlikely]] {
    if (!is_complete(to_underlying(instrument.engine_id))) {
      return std::nullopt;
    }
    if (std::ranges::all_of(std::views::iota(std::size_t{0}, fence_replies_.size()), is_complete)) {
      fence_replies_.clear();
    }
  }
  return fenced_totals_.get_position(instrument.id);
}

bool DayPositions::precedes_fence(const StreamEvent& event) const {
  return event.get_body<TradeReport>().match_number <=
         fence_replies_.at(get_engine_index(event)).last_match_number;
}

bool DayPositions::on_walked_event(const StreamEvent& event) {
  if (is_execution(event) && !precedes_fence(event)) {
    fenced_totals_.subtract_execution(event, generation_);
  }
  return event.type != EventType::kEpochGranted && event.type != EventType::kFilledReset;
}

void DayPositions::cancel_walk() {
  if (const auto walk_id = std::exchange(walk_id_, std::nullopt)) {
    stream_->request_position_sources().walker.cancel_walk(*walk_id);
  }
}

void DayPositions::finish_load_if_complete() {
  if (state_ != State::kLoading || walk_id_ || tracker_.get_state() == State::kLoading) {
    return;
  }
  state_ = has_walk_failed_ ? State::kUnavailable : tracker_.get_state();
  if (state_ == State::kLoaded && !fence_replies_.empty()) {
    fenced_totals_.add_totals(tracker_.get_totals());
    for (const PositionEntry& entry : fenced_totals_.list_entries()) {
      if (entry.execution_count != 0) {  // An earlier generation may have had more engines.
        fenced_counts_.at(to_underlying(entry.engine_id)) += entry.execution_count;
      }
    }
  }
  renew_subscription();
  on_completion_();
}

}  // namespace kestrel::gateway

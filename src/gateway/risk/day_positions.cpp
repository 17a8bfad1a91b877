#include "gateway/risk/day_positions.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace kestrel::gateway {

DayPositions::~DayPositions() {
  if (state_ == State::kLoading) {
    stream_->cancel_account_query(query_id_);
  }
}

void DayPositions::start_load(StreamSubscriber& stream, const Genesis& genesis,
                              const AccountLedger& ledger, std::function<void()> on_completion) {
  state_ = State::kLoading;
  stream_ = &stream;
  account_id_ = ledger.account_id;
  generation_ = genesis.generation;
  on_completion_ = std::move(on_completion);
  if (ledger.may_have_traded_today()) {
    unread_ranges_ = split_by_generation(
        {stream.get_trading_day().start_sequence.value_or(Sequence{}),
         std::max(ledger.last_sequence, get_generation_range(generation_).after)},
        genesis);
  }
  load_next_page();
}

void DayPositions::on_live_event(const StreamEvent& event) {
  if (state_ == State::kUnavailable && event.type == EventType::kFilledReset) {
    state_ = State::kLoaded;
  }
  if (state_ == State::kLoaded) {
    apply_event(event);
  } else if (state_ == State::kLoading) {
    later_events_.push_back(event);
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
  return fenced_positions_.get_position(instrument.id);
}

void DayPositions::load_next_page() {
  if (unread_ranges_.empty()) {
    return finish_load(State::kLoaded);
  }
  query_id_ =
      stream_->start_account_query({unread_ranges_.front(), account_id_, AccountQuery::kEvents},
                                   [this](const AccountPage& page) { on_page(page); });
}

void DayPositions::on_page(const AccountPage& page) {
  if (page.is_trimmed) {
    return finish_load(State::kUnavailable);
  }
  for (const StreamEvent& event : page.events) {
    apply_event(event);
  }
  unread_ranges_.front() = page.unread_range;
  if (page.unread_range.is_empty()) {
    unread_ranges_.pop_front();
  }
  load_next_page();
}

void DayPositions::finish_load(State state) {
  state_ = state;
  for (const StreamEvent& event : std::exchange(later_events_, {})) {
    on_live_event(event);
  }
  on_completion_();
}

void DayPositions::apply_event(const StreamEvent& event) {
  positions_.apply_event(event);
  if (event.type == EventType::kFilledReset) {
    fenced_positions_ = {};
    std::ranges::fill(fenced_counts_, 0);
  }
  if (!is_execution(event) || fence_replies_.empty()) {
    return;
  }
  const MatchNumber match_number = event.get_body<TradeReport>().match_number;
  const std::size_t index = to_underlying(get_engine_id(match_number));
  if (get_generation(event.sequence) != generation_) {
    fenced_positions_.apply_event(event);
  } else if (match_number <= fence_replies_.at(index).last_match_number) {
    fenced_positions_.apply_event(event);
    ++fenced_counts_[index];
  }
}

}  // namespace kestrel::gateway

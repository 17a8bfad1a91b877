#include "stream/client/position_tracker.h"

#include <algorithm>
#include <utility>

namespace kestrel {
namespace {

/// A round trip to the journal's index brings eight times the events of one along the chain.
constexpr std::size_t kMaxWalkedEventCount = 8192;

}  // namespace

void PositionTracker::start_load(const PositionSources& sources, const AccountLedger& ledger,
                                 Sequence day_start, bool may_have_snapshot,
                                 std::function<void()> on_completion) {
  state_ = State::kLoading;
  totals_ = {};
  last_sequence_ = ledger.last_sequence;
  generation_ = sources.genesis.generation;
  load_ = std::make_unique<Load>(Load{sources, ledger.account_id, std::move(on_completion)});
  if (!ledger.may_have_traded_today()) {
    return finish_load(State::kLoaded);
  }
  if (!may_have_snapshot || !sources.snapshots.is_supported()) {
    return read_events_after(day_start, {});
  }
  load_->has_snapshot_query = true;
  sources.snapshots.start_query(ledger.account_id,
                                [this, day_start](std::optional<PositionSnapshot> snapshot) {
                                  if (!snapshot) {
                                    return read_events_after(day_start, {});
                                  }
                                  load_->later_snapshot = std::move(snapshot);
                                  apply_due_snapshot();
                                });
}

void PositionTracker::start_day() {
  totals_ = {};
  if (state_ == State::kLoading) {
    load_->earlier_totals = {};
    finish_load(State::kLoaded);
  } else if (state_ == State::kUnavailable) {
    state_ = State::kLoaded;
  }
}

void PositionTracker::apply_due_snapshot() {
  if (load_->later_snapshot && load_->later_snapshot->last_sequence <= last_sequence_) {
    PositionSnapshot snapshot = *std::exchange(load_->later_snapshot, std::nullopt);
    // Every snapshot has the earlier generations, even if the account has no event in this one.
    read_events_after(std::max(snapshot.last_sequence, get_generation_range(generation_).after),
                      std::move(snapshot.totals));
  }
}

void PositionTracker::read_events_after(Sequence sequence, ExecutionTotals totals) {
  cancel_reads();
  totals_ = {};
  load_->earlier_totals = std::move(totals);
  load_->unread_range = {sequence, last_sequence_};
  load_->walked_count = 0;
  if (load_->unread_range.is_empty()) {
    return start_journal_reads();
  }
  load_->walk_id = load_->sources.walker.start_walk(
      load_->account_id, load_->unread_range,
      [this](const StreamEvent& event) { return on_walked_event(event); },
      [this](bool /*is_complete*/) { start_journal_reads(); });
}

bool PositionTracker::on_walked_event(const StreamEvent& event) {
  load_->unread_range.last = event.previous_sequence;
  if (event.type == EventType::kFilledReset) {
    load_->earlier_totals = {};
    load_->unread_range.after = event.sequence;
    return false;
  }
  if (is_execution(event)) {
    totals_.add_execution(event, generation_);
  }
  return ++load_->walked_count < kMaxWalkedEventCount;
}

// A chain ends at its generation's start.
void PositionTracker::start_journal_reads() {
  const SequenceRange range = load_->unread_range;
  load_->journal_ranges = split_by_generation(
      {range.after, std::max(range.last, get_generation_range(generation_).after)},
      load_->sources.genesis);
  read_next_page();
}

void PositionTracker::read_next_page() {
  if (load_->journal_ranges.empty()) {
    return finish_load(State::kLoaded);
  }
  load_->query_id = load_->sources.journal.start_query(
      {load_->journal_ranges.front(), load_->account_id, AccountQuery::kEvents},
      [this](const AccountPage& page) { on_page(page); });
}

void PositionTracker::on_page(const AccountPage& page) {
  if (page.is_trimmed) {
    return finish_load(State::kUnavailable);
  }
  for (const StreamEvent& event : page.events) {
    if (is_execution(event)) {
      load_->earlier_totals.add_execution(event, generation_);
    } else if (event.type == EventType::kFilledReset) {
      load_->earlier_totals = {};
    }
  }
  load_->journal_ranges.front() = page.unread_range;
  if (page.unread_range.is_empty()) {
    load_->journal_ranges.pop_front();
  }
  read_next_page();
}

void PositionTracker::finish_load(State state) {
  load_->earlier_totals.add_totals(totals_);
  totals_ = std::move(load_->earlier_totals);
  const std::function<void()> on_completion = std::move(load_->on_completion);
  cancel_load();
  state_ = state;
  on_completion();
}

void PositionTracker::cancel_reads() {
  load_->sources.walker.cancel_walk(load_->walk_id);
  load_->sources.journal.cancel_query(load_->query_id);
}

void PositionTracker::cancel_load() {
  if (!load_) {
    return;
  }
  cancel_reads();
  if (load_->has_snapshot_query) {
    load_->sources.snapshots.cancel_query(load_->account_id);
  }
  load_.reset();
}

}  // namespace kestrel

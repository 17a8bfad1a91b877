#include "gateway/session/status_publisher.h"

#include <algorithm>
#include <utility>

namespace kestrel::gateway {
namespace {

constexpr std::int64_t kWriteCost = 64;  // In reports.
/// Statuses wait while other output does, so that they delay an order's report by about this much.
constexpr Duration kMaxOutputDelay = 1ms;
/// A subscriber that lacks more than a few changes gets them as fast as it reads.
constexpr std::uint64_t kMaxUnpacedCount = 16;
constexpr std::size_t kMaxBacklogBytes = 4 << 10;
constexpr Duration kBlockedRoundInterval = 10ms;
/// Sixteen changes of each of the most instruments that a market can have.
constexpr std::uint64_t kMaxUnsentCount = 1 << 20;

}  // namespace

void StatusPublisher::add_subscriber(Session& session) {
  subscribers_[session.name] = {&session, get_end_index()};
  for (const ouch::TradingStatus& status : board_.list_statuses()) {
    session.report_status(status);
  }
}

void StatusPublisher::remove_subscriber(const Session& session) {
  subscribers_.erase(session.name);
}

void StatusPublisher::on_reference_event(const StreamEvent& event) {
  if (const auto status = board_.on_event(event)) {
    changes_.push_back(*status);
    round_time_ = {};
    continue_round();
    context_.request_timer(context_.now.monotonic);
  }
}

void StatusPublisher::run_timers(Duration output_delay) {
  // While the output is always late, a single change must still arrive.
  budget_ = output_delay < kMaxOutputDelay ? kStepBudget : kWriteCost;
  if (!changes_.empty() && context_.now.monotonic >= round_time_) {
    continue_round();
  }
  if (!changes_.empty()) {
    context_.request_timer(std::max(round_time_, context_.now.monotonic));
  }
}

void StatusPublisher::continue_round() {
  if (!visited_name_) {
    min_next_index_ = get_end_index();
  }
  auto entry = visited_name_ ? subscribers_.upper_bound(*visited_name_) : subscribers_.begin();
  for (; entry != subscribers_.end() && budget_ > 0; ++entry) {
    send_slice(entry->second);
    visited_name_ = entry->first;
    min_next_index_ = std::min(min_next_index_, entry->second.next_index);
  }
  if (entry == subscribers_.end()) {
    finish_round();
  }
}

void StatusPublisher::send_slice(Subscriber& subscriber) {
  Session& session = *subscriber.session;
  const std::uint64_t unsent_count = get_end_index() - subscriber.next_index;
  --budget_;
  if (unsent_count > kMaxUnsentCount) {
    subscriber.next_index = get_end_index();
    session.abort("the client has not read its trading statuses");
    return;
  }
  if (unsent_count == 0 ||
      (unsent_count > kMaxUnpacedCount && session.reports.get_backlog_size() > kMaxBacklogBytes)) {
    return;
  }
  const std::uint64_t count = std::min(unsent_count, kMaxSliceSize);
  budget_ -= static_cast<std::int64_t>(count) + (session.is_linked() ? 0 : kWriteCost);
  for (std::uint64_t index = 0; index < count; ++index) {
    session.report_status(changes_[subscriber.next_index++ - first_index_]);
  }
  report_count_.add(count);
  has_progress_ = true;
}

void StatusPublisher::finish_round() {
  for (; first_index_ < min_next_index_; ++first_index_) {
    changes_.pop_front();
  }
  visited_name_.reset();
  if (!std::exchange(has_progress_, false)) {
    round_time_ = context_.now.monotonic + kBlockedRoundInterval;
  }
}

}  // namespace kestrel::gateway

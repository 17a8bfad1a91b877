#pragma once

#include <deque>
#include <map>

#include "gateway/day/status_board.h"
#include "gateway/session/server_context.h"
#include "gateway/session/session.h"

namespace kestrel::gateway {

/// Reports each change of a trading status, in order, to the sessions that have asked for it. One
/// action can change every instrument, so a step's work is bounded: the changes are stored once,
/// and each subscriber has an index into them.
class StatusPublisher {
 public:
  /// The reports of one step are at most this many, plus one subscriber's slice.
  static constexpr std::int64_t kStepBudget = 8192;
  static constexpr std::uint64_t kMaxSliceSize = 256;

  /// `report_count` counts the reports of changes.
  StatusPublisher(ServerContext& context, Metric& report_count)
      : context_{context}, report_count_{report_count} {}

  /// Sends the current statuses, and from then on each change.
  void add_subscriber(Session& session);
  void remove_subscriber(const Session& session);
  /// The reference data has applied `event`.
  void on_reference_event(const StreamEvent& event);
  /// Starts a step. `output_delay` is how long the oldest output has waited for a flush.
  void run_timers(Duration output_delay);

 private:
  struct Subscriber {
    Session* session = nullptr;
    std::uint64_t next_index = 0;
  };

  [[nodiscard]] std::uint64_t get_end_index() const { return first_index_ + changes_.size(); }
  /// Continues the round of the subscribers, within the step's budget.
  void continue_round();
  void send_slice(Subscriber& subscriber);
  void finish_round();

  ServerContext& context_;
  Metric& report_count_;
  StatusBoard board_{context_.stream.get_reference_data()};
  std::map<soup::SessionName, Subscriber> subscribers_;
  std::deque<ouch::TradingStatus> changes_;  // Some subscriber may lack them.
  std::uint64_t first_index_ = 0;
  std::int64_t budget_ = kStepBudget;
  // The current round.
  std::optional<soup::SessionName> visited_name_;  // The last; absent at its start.
  std::uint64_t min_next_index_ = 0;               // Of the subscribers through that one.
  bool has_progress_ = false;
  MonotonicTime round_time_;  // It does not start earlier.
};

}  // namespace kestrel::gateway

#include "admin/actions/issue_time.h"

#include <regex>
#include <thread>

#include "admin/api/call.h"
#include "admin/api/handlers.h"

namespace kestrel::admin {
namespace {

/// A lower age counts as 0. An action that has not waited then follows every earlier one, also
/// just after the clock has omitted a gap between two views.
constexpr Duration kMinAge = 100ms;
constexpr Duration kRetryInterval = 20ms;

}  // namespace

std::optional<IssueTime> IssueTimeEstimate::add_reading(IssueTime reading, Duration round_trip,
                                                        Duration corrected_duration) {
  const Duration excess = round_trip - std::max(kMaxError, corrected_duration);
  generation_ = std::min(generation_, reading.generation);
  earliest_time_ = std::max(earliest_time_, reading.time - std::max(excess, Duration{}));
  latest_time_ = std::min(latest_time_, reading.time + reading.uncertainty_ms * 1ms);
  if (round_trip > kMaxError && ++reading_count_ < kMaxReadingCount) {
    return std::nullopt;
  }
  const LogTime time = std::max(std::min(earliest_time_, latest_time_), LogTime{});
  const Duration uncertainty = std::max(latest_time_ - time, Duration{});
  return IssueTime{generation_, time, static_cast<std::uint32_t>(uncertainty / 1ms)};
}

IssueTimeQuery::IssueTimeQuery(ClusterAccess& cluster, MonotonicTime issue_instant,
                               Duration timeout)
    : cluster_{cluster},
      issue_instant_{issue_instant},
      deadline_{read_clocks().monotonic + timeout} {
  send_request();
}

std::optional<ApiResult<IssueTime>> IssueTimeQuery::poll_result() {
  const MonotonicTime now = read_clocks().monotonic;
  if (reply_.valid() && reply_.wait_for(0s) == std::future_status::ready) {
    if (const std::optional<LogTime> time = reply_.get()) {
      const Duration age = send_time_ - issue_instant_;
      const IssueTime reading{cluster_.get_genesis().generation,
                              *time - (age < kMinAge ? Duration{} : age)};
      if (const auto issue_time = estimate_.add_reading(reading, now - send_time_)) {
        return *issue_time;
      }
      deadline_ += now - send_time_;  // A slow sequencer is not an absent one.
    }
  }
  if (now >= deadline_) {
    return make_api_error(kUnavailable, "no sequencer leader supplied the action's issue time");
  }
  if (!reply_.valid() && now >= send_time_ + kRetryInterval) {
    send_request();
  }
  return std::nullopt;
}

void IssueTimeQuery::send_request() {
  send_time_ = read_clocks().monotonic;
  reply_ = cluster_.request_action_time();
}

std::string format_issue_time(IssueTime issue_time) {
  return fmt::format("{}-{}-{}", issue_time.generation, issue_time.time.time_since_epoch().count(),
                     issue_time.uncertainty_ms);
}

ApiResult<IssueTime> parse_issue_time(const std::string& text) {
  static const std::regex kPattern{R"((\d{1,3})-(\d{1,19})-(\d{1,9}))"};
  std::smatch match;
  if (!std::regex_match(text, match, kPattern) || std::stoull(match[2]) > INT64_MAX) {
    return make_api_error(kInvalidArgument, "issue_time: \"{}\" is not a result of `action time`",
                          text);
  }
  return IssueTime{std::stoull(match[1]), LogTime{Duration{std::stoll(match[2])}},
                   static_cast<std::uint32_t>(std::stoul(match[3]))};
}

ApiResult<Json> show_action_time(Call& call) {
  constexpr Duration kTimeout = 3s;  // As for the reads of ClusterReader.
  const Duration age = call.find_value<std::uint32_t>("age_ms").value_or(0) * 1ms;
  IssueTimeQuery query{call.get_cluster(), read_clocks().monotonic - call.get_age() - age,
                       kTimeout};
  std::optional<ApiResult<IssueTime>> time;
  while (!(time = query.poll_result())) {
    std::this_thread::sleep_for(200us);
  }
  KESTREL_RETURN_IF_ERROR(*time);
  return Json{{"issue_time", format_issue_time(**time)},
              {"duration_ms", call.get_age() / 1ms},
              {"rule_version", call.get_cluster().get_rule_version()}};
}

}  // namespace kestrel::admin

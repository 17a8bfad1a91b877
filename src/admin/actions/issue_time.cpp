#include "admin/actions/issue_time.h"

#include <thread>

#include "admin/api/call.h"
#include "admin/api/handlers.h"

namespace kestrel::admin {
namespace {

/// A lower age counts as 0. An action that has not waited then follows every earlier one, also
/// while the log's wall time stands still after a clock's step.
constexpr Duration kMinAge = 100ms;
constexpr Duration kRetryInterval = 20ms;

}  // namespace

IssueTimeQuery::IssueTimeQuery(ClusterAccess& cluster, MonotonicTime issue_instant,
                               Duration timeout)
    : cluster_{cluster},
      issue_instant_{issue_instant},
      deadline_{read_clocks().monotonic + timeout} {
  send_request();
}

std::optional<ApiResult<WallTime>> IssueTimeQuery::poll_result() {
  const MonotonicTime now = read_clocks().monotonic;
  if (reply_.valid() && reply_.wait_for(0s) == std::future_status::ready) {
    const std::optional<WallTime> time = reply_.get();
    if (time &&
        (now - send_time_ <= kMaxIssueTimeRoundTrip || ++reply_count_ == kMaxIssueTimeQueryCount)) {
      const Duration age = send_time_ - issue_instant_;
      return *time - (age < kMinAge ? Duration{} : age);
    }
    if (time) {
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

std::string format_issue_time(std::uint8_t generation, WallTime time) {
  return fmt::format("{}-{}", generation, std::max(time, WallTime{}).time_since_epoch().count());
}

ApiResult<WallTime> parse_issue_time(std::string_view text, std::uint8_t generation) {
  const std::size_t separator_index = text.find('-');
  const auto text_generation = parse_unsigned(text.substr(0, separator_index));
  const auto nanoseconds = parse_unsigned(text.substr(separator_index + 1));
  if (separator_index == std::string_view::npos || !text_generation || !nanoseconds ||
      *nanoseconds > INT64_MAX) {
    return make_api_error(kInvalidArgument, "issue_time: \"{}\" is not a result of `action time`",
                          text);
  }
  return *text_generation == generation ? WallTime{Duration{*nanoseconds}} : WallTime{};
}

ApiResult<Json> show_action_time(Call& call) {
  constexpr Duration kTimeout = 3s;  // As for the reads of ClusterReader.
  const Duration age = call.find_value<std::uint32_t>("age_ms").value_or(0) * 1ms;
  IssueTimeQuery query{call.get_cluster(), read_clocks().monotonic - call.get_age() - age,
                       kTimeout};
  std::optional<ApiResult<WallTime>> time;
  while (!(time = query.poll_result())) {
    std::this_thread::sleep_for(200us);
  }
  KESTREL_RETURN_IF_ERROR(*time);
  return Json{
      {"issue_time", format_issue_time(call.get_cluster().get_genesis().generation, **time)}};
}

}  // namespace kestrel::admin

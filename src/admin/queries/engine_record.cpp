#include "admin/queries/engine_record.h"

#include <fmt/format.h>

#include <thread>

#include "io/http_client.h"

namespace kestrel::admin {
namespace {

constexpr Duration kStatusTimeout = 500ms;
constexpr Duration kIndexTimeout = 3s;
constexpr Duration kSequencingTimeout = 1s;
constexpr Duration kPollInterval = 10ms;

}  // namespace

ApiResult<std::uint64_t> EngineRecord::fetch_current_index() {
  ReadIndex read_index;
  const MonotonicTime deadline = read_clocks().monotonic + kIndexTimeout;
  for (Statuses statuses; read_clocks().monotonic < deadline;
       std::this_thread::sleep_for(kPollInterval)) {
    statuses = fetch_statuses(/*should_confirm_leader=*/true);
    for (const std::optional<RecordStatus>& status : statuses) {
      read_index.add_progress(status.value_or(RecordStatus{}).leader);
    }
    std::uint64_t index = kNoLastIndex;
    for (const std::optional<RecordStatus>& status : statuses) {
      if (status && read_index.is_reached(status->readable_index)) {
        index = std::min(index, status->readable_index);
      }
    }
    if (index != kNoLastIndex) {
      select_standby(statuses);
      return index;
    }
  }
  return make_api_error(
      kUnavailable, "engine {} {}", engine_id_,
      read_index.is_confirmed() ? "has not synced its newest orders to a disk" : "has no leader");
}

ApiResult<> EngineRecord::wait_for_sequenced_trades() {
  const auto index = fetch_current_index();
  KESTREL_RETURN_IF_ERROR(index);
  std::uint64_t required_count = UINT64_MAX;
  for (const MonotonicTime deadline = read_clocks().monotonic + kSequencingTimeout;
       read_clocks().monotonic < deadline; std::this_thread::sleep_for(kPollInterval)) {
    for (const auto& status : fetch_statuses(/*should_confirm_leader=*/false)) {
      if (!status || !status->is_serving || status->readable_index < *index) {
        continue;
      }
      if (!status->has_unfinished_command) {
        required_count = std::min(required_count, status->reports.queued_count);
      }
      if (status->reports.sequenced_count >= required_count) {
        return {};
      }
    }
  }
  return make_api_error(kUnavailable, "the sequencer has yet to receive trades of engine {}",
                        engine_id_);
}

ApiResult<std::uint64_t> EngineRecord::fetch_readable_index() {
  auto status = fetch_status(replica_index_, /*should_confirm_leader=*/false);
  if (!status || !status->is_serving || status->is_sync_stalled) {
    const Statuses statuses = fetch_statuses(/*should_confirm_leader=*/false);
    select_standby(statuses);
    status = statuses[replica_index_];
  }
  if (!status || !status->is_serving) {
    return make_api_error(kUnavailable, "no replica of engine {} serves", engine_id_);
  }
  return status->readable_index;
}

ApiResult<EngineRecord::EventPage> EngineRecord::fetch_page(
    const std::string& target, RecordQuery query, const std::vector<AccountId>& account_ids,
    Duration timeout) {
  query.accepts_whole_events = true;
  const std::string body = encode_record_body(query, account_ids);
  RecordPage gap{.next_position = {kNoLastIndex}, .status = PageStatus::kMissing};
  std::vector<std::string> errors;
  for (std::uint8_t count = 0; count < kReplicaCount;
       ++count, replica_index_ = (replica_index_ + 1) % kReplicaCount) {
    const auto reply = send_request(replica_index_, target, body, timeout);
    auto page = reply ? decode_event_page(*reply) : std::nullopt;
    if (!page) {
      errors.push_back(reply ? fmt::format("a page of {} bytes is malformed", reply->size())
                             : reply.error().message);
    } else if (page->header.status != PageStatus::kMissing) {
      return std::move(*page);
    } else {
      gap.gap_time = std::max(gap.gap_time, page->header.gap_time);
      if (page->header.next_position <= gap.next_position) {
        gap.next_position = page->header.next_position;
        gap.next_time = page->header.next_time;
      }
    }
  }
  if (!errors.empty()) {
    return make_api_error(kUnavailable, "no replica of engine {} that answers has entry {}: {}",
                          engine_id_, query.position.index, fmt::join(errors, "; "));
  }
  return EventPage{gap};
}

Result<std::string> EngineRecord::send_request(std::uint8_t replica_index,
                                               const std::string& target, const std::string& body,
                                               Duration timeout) const {
  const NodeConfig* const node = deployment_.find_node(get_node_id(replica_index));
  if (node == nullptr) {
    return make_error("the config lacks {}", format_node_name(get_node_id(replica_index)));
  }
  return send_node_request(
      deployment_, *node, {body.empty() ? "GET" : "POST", target, body, "application/octet-stream"},
      timeout);
}

std::optional<RecordStatus> EngineRecord::fetch_status(std::uint8_t replica_index,
                                                       bool should_confirm_leader) const {
  const std::string target =
      fmt::format("{}{}", kRecordStatusPath, should_confirm_leader ? "?confirm=1" : "");
  const auto body =
      call_replica<RecordStatus, AccountId>(replica_index, target, {}, kStatusTimeout);
  return body ? std::optional{body->header} : std::nullopt;
}

EngineRecord::Statuses EngineRecord::fetch_statuses(bool should_confirm_leader) const {
  Statuses statuses;
  std::ranges::copy(map_in_parallel(kReplicaCount,
                                    [&](std::size_t index) {
                                      return fetch_status(index, should_confirm_leader);
                                    }),
                    statuses.begin());
  return statuses;
}

void EngineRecord::select_standby(const Statuses& statuses) {
  const auto get_rank = [](const std::optional<RecordStatus>& status) {
    return !status ? std::tuple{false, false, false, false, false}
                   : std::tuple{true, bool{status->is_serving}, !status->is_sync_stalled,
                                !status->is_leader, !status->is_responder};
  };
  replica_index_ = std::ranges::max_element(statuses, {}, get_rank) - statuses.begin();
}

}  // namespace kestrel::admin

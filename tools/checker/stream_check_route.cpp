#include "checker/stream_check_route.h"

#include <nlohmann/json.hpp>
#include <thread>

#include "checker/stream_check.h"
#include "io/http_client.h"
#include "storage/posix_disk.h"
#include "stream/journal/trade_journal_reader.h"

namespace kestrel::history {
namespace {

constexpr const char* kPath = "/internal/v1/stream-check";
constexpr WorkerPool kPool{1};
constexpr std::size_t kMaxRequestBytes = 64;
constexpr Duration kProbeTimeout = 1s;
constexpr Duration kMinCheckTimeout = 10s;
constexpr Duration kCheckTimeoutPerEvent = 1us;
constexpr int kAttemptCount = 3 * kReplicaCount;
constexpr Duration kRetryDelay = 100ms;  // A journal lags the commit by tens of milliseconds.

Result<CheckResult> check_journal(const std::filesystem::path& directory, SequenceRange range,
                                  const ReceivedRequest& request) {
  constexpr std::size_t kReadsPerAbandonmentCheck = 1'024;
  const auto disk = open_posix_disk_reader(directory);
  KESTREL_RETURN_IF_ERROR(disk);
  auto journal = TradeJournalReader::open(**disk, get_generation(range.last));
  KESTREL_RETURN_IF_ERROR(journal);
  if (journal->get_last_sequence() < range.last) {
    return make_error("the trade journal ends at sequence {}, before {}",
                      journal->get_last_sequence(), range.last);
  }
  CheckResult result;
  StreamCheck check{range.after, /*starts_at_genesis=*/false};
  Sequence sequence = range.after;
  for (std::size_t read_count = 1; sequence < range.last; ++read_count) {
    const EventSpan events = journal->find_events(sequence + 1, range.last - sequence);
    if (events.empty()) {
      return make_error("event {} is absent or corrupt in the trade journal", sequence + 1);
    }
    if (read_count % kReadsPerAbandonmentCheck == 0 && request.is_abandoned()) {
      return make_error("the client has closed its connection");
    }
    for (const StreamEvent& event : events) {
      check.on_event(event, result);
    }
    sequence = sequence + events.size();
  }
  check.finish_checks(/*may_continue=*/true, result);
  return result;
}

Result<CheckResult> request_replica_check(const Deployment& deployment, const NodeConfig& node,
                                          SequenceRange range) {
  // The check's own timeout is too long to detect a host that is down.
  KESTREL_RETURN_IF_ERROR(fetch_status_text(format_node_url(deployment, node), kProbeTimeout));
  const auto body = send_node_request(
      deployment, node, {"POST", kPath, nlohmann::json::array({range.after, range.last}).dump()},
      kMinCheckTimeout +
          static_cast<std::int64_t>(range.last - range.after) * kCheckTimeoutPerEvent);
  KESTREL_RETURN_IF_ERROR(body);
  try {
    return decode_result(nlohmann::json::parse(*body));
  } catch (const nlohmann::json::exception& error) {
    return make_error("POST {} returned an invalid body: {}", kPath, error.what());
  }
}

}  // namespace

void add_stream_check_route(HttpRouter& router, const std::filesystem::path& data_directory) {
  const auto serve_request = [data_directory](const ReceivedRequest& request) {
    SequenceRange range;
    try {
      std::tie(range.after, range.last) =
          nlohmann::json::parse(request.body).get<std::pair<Sequence, Sequence>>();
    } catch (const nlohmann::json::exception& error) {
      return make_error_response(400, fmt::format("expected two sequences: {}", error.what()));
    }
    const auto result = check_journal(data_directory, range, request);
    return result ? make_json_response(200, encode_result(*result))
                  : make_error_response(409, result.error().message);
  };
  router.add_route("POST", kPath,
                   {.handler = serve_request, .pool = &kPool, .max_body_bytes = kMaxRequestBytes});
}

CheckResult request_stream_check(const Deployment& deployment, SequenceRange range) {
  for (int attempt = 1;; ++attempt) {
    // Replica 0, which normally leads, is the last to be asked.
    const NodeConfig& node = *deployment.find_node(make_sequencer_node(attempt % kReplicaCount));
    const auto result = request_replica_check(deployment, node, range);
    if (result || attempt == kAttemptCount) {
      return result ? *result : CheckResult{.source_errors = {result.error().message}};
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
}

}  // namespace kestrel::history

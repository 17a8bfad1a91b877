#include "admin/audit/kill_row_export.h"

#include "admin/api/arguments.h"
#include "admin/audit/audit_record.h"
#include "io/http_client.h"

namespace kestrel::admin {
namespace {

constexpr const char* kRowsPath = "/internal/v1/kill-rows";
constexpr WorkerPool kRowPool{1};
constexpr std::size_t kPageRowCount = 256;  // The event loop copies them.
constexpr Duration kRequestTimeout = 1s;

}  // namespace

std::vector<Json> make_kill_records(std::span<const KillAuditRow> rows) {
  std::vector<Json> records;
  for (const KillAuditRow& row : rows) {
    Json& record = records.emplace_back(Json::parse(row.text));
    // A refusal is left to the attempt's own record, whose message is better, or to
    // OutcomeResolver.
    if (row.outcome && row.outcome->status == RequestStatus::kOk) {
      std::ignore = add_stored_outcome(record, *row.outcome);
    }
  }
  return records;
}

AuditRowKey get_row_key(const Json& record) {
  const AttemptIdentity identity = find_attempt_identity(record).value_or(AttemptIdentity{});
  return {identity.request.request_id, identity.request.request_id_high, identity.attempt_id};
}

void add_kill_row_route(NodeRuntime& runtime, KillRowLister list_rows) {
  const auto serve_rows = [&runtime,
                           list_rows = std::move(list_rows)](const ReceivedRequest& request) {
    const auto parse_value = [&](const char* name) {
      return parse_unsigned(request.get_query_value(name)).value_or(0);
    };
    const AuditRowKey first{RequestId{parse_value("id")}, parse_value("id_high"),
                            static_cast<std::uint32_t>(parse_value("attempt_id"))};
    std::vector<KillAuditRow> rows;
    if (!runtime.get_event_loop().execute_task([&] { rows = list_rows(first, kPageRowCount); })) {
      return make_error_response(503, "the replica is stopping");
    }
    return HttpResponse{.body = format_json(make_kill_records(rows))};
  };
  runtime.get_http_router().add_route("GET", kRowsPath, {.handler = serve_rows, .pool = &kRowPool});
}

std::vector<Json> fetch_kill_records(const Deployment& deployment, const NodeConfig& replica) {
  std::vector<Json> records;
  for (AuditRowKey first;;) {
    const std::string target =
        fmt::format("{}?id={}&id_high={}&attempt_id={}", kRowsPath, first.request_id,
                    first.request_id_high, first.attempt_id);
    const Json page = Json::parse(
        send_node_request(deployment, replica, {"GET", target}, kRequestTimeout).value_or(""),
        nullptr, false);
    if (page.is_array()) {
      records.insert(records.end(), page.begin(), page.end());
    }
    if (!page.is_array() || page.size() < kPageRowCount) {
      return records;
    }
    first = get_row_key(records.back());
    records.pop_back();  // The next page starts with it.
  }
}

}  // namespace kestrel::admin

#include <future>

#include "admin/actions/request_id.h"
#include "admin/api/call.h"
#include "admin/api/handlers.h"
#include "admin/audit/audit_mirror.h"
#include "admin/queries/node_rows.h"
#include "io/http_client.h"

namespace kestrel::admin {
namespace {

constexpr std::uint32_t kDefaultRecordCount = 100;
constexpr std::uint32_t kMaxRecordCount = 100'000;
constexpr Duration kStatusTimeout = 500ms;

NodeRow fetch_node_row(const Deployment& deployment, const NodeConfig& node, bool has_metrics,
                       Duration timeout) {
  const StatusProbe probe = probe_status(format_node_url(deployment, node), timeout);
  const Json status = Json::parse(probe.text.value_or(""), nullptr, false);
  Json row{{"name", format_node_name(node.id)},
           {"role", get_role_name(node.id.role)},
           {"url", format_node_url(deployment, node)},
           {"state", "unreachable"},
           {"healthy", false}};
  if (status.is_object() && status.value("name", Json()) == row["name"]) {
    for (const auto& [key, value] : status.items()) {
      if (has_metrics || row.contains(key)) {
        row[key] = value;
      }
    }
  }
  return {std::move(row), probe.is_unanswered};
}

}  // namespace

ApiResult<Json> list_audit_records(Call& call) {
  const auto limit = call.find_value<std::uint32_t>("limit").value_or(kDefaultRecordCount);
  if (limit > kMaxRecordCount) {
    return make_api_error(kInvalidArgument, "limit: {} is above {}; read the audit files instead",
                          limit, kMaxRecordCount);
  }
  Json filter = Json::object();
  const auto firm_name = call.find_value<FirmName>("firm");
  const std::string_view firm_text = firm_name ? trim_text(*firm_name) : "";
  const auto request_id = call.find_value<std::string>("request_id");
  if (request_id) {
    filter["request_key"] = format_request_key(make_request_key(*request_id, firm_text).id);
  }
  if (const auto account_id = call.find_value<AccountId>("account_id")) {
    filter["account_id"] = *account_id;
  }
  if (firm_name) {
    KESTREL_RETURN_IF_ERROR(call.resolve_firm());
    filter["operator_firm"] = firm_text;
  }
  const std::vector<std::string> unreachable_names = call.get_audit().copy_from_peers();
  call.get_audit().copy_from_sequencers();
  // The extra record shows whether the limit omits any.
  auto records = call.get_audit().get_store().read_records(filter, limit + 1);
  if (!records) {
    call.get_audit().repair_files();
    std::ignore = call.get_audit().copy_from_peers();  // A repaired file can have been too short.
    records = call.get_audit().get_store().read_records(filter, limit + 1);
  }
  if (records && records->empty() && request_id && !firm_name) {
    filter.erase("request_key");  // That of a firm's operator depends on the firm.
    filter["request_id"] = *request_id;
    records = call.get_audit().get_store().read_records(filter, limit + 1);
  }
  if (!records) {
    return make_api_error(kUnavailable, "{}", records.error().message);
  }
  const bool is_truncated = records->size() > limit;
  Json result{{"records", std::move(*records)}, {"unreachable_nodes", unreachable_names}};
  if (is_truncated) {
    result["records"].erase(0);
    result["truncated"] = true;
  }
  return result;
}

std::vector<NodeRow> fetch_node_rows(const Call& call, bool has_metrics, Duration timeout) {
  const auto deployment = call.get_cluster().load_current_deployment();
  // In parallel, so that any number of unresponsive nodes costs one timeout.
  std::vector<std::future<NodeRow>> rows;
  rows.reserve(deployment->nodes.size());
  for (const NodeConfig& node : deployment->nodes) {
    rows.push_back(std::async(std::launch::async, fetch_node_row, std::cref(*deployment),
                              std::cref(node), has_metrics, timeout));
  }
  std::vector<NodeRow> nodes;
  nodes.reserve(rows.size());
  for (std::future<NodeRow>& row : rows) {
    nodes.push_back(row.get());
  }
  return nodes;
}

ApiResult<Json> list_nodes(Call& call) {
  const bool has_metrics = call.find_value<bool>("metrics").value_or(false);
  Json nodes = Json::array();
  for (NodeRow& node : fetch_node_rows(call, has_metrics, kStatusTimeout)) {
    nodes.push_back(std::move(node.row));
  }
  return Json{{"nodes", std::move(nodes)}};
}

}  // namespace kestrel::admin

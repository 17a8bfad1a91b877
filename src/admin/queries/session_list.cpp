#include <arpa/inet.h>
#include <fmt/format.h>

#include <future>

#include "admin/api/call.h"
#include "admin/api/handlers.h"
#include "io/http_client.h"
#include "wire/session_summary.h"

namespace kestrel::admin {
namespace {

constexpr Duration kGatewayTimeout = 1s;

Json describe_session(const SessionSummary& session, NodeId gateway) {
  const auto octets = std::bit_cast<std::array<std::uint8_t, 4>>(htonl(session.peer_address));
  return {{"username", trim_text(session.username)},
          {"gateway", format_node_name(gateway)},
          {"session", trim_text(session.name)},
          {"connected", bool{session.is_connected}},
          {"address",
           session.peer_address == 0 ? Json() : Json(fmt::to_string(fmt::join(octets, ".")))},
          {"account_count", session.account_count}};
}

}  // namespace

ApiResult<Json> list_sessions(Call& call) {
  const auto deployment = call.get_cluster().load_current_deployment();
  std::vector<std::pair<NodeId, std::future<Result<std::string>>>> replies;
  for (const NodeConfig& node : deployment->nodes) {
    if (node.id.role == Role::kGateway) {
      replies.emplace_back(node.id, std::async(std::launch::async, [&] {
                             return send_node_request(*deployment, node, {"GET", kSessionsPath},
                                                      kGatewayTimeout);
                           }));
    }
  }
  Json unresponsive_names = Json::array();
  std::multimap<Username, std::pair<SessionSummary, NodeId>> sessions;
  for (auto& [gateway, reply] : replies) {
    const auto body = reply.get();
    if (!body) {
      unresponsive_names.push_back(format_node_name(gateway));
      continue;
    }
    for (Bytes bytes = std::as_bytes(std::span{*body});
         const auto session = consume_value<SessionSummary>(bytes);) {
      sessions.emplace(session->username, std::pair{*session, gateway});
    }
  }
  // After the sessions, so that none is of a login that has left the firm.
  const auto members = FirmMembers::fetch(call);
  KESTREL_RETURN_IF_ERROR(members);
  const auto selected_name = call.find_value<Username>("username");
  bool is_known = true;
  Json rows = Json::array();
  KESTREL_RETURN_IF_ERROR(call.visit_reference_data([&](const ReferenceData& data) {
    is_known = !selected_name || data.find_login(*selected_name) != nullptr;
    for (const auto& [username, entry] : sessions) {
      const Login* const login = data.find_login(username);
      if (selected_name.value_or(username) == username &&
          (!*members || (login != nullptr && (*members)->has_login(*login)))) {
        rows.push_back(describe_session(entry.first, entry.second));
      }
    }
  }));
  if (!is_known) {
    return make_unknown_login_error(*selected_name);
  }
  return Json{{"unresponsive_gateways", std::move(unresponsive_names)},
              {"sessions", std::move(rows)}};
}

}  // namespace kestrel::admin

#include "admin/access/operator_endpoints.h"

#include <xxhash.h>

#include "admin/access/access_control.h"
#include "admin/access/operator_token.h"
#include "admin/actions/login_password.h"
#include "io/http_client.h"

namespace kestrel::admin {
namespace {

ApiResult<Json> submit_change(Call& call, Operator change, bool is_new = false) {
  change.name = call.get_value<OperatorName>("name");
  return call.submit_request({.is_new_login = is_new,
                              .event = make_event(EventType::kOperatorChanged, kNoAccount, change)},
                             fmt::format("operator {}", trim_text(change.name)));
}

/// Has the sequencer store kUnknownFirm as the outcome of the request id: no firm has an empty
/// name.
ApiResult<Json> submit_unknown_firm(Call& call, OperatorRole role) {
  const std::string firm_name{trim_text(call.get_value<FirmName>("firm"))};
  const std::string arguments = fmt::format(
      "{} {} {}", trim_text(call.get_value<OperatorName>("name")), firm_name, to_underlying(role));
  const FirmChange change{{.name = {}}, FirmAction::kSetLimit};
  return call.submit_request({.precondition_hash = XXH32(arguments.data(), arguments.size(), 0),
                              .event = make_event(EventType::kFirmChanged, kNoAccount, change)},
                             "firm " + firm_name);
}

ApiResult<Json> submit_new_token(Call& call, Operator change, bool is_new) {
  const auto& request_id = call.get_value<std::string>("request_id");
  if (!has_random_form(request_id)) {
    return make_api_error(kInvalidArgument,
                          "request_id: its repeat returns the token, so it needs 32 random "
                          "hexadecimal digits or a UUID");
  }
  const auto& name = call.get_value<OperatorName>("name");
  const std::vector<SecretKey> keys = list_accepted_keys(call);
  // The variants are a new request, the refusal of an unknown firm, and the repeat under each key.
  // The firm may have been created after an earlier attempt, or before a concurrent one.
  const std::size_t variant_index = call.select_variant(2 + keys.size());
  if (variant_index > 0) {
    call.restrict_to_repeat();
  }
  if (call.find_value<FirmName>("firm")) {
    const ApiResult<FirmId> firm_id = call.resolve_firm();
    if (variant_index == 1 ||
        (!firm_id && firm_id.error().kind.http_status == kUnknownFirm.http_status)) {
      return submit_unknown_firm(call, change.role);
    }
    KESTREL_RETURN_IF_ERROR(firm_id);
    change.firm_id = *firm_id;
  }
  const SecretKey& key = keys[variant_index < 2 ? 0 : variant_index - 2];
  const std::string token = derive_operator_token(key, name, request_id);
  change.token_hash = hash_token(token);
  call.require_secret_claim(trim_text(name));
  return submit_change(call, change, is_new).map([&](Json result) {
    result.update(Json{{"name", trim_text(name)}, {"token", token}});
    return result;
  });
}

ApiResult<Json> create_operator(Call& call) {
  const auto role = call.find_value<ChoiceIndex>("role");
  if (!role) {
    return make_api_error(kInvalidArgument, "missing parameter \"role\"");
  }
  return submit_new_token(call, {.role = static_cast<OperatorRole>(*role)}, /*is_new=*/true);
}

ApiResult<Json> reset_token(Call& call) { return submit_new_token(call, {}, /*is_new=*/false); }

ApiResult<Json> revoke_operator(Call& call) { return submit_change(call, {.is_revoked = true}); }

ApiResult<Json> list_operators(Call& call) {
  const auto firm_id = call.resolve_firm();
  KESTREL_RETURN_IF_ERROR(firm_id);
  Json rows = Json::array();
  KESTREL_RETURN_IF_ERROR(call.visit_reference_data([&](const ReferenceData& data) {
    for (const auto& [name, entry] : data.get_operator_table().get_operators()) {
      if (*firm_id == kAllFirms || entry.firm_id == *firm_id) {
        rows.emplace_back(describe_operator(entry))["firm"] =
            entry.has_firm()
                ? Json(trim_text(data.get_risk_settings().get_firm(entry.firm_id).name))
                : Json();
      }
    }
  }));
  return Json{{"operators", std::move(rows)}};
}

/// A caller that uses TLS gets no address at which it would send its token without.
Json list_admin_urls(Call& call) {
  const auto deployment = call.get_cluster().load_current_deployment();
  Json urls = Json::array();
  for (const NodeConfig& node : deployment->nodes) {
    if (call.is_encrypted() && node.tls_port != 0) {
      urls.push_back(fmt::format("https://{}:{}", deployment->get_address(node), node.tls_port));
    } else if (!call.is_encrypted() && node.id.role == Role::kAdmin) {
      urls.push_back(format_node_url(*deployment, node));
    }
  }
  return urls;
}

ApiResult<Json> show_caller(Call& call) {
  const Caller& caller = call.get_caller();
  Json result = describe_operator(caller);
  result["firm"] = caller.has_firm() ? Json(caller.get_firm_text()) : Json();
  result["admin_urls"] = list_admin_urls(call);
  Json commands = Json::array();
  Json ordered_commands = Json::array();
  for (const EndpointGroup& group : get_endpoint_groups()) {
    for (const Endpoint& endpoint : group.endpoints) {
      if (check_permission(endpoint, caller)) {
        commands.push_back(endpoint.get_command());
        if (endpoint.is_ordered()) {
          ordered_commands.push_back(endpoint.get_command());
        }
      }
    }
  }
  result.update(Json{{"commands", commands}, {"ordered_commands", ordered_commands}});
  return result;
}

}  // namespace

std::vector<Endpoint> make_operator_endpoints() {
  using enum EndpointKind;
  const Parameter name{"name", OperatorName{}, "Operator name, of up to 16 characters",
                       /*is_required=*/true};
  return {
      {"create",
       "Create an operator and print its token",
       kSetting,
       kAdministerVenue,
       create_operator,
       {name,
        {"role", ChoiceIndex{}, "viewer, risk or admin; required", false, kOperatorRoleNames},
        {"firm", FirmName{}, "Limit the operator to this firm"}}},
      {"reset-token",
       "Replace the token and print the new one",
       kSetting,
       kAdministerVenue,
       reset_token,
       {name}},
      {"revoke", "End the operator's access", kAction, kAdministerFirm, revoke_operator, {name}},
      {"list",
       "List operators",
       kQuery,
       kAdministerFirm,
       list_operators,
       {{"firm", FirmName{}, "Only this firm's operators"}}},
      {"show", "Show the caller's name, role, firm and commands", kQuery, kViewMarket, show_caller},
  };
}

}  // namespace kestrel::admin

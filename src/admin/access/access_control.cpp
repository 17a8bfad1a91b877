#include "admin/access/access_control.h"

#include "admin/access/operator_token.h"
#include "config/secrets.h"
#include "stream/held_credentials.h"

namespace kestrel::admin {
namespace {

constexpr Duration kOptionalReadTimeout = 100ms;

/// Returns the result of `read`, whose calls of `reader` fail after kOptionalReadTimeout.
auto read_with_timeout(ClusterReader& reader, const auto& read) {
  reader.set_cancellation([deadline = read_clocks().monotonic + kOptionalReadTimeout] {
    return read_clocks().monotonic >= deadline;
  });
  auto result = read();
  reader.set_cancellation({});
  return result;
}

bool is_admin_token(const Deployment& deployment, std::string_view token) {
  return contains_token(list_admin_tokens(deployment), token);
}

std::optional<Caller> find_caller(const ReferenceData& data, const TokenHash& token_hash) {
  const Operator* const entry = data.get_operator_table().find_active_operator(token_hash);
  if (entry == nullptr) {
    return std::nullopt;
  }
  Caller caller{*entry};
  if (entry->has_firm()) {
    caller.firm_name = data.get_risk_settings().get_firm(entry->firm_id).name;
  }
  return caller;
}

ApiResult<> check_account_firm(Call& call, AccountId account_id) {
  const auto snapshot = call.begin_read().and_then(
      [&](Sequence sequence) { return call.get_reader().fetch_ledger(account_id, sequence); });
  KESTREL_RETURN_IF_ERROR(snapshot);
  return snapshot->ledger.firm_id == call.get_caller().firm_id
             ? ApiResult<>{}
             : make_unknown_account_error(account_id);
}

std::optional<AccountId> find_first_account(const ReferenceData& data, const Username& username) {
  const Login* const login = data.find_login(username);
  return login != nullptr && !login->account_ids.empty() ? std::optional{login->account_ids.front()}
                                                         : std::nullopt;
}

ApiResult<> check_login_firm(Call& call, const Username& username) {
  std::optional<AccountId> account_id;
  KESTREL_RETURN_IF_ERROR(call.visit_reference_data(
      [&](const ReferenceData& data) { account_id = find_first_account(data, username); }));
  const auto result = account_id ? check_account_firm(call, *account_id) : ApiResult<>{};
  const bool is_unknown =
      !account_id || (!result && result.error().kind.http_status == kUnknownAccount.http_status);
  return is_unknown ? make_unknown_login_error(username) : result;
}

/// Returns whether the parameter limits the query to the caller's firm.
ApiResult<bool> restrict_parameter(const Parameter& parameter, Call& call) {
  const std::string& name = parameter.name;
  const auto confirm_restriction = [] { return true; };
  if (std::holds_alternative<FirmName>(parameter.prototype)) {
    const FirmName own_name = *call.get_caller().firm_name;
    if (const FirmName requested = call.find_value<FirmName>(name).value_or(own_name);
        requested != own_name) {
      return make_unknown_firm_error(requested);
    }
    call.set_value(name, own_name);
    return true;
  }
  if (name == "account_id" && call.find_value<AccountId>(name)) {
    return check_account_firm(call, call.get_account_id()).map(confirm_restriction);
  }
  if (name == "username" && call.find_value<Username>(name)) {
    return check_login_firm(call, call.get_value<Username>(name)).map(confirm_restriction);
  }
  return false;
}

/// Returns an event on the subject of a firm's control, which is its first parameter.
StreamEvent make_subject_event(const Endpoint& endpoint, const Arguments& arguments) {
  const Parameter& subject = endpoint.parameters.front();
  if (std::holds_alternative<FirmName>(subject.prototype)) {
    const auto limit = arguments.find_value<Money>("limit");  // A firm may only lower it.
    const FirmChange change{{arguments.get_value<FirmName>(subject.name), limit.value_or(Money{})},
                            limit ? FirmAction::kSetLimit : FirmAction::kSuspend};
    return make_event(EventType::kFirmChanged, kNoAccount, change);
  }
  if (std::holds_alternative<Username>(subject.prototype)) {
    return make_event(EventType::kCredentialChanged, kNoAccount,
                      Credential{arguments.get_value<Username>(subject.name)});
  }
  return {.account_id = arguments.get_value<AccountId>(subject.name),
          .type = EventType::kLimitsChanged};
}

/// A control other than a kill can first wait for reads, which an import delays. The sequencer
/// stops trading meanwhile only if it knows of the control.
void announce_control(const Endpoint& endpoint, const ValueReader& read_values,
                      const Caller& caller, ClusterAccess& cluster) {
  if (!endpoint.is_urgent() || endpoint.is_kill_switch() || !check_permission(endpoint, caller)) {
    return;
  }
  const auto arguments = read_values().and_then(
      [&](const Json& values) { return Arguments::parse(endpoint.parameters, values); });
  if (arguments) {
    cluster.announce_urgent_action(
        caller.id, caller.has_firm() ? make_subject_event(endpoint, *arguments) : StreamEvent{});
  }
}

}  // namespace

bool is_issued_token(const Deployment& deployment, std::string_view token) {
  return is_admin_token(deployment, token) ||
         std::ranges::any_of(list_password_keys(deployment),
                             [&](const SecretKey& key) { return has_valid_mac(key, token); });
}

ApiResult<Caller> authenticate_caller(const Endpoint& endpoint, const ReceivedRequest& request,
                                      const ValueReader& read_values, ClusterAccess& cluster) {
  if (is_admin_token(cluster.get_initial_deployment(), request.token)) {
    announce_control(endpoint, read_values, Caller{}, cluster);
    return Caller{};
  }
  std::optional<Caller> caller;
  bool is_held = false;
  const auto set_caller = [&, token_hash = hash_token(request.token)](const ReferenceData& data) {
    is_held = is_token_held(token_hash, data, cluster.get_genesis());
    caller = is_held ? std::nullopt : find_caller(data, token_hash);
  };
  const auto reader = cluster.acquire_reader();
  KESTREL_RETURN_IF_ERROR(reader);
  KESTREL_RETURN_IF_ERROR(cluster.visit_reference_data(**reader, Sequence{}, set_caller));
  // A read barrier waits for an import. A control does not need one, because the sequencer checks
  // its operator. Neither does `action time`, which precedes it and reveals only a clock.
  const bool is_time_critical = endpoint.is_urgent() || endpoint.group_name == "action";
  if (!caller && is_time_critical) {
    KESTREL_RETURN_IF_ERROR(cluster.load_reference_data(**reader, Sequence{}));
    KESTREL_RETURN_IF_ERROR(cluster.visit_reference_data(**reader, Sequence{}, set_caller));
  }
  if (caller) {
    announce_control(endpoint, read_values, *caller, cluster);
  }
  const bool has_bounded_wait = caller && is_time_critical;
  if (!caller || !endpoint.is_kill_switch()) {
    const auto fetch_sequence = [&] { return (*reader)->fetch_last_sequence(); };
    const auto sequence =
        has_bounded_wait ? read_with_timeout(**reader, fetch_sequence) : fetch_sequence();
    if (!sequence && has_bounded_wait) {
      return *caller;
    }
    KESTREL_RETURN_IF_ERROR(sequence);
    KESTREL_RETURN_IF_ERROR(cluster.visit_reference_data(**reader, *sequence, set_caller));
  }
  if (is_held) {
    return make_api_error(kUnauthorized,
                          "the token was restored from a backup or a standby, and is unusable "
                          "until an administrator runs `market resume` or replaces it");
  }
  if (!caller) {
    return make_api_error(kUnauthorized, "{}", describe_status(RequestStatus::kOperatorRevoked));
  }
  return *caller;
}

ApiResult<> check_permission(const Endpoint& endpoint, const Operator& caller) {
  const Permission permission = endpoint.permission;
  if (permission.scope == DataScope::kVenue && caller.has_firm()) {
    return make_api_error(kForbidden, "`{}` is not available to a firm's operator",
                          endpoint.get_command());
  }
  if (caller.role < permission.min_role) {
    return make_api_error(kForbidden, "`{}` requires the role {}; operator {} has the role {}",
                          endpoint.get_command(), get_operator_role_name(permission.min_role),
                          trim_text(caller.name), get_operator_role_name(caller.role));
  }
  return {};
}

ApiResult<> restrict_query_to_firm(const Endpoint& endpoint, Call& call) {
  if (!call.get_caller().has_firm() || endpoint.permission.scope != DataScope::kFirm) {
    return {};
  }
  bool is_restricted = false;
  for (const Parameter& parameter : endpoint.parameters) {
    const auto result = restrict_parameter(parameter, call);
    KESTREL_RETURN_IF_ERROR(result);
    is_restricted = is_restricted || *result;
  }
  return is_restricted
             ? ApiResult<>{}
             : make_api_error(kForbidden, "a firm's operator must give `{}` an account_id",
                              endpoint.get_command());
}

}  // namespace kestrel::admin

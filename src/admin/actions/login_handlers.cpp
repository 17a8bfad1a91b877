#include <boost/algorithm/string/case_conv.hpp>

#include "admin/actions/login_password.h"
#include "admin/actions/request_id.h"
#include "admin/api/call.h"
#include "admin/api/handlers.h"
#include "admin/queries/firm_members.h"
#include "core/password.h"

namespace kestrel::admin {
namespace {

void append_bindings(const Call& call, std::vector<AdminRequest>& batch) {
  for (const AccountId account_id :
       call.find_value<AccountIds>("account_ids").value_or(AccountIds{})) {
    const AccountBinding binding{.username = call.get_value<Username>("username"),
                                 .account_id = account_id};
    batch.push_back({.event = make_event(EventType::kAccountBound, kNoAccount, binding)});
  }
}

ApiResult<Json> submit_login_batch(Call& call, const std::vector<AdminRequest>& batch) {
  const auto username = call.get_value<Username>("username");
  return call.submit_batch(batch, [username](std::size_t, const AdminRequest& request) {
    const StreamEvent& event = request.event;
    std::string subject = fmt::format("login {}", trim_text(username));
    if (event.type == EventType::kAccountBound) {
      subject += fmt::format(", account {}", event.get_body<AccountBinding>().account_id);
    }
    return subject;
  });
}

ApiResult<Json> submit_new_password(Call& call, AdminRequest request, Credential credential) {
  credential.username = call.get_value<Username>("username");
  const bool is_guessable = !has_random_form(call.get_value<std::string>("request_id"));
  const std::vector<SecretKey> keys = list_accepted_keys(call);
  // Each key has this release's form and then the earlier one.
  const std::size_t first_index = is_guessable ? 1 : 0;
  const std::size_t variant_index = call.select_variant(first_index + 2 * keys.size());
  if (variant_index > 0) {
    call.restrict_to_repeat();
  }
  if (is_guessable && variant_index == 0) {
    // The sequencer refuses a deposit without an account, unless an earlier release has used the
    // id. The other variants then get its outcome.
    return call.submit_request({.event = {.type = EventType::kDeposit}},
                               "request_id: its repeat returns the password, so it needs 32 random "
                               "hexadecimal digits or a UUID");
  }
  const bool is_of_earlier_release = (variant_index - first_index) % 2 == 1;
  const SecretKey& key = keys[(variant_index - first_index) / 2];
  const Password password = derive_password(call, key, credential.username, is_of_earlier_release);
  credential.password_hash = hash_password(key, credential.username, password);
  request.event = make_event(EventType::kCredentialChanged, kNoAccount, credential);
  std::vector batch{request};
  append_bindings(call, batch);
  call.require_secret_claim(trim_text(credential.username));
  auto result = submit_login_batch(call, batch);
  KESTREL_RETURN_IF_ERROR(result);
  (*result)["username"] = trim_text(credential.username);
  // The audit record of an earlier release shows the request id to every holder of the token.
  (*result)["password"] =
      is_of_earlier_release || is_guessable ? Json() : Json(trim_text(password));
  return result;
}

Json describe_login(const Login& login) {
  Json result = describe_credential(login.credential);
  result["account_ids"] = login.account_ids;
  return result;
}

/// All of a login's accounts are of one firm.
ApiResult<Sequence> add_firm(Call& call, Json& login) {
  const auto sequence = call.begin_read();
  KESTREL_RETURN_IF_ERROR(sequence);
  const auto snapshot =
      call.get_reader().fetch_ledger(login["account_ids"][0].get<AccountId>(), *sequence);
  KESTREL_RETURN_IF_ERROR(snapshot);
  return call.visit_reference_data([&](const ReferenceData& data) {
    login["firm"] = trim_text(data.get_risk_settings().get_firm(snapshot->ledger.firm_id).name);
  });
}

}  // namespace

ApiResult<Json> create_login(Call& call) {
  return submit_new_password(
      call, {.is_new_login = true},
      {.cancel_on_disconnect = call.find_value<bool>("cancel_on_disconnect").value_or(false)});
}

ApiResult<Json> update_login(Call& call) {
  Credential credential{call.get_value<Username>("username")};
  KeptFields kept;
  call.set_or_keep<bool>("enabled", credential.is_enabled, kept, KeptFields::kIsEnabled);
  call.set_or_keep<bool>("cancel_on_disconnect", credential.cancel_on_disconnect, kept,
                         KeptFields::kCancelOnDisconnect);
  if (kept.mask == (KeptFields::kIsEnabled | KeptFields::kCancelOnDisconnect)) {
    return make_api_error(kInvalidArgument, "expected enabled or cancel_on_disconnect");
  }
  kept.mask |= KeptFields::kPasswordHash;
  return submit_login_batch(
      call, {{.kept_fields = kept,
              .event = make_event(EventType::kCredentialChanged, kNoAccount, credential)}});
}

ApiResult<Json> reset_password(Call& call) {
  return submit_new_password(
      call, {.kept_fields = {KeptFields::kIsEnabled | KeptFields::kCancelOnDisconnect}}, {});
}

ApiResult<Json> bind_accounts(Call& call) {
  std::vector<AdminRequest> batch;
  append_bindings(call, batch);
  return submit_login_batch(call, batch);
}

ApiResult<Json> unbind_account(Call& call) {
  const AccountBinding binding{.username = call.get_value<Username>("username"),
                               .account_id = call.get_account_id()};
  const bool renumbers = call.find_value<bool>("renumber").value_or(false);
  return submit_login_batch(call,
                            {{.removal = renumbers ? Removal::kRemoveAndRenumber : Removal::kRemove,
                              .event = make_event(EventType::kAccountBound, kNoAccount, binding)}});
}

ApiResult<Json> delete_login(Call& call) {
  const Credential credential{call.get_value<Username>("username")};
  return submit_login_batch(
      call, {{.removal = Removal::kRemove,
              .event = make_event(EventType::kCredentialChanged, kNoAccount, credential)}});
}

ApiResult<Json> show_login(Call& call) {
  const auto username = call.get_value<Username>("username");
  ApiResult<Json> result = make_unknown_login_error(username);
  KESTREL_RETURN_IF_ERROR(call.visit_reference_data([&](const ReferenceData& data) {
    if (const Login* login = data.find_login(username); login && !login->is_deleted()) {
      result = describe_login(*login);
    }
  }));
  if (result && !result->at("account_ids").empty()) {
    KESTREL_RETURN_IF_ERROR(add_firm(call, *result));
  }
  return result;
}

ApiResult<Json> list_logins(Call& call) {
  const auto account_id = call.find_value<AccountId>("account_id");
  const auto members = FirmMembers::fetch(call);
  KESTREL_RETURN_IF_ERROR(members);
  const std::string text =
      boost::to_upper_copy(call.find_value<std::string>("contains").value_or(""));
  const std::size_t limit = call.find_value<std::uint32_t>("limit").value_or(UINT32_MAX);
  Json logins = Json::array();
  KESTREL_RETURN_IF_ERROR(call.visit_reference_data([&](const ReferenceData& data) {
    for (const auto& [username, login] : data.get_logins()) {
      if (logins.size() < limit && !login.is_deleted() &&
          trim_text(username).find(text) != std::string_view::npos &&
          (!account_id || std::ranges::count(login.account_ids, *account_id) != 0) &&
          (!*members || (*members)->has_login(login))) {
        logins.push_back(describe_login(login));
      }
    }
  }));
  if (account_id && logins.empty()) {
    KESTREL_RETURN_IF_ERROR(call.fetch_ledger());  // Fails for an unknown account.
  }
  return Json{{"logins", std::move(logins)}};
}

}  // namespace kestrel::admin

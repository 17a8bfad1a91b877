#include "admin/actions/import_plan.h"
#include "admin/actions/login_password.h"
#include "admin/api/handlers.h"

namespace kestrel::admin {

ApiResult<Json> import_accounts(Call& call) {
  // The variants are a new import, its repeat under each key, the batch of an earlier release,
  // which has no ImportMode, and an import that the check against the state has refused.
  const std::vector<SecretKey> keys = list_accepted_keys(call);
  const bool is_dry_run = call.find_value<bool>("dry_run").value_or(false);
  const std::size_t variant_index = is_dry_run ? 0 : call.select_variant(keys.size() + 3);
  const bool is_repeat = variant_index > 0;
  const bool is_of_earlier_release = variant_index == keys.size() + 1;
  const auto result = ImportPlan::create(
      call, keys[is_repeat && variant_index <= keys.size() ? variant_index - 1 : 0], is_repeat);
  KESTREL_RETURN_IF_ERROR(result);
  if (variant_index == keys.size() + 2) {
    (*result)->add_invalid_request();
  }
  const std::shared_ptr<const ImportPlan> plan = *result;
  if (plan->has_logins() && !plan->get_batch().front().is_dry_run) {
    if (!has_random_form(call.get_value<std::string>("request_id"))) {
      return make_api_error(kInvalidArgument,
                            "request_id: its repeat returns the passwords, so it needs 32 random "
                            "hexadecimal digits or a UUID");
    }
    call.require_secret_claim("");
    call.await_completion([plan](Call& completed_call, Json& fields) {
      return plan->add_passwords(completed_call, fields).map([] { return true; });
    });
  }
  call.set_result_handler(std::bind_front(&ImportPlan::apply_findings, plan));
  std::vector<AdminRequest> batch = plan->get_batch();
  if (is_repeat) {
    call.restrict_to_repeat();
  }
  if (is_of_earlier_release && !batch.front().is_dry_run) {
    for (AdminRequest& request : batch) {
      request = {.event = request.event};
    }
  }
  return call.submit_batch(std::move(batch), [plan](std::size_t index, const AdminRequest&) {
    return plan->format_location(index);
  });
}

}  // namespace kestrel::admin

#include "admin/actions/import_plan.h"
#include "admin/api/handlers.h"

namespace kestrel::admin {

ApiResult<Json> import_accounts(Call& call) {
  const auto result = ImportPlan::create(call);
  KESTREL_RETURN_IF_ERROR(result);
  const std::shared_ptr<const ImportPlan> plan = *result;
  if (plan->has_logins() && !plan->get_batch().front().is_dry_run) {
    if (!has_random_form(call.get_value<std::string>("request_id"))) {
      return make_api_error(kInvalidArgument,
                            "request_id: its repeat returns the passwords, so it needs 32 random "
                            "hexadecimal digits or a UUID");
    }
    call.await_completion([plan](Call& completed_call, Json& fields) {
      return plan->add_passwords(completed_call, fields).map([] { return true; });
    });
  }
  call.set_result_handler(std::bind_front(&ImportPlan::apply_findings, plan));
  std::vector<AdminRequest> batch = plan->get_batch();
  // An earlier release may have applied this request id, with a batch that has no ImportMode.
  if (!batch.front().is_dry_run && call.select_variant(2) == 1) {
    for (AdminRequest& request : batch) {
      request = {.event = request.event};
    }
  }
  return call.submit_batch(std::move(batch), [plan](std::size_t index, const AdminRequest&) {
    return plan->format_location(index);
  });
}

}  // namespace kestrel::admin

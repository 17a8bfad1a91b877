#include "admin/api/call.h"
#include "admin/api/handlers.h"

namespace kestrel::admin {
namespace {

/// The sequencer resolves the name, so a kill needs no read.
ApiResult<Json> submit_action(Call& call, FirmAction action, Firm firm = {}) {
  firm.name = call.get_value<FirmName>("name");
  return call.submit_request(
      {.event = make_event(EventType::kFirmChanged, kNoAccount, FirmChange{firm, action})},
      fmt::format("firm {}", trim_text(firm.name)));
}

}  // namespace

ApiResult<Json> create_firm(Call& call) {
  return submit_action(call, FirmAction::kCreate,
                       {.limit = call.find_value<Money>("limit").value_or(Money{})});
}

ApiResult<Json> set_firm_limit(Call& call) {
  return submit_action(call, FirmAction::kSetLimit, {.limit = call.get_value<Money>("limit")});
}

ApiResult<Json> set_firm_warning(Call& call) {
  const auto percent = call.get_value<std::uint32_t>("percent");
  if (percent == 0 || percent > 100) {
    return make_api_error(kInvalidArgument, "percent: {} is not from 1 to 100", percent);
  }
  return submit_action(call, FirmAction::kSetWarning,
                       {.warning_percent = static_cast<std::uint8_t>(percent)});
}

ApiResult<Json> suspend_firm(Call& call) { return submit_action(call, FirmAction::kSuspend); }

ApiResult<Json> kill_firm(Call& call) { return submit_action(call, FirmAction::kKill); }

ApiResult<Json> reinstate_firm(Call& call) { return submit_action(call, FirmAction::kReinstate); }

}  // namespace kestrel::admin

#include "inspection/message_json.h"

#include "admin/trading_json.h"
#include "core/decimal.h"
#include "wire/message_routes.h"
#include "wire/order_messages.h"
#include "wire/sequencer_messages.h"

namespace kestrel {
namespace {

Json describe_epoch(Epoch epoch) { return {{"epoch", epoch}}; }
Json describe_epoch(EpochTag tag) { return {{"epoch_tag", tag.get_bits()}}; }

Json describe_fenced_request(const char* type_name, const auto& request, const Json& fields) {
  Json result{{"type", type_name}, {"account_id", request.account_id}};
  result.update(describe_epoch(request.epoch));
  result.update(fields);
  return result;
}

void add_conditions(ExecutionPolicy policy, Json& result) {
  if (policy.get_lifetime() == ExecutionPolicy::Lifetime::kFillOrKill) {
    result["time_in_force"] = "fok";
  }
  if (policy.is_post_only()) {
    result["post_only"] = true;
  }
  if (policy.is_market()) {
    result["market"] = true;
  }
  if (policy.get_cross() != CrossType::kNone) {
    result["auction"] = describe_cross(policy.get_cross());
  }
}

Json describe_order(const char* type_name, const auto& request) {
  Json result = describe_fenced_request(
      type_name, request,
      {{"order_id", request.order_id},
       {"quantity", request.quantity},
       {"price", format_price(request.price)},
       {"reserve_price", format_price(request.reserve_price)},
       {"time_in_force",
        request.policy.get_time_in_force() == TimeInForce::kImmediateOrCancel ? "ioc" : "day"}});
  add_conditions(request.policy, result);
  return result;
}

Json describe_fields(const EnterRequest& request) {
  Json result = describe_order("enter", request);
  result["side"] = get_side_name(unpack_side(request.side));
  result["instrument_id"] = request.instrument_id;
  return result;
}

Json describe_fields(const SupersededEnterRequest& request) {
  return describe_fields(request.convert_request());
}

Json describe_fields(const ReplaceRequest& request) {
  Json result = describe_order("replace", request);
  result["original_order_id"] = request.original_order_id;
  result["additional_reserved"] = format_money(request.additional_reserved);
  return result;
}

Json describe_fields(const CancelRequest& request) {
  return describe_fenced_request("cancel", request,
                                 {{"order_id", request.order_id}, {"quantity", request.quantity}});
}

template <typename Request, MessageType Type>
Json describe_fields(const ExtendedRequest<Request, Type>& request) {
  Json result = describe_fields(static_cast<const Request&>(request));
  result["minimum_quantity"] = request.minimum_quantity;
  return result;
}

Json describe_fields(const ModifyRequest& request) {
  return describe_fenced_request("modify", request,
                                 {{"order_id", request.order_id},
                                  {"side", get_side_name(request.side)},
                                  {"quantity", request.quantity}});
}

Json describe_fields(const Stamp& stamp) {
  return {{"type", "stamp"},
          {"log_time_ns", stamp.log_time.time_since_epoch().count()},
          {"sequence", stamp.sequence}};
}

Json describe_fields(const MassCancelRequest& request) {
  return describe_fenced_request(
      "mass_cancel", request,
      {{"instrument_id", request.instrument_id}, {"side", get_side_name(request.side)}});
}

Json describe_fields(const FenceRequest& request) {
  return describe_fenced_request("fence", request,
                                 {{"cancel_on_disconnect", bool{request.cancel_on_disconnect}}});
}

Json describe_fields(const RateLimitUpdate& update) {
  return describe_fenced_request("rate_limit_update", update,
                                 {{"refill_milliseconds", update.refill_milliseconds},
                                  {"refill_rate", update.refill_rate.to_double()}});
}

Json describe_fields(const OrderLabel& label) {
  return {{"type", label.is_for_cancel ? "cancel_label" : "order_label"},
          {"account_id", label.account_id},
          {"order_id", label.order_id},
          {"username", trim_text(label.username)},
          {"text", label.get_text()},
          {"target_quantity", label.target_quantity}};
}

Json describe_fields(const DayRequest& /*request*/) { return {{"type", "day_request"}}; }

Json describe_fields(const CredentialRequest& request) {
  return {{"type", "credential_request"}, {"sequence", request.sequence}};
}

Json describe_fields(const OrderIdRequest& request) {
  return {{"type", "order_id_request"}, {"account_id", request.account_id}};
}

Json describe_fields(const Trade& trade) {
  return {{"type", "trade"},
          {"match_number", std::to_string(to_underlying(trade.match_number))},
          {"instrument_id", trade.instrument_id},
          {"quantity", trade.quantity},
          {"price", format_price(trade.price)},
          {"maker_account_id", trade.maker.account_id},
          {"maker_order_id", trade.maker.order_id},
          {"taker_account_id", trade.taker.account_id},
          {"taker_order_id", trade.taker.order_id},
          {"taker_side", get_side_name(trade.taker_side)}};
}

Json describe_fields(const BreakReport& report) {
  Json result{{"type", "break_report"}};
  result.update(describe_break_order(report.order));
  return result;
}

Json describe_fields(const StatusReport& report) {
  Json result{{"type", "status_report"}};
  result.update(describe_instrument_status(report.status));
  return result;
}

Json describe_fields(const CommandApplied& message) {
  return {{"type", "command_applied"}, {"sequence", message.sequence}};
}

Json describe_fields(const UsageReport& report) {
  return {{"type", "usage_report"},
          {"account_id", report.account_id},
          {"sequence", report.sequence},
          {"reserved", format_money(report.get_open_amount())}};
}

Json describe_fields(const MoveReport& report) {
  return {{"type", "move_report"}, {"move_sequence", report.boundary.move_sequence}};
}

Json describe_fields(const FinalCounters& counters) {
  return {{"type", "final_counters"},
          {"account_id", counters.account_id},
          {"engine", counters.engine_id},
          {"execution_count", counters.execution_count}};
}

Json describe_fields(const InstrumentHandover& handover) {
  return {{"type", "instrument_handover"},
          {"instrument_id", handover.instrument.id},
          {"last_price", format_price(handover.last_price)}};
}

Json describe_fields(const FirmControl& control) {
  const auto account_ids = control.get_account_ids();
  return {{"type", "firm_control"},
          {"sequence", control.sequence},
          {"cancels_orders", bool{control.cancels_orders}},
          {"account_ids", std::vector(account_ids.begin(), account_ids.end())}};
}

Json describe_fields(const EngineCommand& command) {
  return {{"type", "engine_command"}, {"event", describe_event(command.event)}};
}

Json describe_fields(const AcquireRequest& request) {
  return {{"type", "acquire"},
          {"account_id", request.account_id},
          {"expected_epoch", request.expected_epoch}};
}

Json describe_fields(const ConditionalLoginRequest& request) {
  return {{"type", "login"},
          {"account_id", request.account_id},
          {"max_sequence", request.max_sequence}};
}

Json describe_fields(const RenewalRequest& request) {
  return {{"type", "renewal"},
          {"account_id", request.account_id},
          {"expected_epoch", request.expected_epoch}};
}

Json describe_fields(const LoginAcquireRequest& request) {
  return describe_fields(request.acquire);
}

Json describe_fields(const TokenAcquireRequest& request) { return describe_fields(request.login); }

Json describe_fields(const WithdrawalDecision& decision) {
  return describe_fenced_request("withdrawal_decision", decision,
                                 {{"request_key", format_request_key(decision.request_id)},
                                  {"amount", format_money(decision.amount)},
                                  {"status", describe_status(decision.status)}});
}

Json describe_fields(const AdminRequest& request) {
  return {{"type", "admin_request"},
          {"request_key", format_request_key(request.request_id)},
          {"event", describe_event(request.event)}};
}

Json describe_fields(const OrderedAdminRequest& ordered) {
  if (ordered.request.is_repeat_only && ordered.request.request_id == RequestId{}) {
    return {{"type", "control_announcement"}};
  }
  return describe_fields(ordered.request);
}

Json describe_fields(const TransferRequest& transfer) {
  return describe_fields(transfer.to_request());
}

Json describe_fields(const ActionTimeRequest& /*request*/) { return {{"type", "action_time"}}; }

Json describe_fields(const AuditRowPart& part) {
  return {{"type", "audit_row_part"}, {"request_key", format_request_key(part.key.request_id)}};
}

Json describe_fields(const AuditRowRelease& release) {
  return {{"type", "audit_row_release"},
          {"request_key", format_request_key(release.key.request_id)}};
}

}  // namespace

Json describe_message(Bytes message) {
  Json result{{"type", "unknown"}, {"code", get_message_type(message)}};
  const auto describe = [&](const auto& fields) { result = describe_fields(fields); };
  GatewayToEngine::visit_message(message, describe);
  SequencerToEngine::visit_message(message, describe);
  EngineToSequencer::visit_message(message, describe);
  GatewayToSequencer::visit_message(message, describe);
  AdminToSequencer::visit_message(message, describe);
  return result;
}

}  // namespace kestrel

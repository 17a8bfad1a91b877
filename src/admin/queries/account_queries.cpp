#include "admin/api/call.h"
#include "admin/api/handlers.h"
#include "admin/queries/account_export.h"
#include "admin/queries/account_history.h"
#include "admin/queries/account_usage.h"
#include "admin/queries/firm_filter.h"
#include "core/decimal.h"
#include "stream/positions.h"

namespace kestrel::admin {
namespace {

constexpr std::uint32_t kDefaultEventCount = 20;
constexpr std::uint32_t kMaxEventCount = 10'000;

Json describe_view(Call& call, const GatewayView& view) {
  const AccountExposure& exposure = view.exposure;
  const auto excess =
      fetch_excess_filled(call, exposure.account_id, exposure.filled, view.header.sequence);
  return {{"gateway", describe_gateway(view.gateway_id)},
          {"state", view.header.has_stream_gap ? "stream_gap" : "active"},
          {"balance", format_money(exposure.balance)},
          {"reserved", format_money(exposure.reserved)},
          {"filled", describe_sum(add_excess(exposure.filled, excess))},
          {"available", format_money(exposure.balance -
                                     std::max(exposure.buy_exposure, exposure.sell_exposure))},
          {"open_order_count", exposure.open_order_count},
          {"epoch", exposure.epoch},
          {"sequence", view.header.sequence}};
}

/// Also copies the view into `usage`.
Json fetch_owner_view(Call& call, AccountUsage& usage) {
  const AccountLedger& ledger = *usage.ledger;
  GatewayViews result;
  GatewayLag lag;
  if (ledger.owner != kNoGateway) {
    lag = fetch_gateway_lag(call, {&ledger.owner, 1});
    result =
        call.get_reader().fetch_views({{ledger.owner, {ledger.account_id}}}, ledger.last_sequence);
  }
  if (!result.views.empty() && !result.views.front().header.has_stream_gap &&
      !is_view_current(call, result.views.front(), lag)) {
    return {{"gateway", describe_gateway(ledger.owner)}, {"state", "lagging"}};
  }
  if (!result.views.empty()) {
    usage.copy_view(result.views.front());
    return describe_view(call, result.views.front());
  }
  return {{"gateway", describe_gateway(ledger.owner)},
          {"state", result.unresponsive_gateways.empty() ? "inactive" : "unresponsive"}};
}

Json describe_risk_settings(const AccountLedger& ledger, const ReferenceData& data) {
  const RiskSettings& settings = data.get_risk_settings();
  const Firm& firm = settings.get_firm(ledger.firm_id);
  const std::optional<Money> next_balance = settings.find_next_balance(ledger.account_id);
  Json position_limits = Json::array();
  for (const PositionLimit& limit : settings.list_position_limits(ledger.account_id)) {
    if (!is_relisted(limit.instrument_id, data)) {
      position_limits.emplace_back(describe_position_limit(limit)).erase("account_id");
    }
  }
  Json result{{"firm", trim_text(firm.name)},
              {"firm_state", describe_firm(firm)["state"]},
              {"credit", format_money(settings.compute_credit(ledger.account_id, ledger.balance))},
              {"next_balance", next_balance ? Json(format_money(*next_balance)) : Json()},
              {"position_limits", std::move(position_limits)}};
  result.update(describe_engine_set(settings.get_engine_set(ledger.account_id)));
  return result;
}

/// Returns the positions that the account's events in `range` add up to.
ApiResult<PositionTable> fetch_positions(Call& call, SequenceRange range) {
  PositionTable positions;
  const auto add_event = [&](const StreamEvent& event) { positions.apply_event(event); };
  KESTREL_RETURN_IF_ERROR(visit_account_events(call, call.get_account_id(), range, add_event));
  return positions;
}

/// Gives events of all types the same three fields.
Json describe_history_row(const StreamEvent& event, const ReferenceData& data) {
  const Json fields = describe_event(event);
  Json details = Json::object();
  for (const auto& [key, value] : fields.items()) {
    if (key == "instrument_id") {
      details["symbol"] = trim_text(data.find_instrument(value.get<InstrumentId>())->symbol);
    } else if (key != "type" && key != "account_id" && !key.ends_with("sequence")) {
      details[key] = value;
    }
  }
  return {{"sequence", event.sequence}, {"type", fields["type"]}, {"details", std::move(details)}};
}

/// Removes what names an account's previous firm and its accounts. `rows` are newest first.
void remove_previous_firms(Json& rows, std::string_view firm_name) {
  bool has_moved = false;
  for (Json& row : rows) {
    Json& details = row["details"];
    if (details.contains("firm") && details["firm"] != firm_name) {
      details.erase("firm");
    }
    if (has_moved) {
      details.erase("to_account_id");
      details.erase("username");
    }
    has_moved = has_moved || row["type"] == "firm_assigned";
  }
}

/// The amounts at another firm's sequences would show its trades and transfers.
ApiResult<> check_past_membership(Call& call, Sequence sequence) {
  if (!call.get_caller().has_firm() || !call.find_value<Sequence>("sequence")) {
    return {};
  }
  bool was_own = false;
  KESTREL_RETURN_IF_ERROR(call.visit_reference_data([&](const ReferenceData& data) {
    was_own = was_own_account(call.get_caller(), data.get_firm_history(), call.get_account_id(),
                              sequence);
  }));
  return was_own ? ApiResult<>{}
                 : make_api_error(kForbidden, "sequence: account {} was another firm's at {}",
                                  call.get_account_id(), sequence);
}

// The amounts can be newer than the ledger, which has the mode and the credit. If a change of the
// balance or the mode lies between them, this reads both again, up to `repeat_count` times.
ApiResult<Json> describe_current_account(Call& call, int repeat_count) {
  const auto snapshot = call.fetch_ledger();
  KESTREL_RETURN_IF_ERROR(snapshot);
  const AccountLedger& ledger = snapshot->ledger;
  Json symbols = Json::array();
  Json settings;
  const auto add_reference_data = [&](const ReferenceData& data) {
    settings = describe_risk_settings(ledger, data);
    for (const auto id : std::span{ledger.restricted_instruments}.first(ledger.restricted_count)) {
      if (!is_relisted(id, data)) {
        symbols.push_back(trim_text(data.find_instrument(id)->symbol));
      }
    }
  };
  KESTREL_RETURN_IF_ERROR(call.get_cluster().visit_reference_data(
      call.get_reader(), snapshot->sequence, add_reference_data));
  AccountUsage usage{ledger};
  Json owner = fetch_owner_view(call, usage);
  add_engine_totals(call, {&usage, 1});
  if (repeat_count > 0 && (usage.has_later_mode || usage.balance != ledger.balance)) {
    return describe_current_account(call, repeat_count - 1);
  }
  const Sequence sequence = std::max(usage.view_sequence, snapshot->sequence);
  usage.excess_filled = fetch_excess_filled(call, ledger.account_id, usage.filled, sequence);
  Json result{{"account_id", ledger.account_id},
              {"sequence", sequence},
              {"balance", format_money(usage.balance)},
              {"filled", describe_sum(add_excess(usage.filled, usage.excess_filled))},
              {"reserved", usage.reserved ? Json(format_money(*usage.reserved)) : Json()},
              {"available", describe_sum(usage.compute_available())},
              {"mode", get_mode_name(ledger.limits.exposure_mode)},
              {"buy_exposure", describe_sum(usage.complete_exposure(usage.buy_exposure))},
              {"sell_exposure", describe_sum(usage.complete_exposure(usage.sell_exposure))},
              {"open_order_count", usage.open_order_count ? Json(*usage.open_order_count) : Json()},
              {"killed", ledger.is_kill_confirmed()},
              {"kill_pending", bool{ledger.is_kill_pending}},
              {"closed", bool{ledger.is_closed}},
              {"epoch", ledger.epoch},
              {"restricted_symbols", std::move(symbols)},
              {"limits", describe_limits(ledger.limits)},
              {"owner", std::move(owner)}};
  result.update(settings);
  return result;
}

}  // namespace

ApiResult<Json> show_account(Call& call) {
  return describe_current_account(call, /*repeat_count=*/2);
}

ApiResult<Json> show_exposure(Call& call) {
  const auto gateway_name = call.find_value<std::string>("gateway");
  const auto deployment = call.get_cluster().load_current_deployment();
  std::map<GatewayId, AccountIds> account_ids;
  for (const NodeConfig& node : deployment->nodes) {
    if (node.id.role == Role::kGateway &&
        (!gateway_name || gateway_name == format_node_name(node.id))) {
      account_ids[GatewayId{node.id.index}] = {call.get_account_id()};
    }
  }
  if (account_ids.empty()) {
    return make_api_error(kInvalidArgument, "gateway: the cluster has no gateway \"{}\"",
                          gateway_name.value_or(""));
  }
  const auto sequence = call.begin_read();
  KESTREL_RETURN_IF_ERROR(sequence);
  const auto [views, unresponsive_gateways] = call.get_reader().fetch_views(account_ids, *sequence);
  if (views.empty()) {
    KESTREL_RETURN_IF_ERROR(call.fetch_ledger());  // Fails for an unknown account.
  }
  Json result{{"account_id", call.get_account_id()},
              {"unresponsive_gateways", Json::array()},
              {"views", Json::array()}};
  std::ranges::transform(unresponsive_gateways, std::back_inserter(result["unresponsive_gateways"]),
                         describe_gateway);
  std::ranges::transform(views, std::back_inserter(result["views"]),
                         [&](const GatewayView& view) { return describe_view(call, view); });
  return result;
}

ApiResult<Json> show_balance(Call& call) {
  const auto snapshot = call.fetch_ledger();
  KESTREL_RETURN_IF_ERROR(snapshot);
  const AccountLedger& ledger = snapshot->ledger;
  const Genesis& genesis = call.get_cluster().get_genesis();
  const Sequence sequence = call.find_value<Sequence>("sequence").value_or(snapshot->sequence);
  KESTREL_RETURN_IF_ERROR(check_past_membership(call, sequence));
  const auto amounts = fetch_past_amounts(call.get_reader(), genesis, *snapshot, sequence);
  KESTREL_RETURN_IF_ERROR(amounts);
  const auto excess = fetch_excess_filled(call, ledger.account_id, amounts->filled, sequence);
  return Json{{"account_id", ledger.account_id},
              {"sequence", sequence},
              {"balance", format_money(amounts->balance)},
              {"filled", describe_sum(add_excess(amounts->filled, excess))}};
}

ApiResult<Json> show_positions(Call& call) {
  const auto snapshot = call.fetch_ledger();
  KESTREL_RETURN_IF_ERROR(snapshot);
  const auto day = call.get_cluster().fetch_trading_day(call.get_reader(), snapshot->sequence);
  KESTREL_RETURN_IF_ERROR(day);
  const Sequence day_start = day->start_sequence.value_or(Sequence{});
  // A day that has started since the snapshot has no position at its start.
  const Sequence newest = std::max(snapshot->sequence, day_start);
  const Sequence sequence = call.find_value<Sequence>("sequence").value_or(newest);
  if (sequence < day_start || sequence > newest) {
    return make_api_error(kInvalidArgument, "sequence: {} is outside day {}, which spans {} to {}",
                          sequence, day->day_number, day_start, newest);
  }
  if (is_void_sequence(call.get_cluster().get_genesis(), sequence)) {
    return make_api_error(kInvalidArgument,
                          "sequence: {} is void, because generation {} ended before it", sequence,
                          get_generation(sequence));
  }
  if (sequence != newest && (!day->start_sequence || day->is_start_omitted())) {
    return make_api_error(kNotRetained, "sequence: the start of day {} is unknown",
                          day->day_number);
  }
  KESTREL_RETURN_IF_ERROR(check_past_membership(call, sequence));
  const auto table = fetch_positions(call, {day_start, sequence});
  KESTREL_RETURN_IF_ERROR(table);
  Json rows = Json::array();
  const auto add_rows = [&](const ReferenceData& data) {
    for (const auto& [instrument_id, position] : table->list_positions()) {
      rows.push_back({{"symbol", trim_text(data.find_instrument(instrument_id)->symbol)},
                      {"position", position.get_net_quantity()},
                      {"bought", position.bought_quantity},
                      {"sold", position.sold_quantity}});
    }
  };
  KESTREL_RETURN_IF_ERROR(
      call.get_cluster().visit_reference_data(call.get_reader(), sequence, add_rows));
  return Json{{"account_id", call.get_account_id()},
              {"sequence", sequence},
              {"day_number", day->day_number},
              {"positions", std::move(rows)}};
}

ApiResult<Json> list_account_events(Call& call) {
  const auto limit = call.find_value<std::uint32_t>("limit").value_or(kDefaultEventCount);
  if (limit == 0 || limit > kMaxEventCount) {
    return make_api_error(kInvalidArgument, "limit: {} is not from 1 to {}", limit, kMaxEventCount);
  }
  const auto snapshot = call.fetch_ledger();
  KESTREL_RETURN_IF_ERROR(snapshot);
  const Sequence last_sequence = snapshot->ledger.last_sequence;
  auto history = fetch_account_history(call.get_reader(), call.get_cluster().get_genesis(),
                                       snapshot->ledger, limit);
  KESTREL_RETURN_IF_ERROR(history);
  Json rows = Json::array();
  const auto add_rows = [&](const ReferenceData& data) {
    if (call.get_caller().has_firm()) {
      remove_foreign_executions(data.get_firm_history(), call.get_caller().firm_id,
                                history->events);
    }
    for (const StreamEvent& event : history->events) {
      if (is_execution(event) || was_own_account(call.get_caller(), data.get_firm_history(),
                                                 call.get_account_id(), event.sequence)) {
        rows.push_back(describe_history_row(event, data));
      }
    }
  };
  KESTREL_RETURN_IF_ERROR(
      call.get_cluster().visit_reference_data(call.get_reader(), last_sequence, add_rows));
  if (call.get_caller().has_firm()) {
    remove_previous_firms(rows, call.get_caller().get_firm_text());
  }
  return Json{{"account_id", call.get_account_id()},
              {"trimmed", history->is_trimmed},
              {"events", std::move(rows)}};
}

}  // namespace kestrel::admin

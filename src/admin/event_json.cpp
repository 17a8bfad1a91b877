#include "admin/event_json.h"

#include <fmt/chrono.h>

#include "admin/trading_json.h"
#include "config/engine_set.h"
#include "config/reference_csv.h"
#include "core/decimal.h"
#include "core/node_id.h"
#include "stream/account_ledger.h"
#include "wire/event_definitions.h"

namespace kestrel {
namespace {

Json describe_report(const TradeReport& report) {
  return {{"time", format_time(report.time)},
          {"order_id", report.order_id},
          {"instrument_id", report.instrument_id},
          {"side", get_side_name(report.side)},
          {"quantity", report.quantity},
          {"price", format_price(report.price)},
          {"reserve_price", format_price(report.reserve_price)},
          {"liquidity", get_liquidity_name(report.liquidity)},
          {"match_number", std::to_string(to_underlying(report.match_number))}};
}

Json describe_break(const TradeBreak& execution) {
  return {{"time", format_time(execution.time)},
          {"order_id", execution.order_id},
          {"instrument_id", execution.instrument_id},
          {"side", get_side_name(execution.side)},
          {"quantity", execution.quantity},
          {"price", format_price(execution.price)},
          {"match_number", std::to_string(to_underlying(execution.get_match_number()))}};
}

Json describe_transfer(const StreamEvent& event) {
  const auto transfer = event.get_body<Transfer>();
  Json result{{"amount", format_money(transfer.amount)},
              {"request_key", format_request_key(transfer.request_id)}};
  if (const auto move = event.get_body<CreditMove>();
      event.type == EventType::kWithdrawal && move.has_recipient) {
    result["to_account_id"] = move.recipient_id;
  }
  return result;
}

Json describe_epoch_change(const StreamEvent& event) {
  const auto change = event.get_body<EpochChange>();
  return {{"epoch", change.epoch},
          {"owner", describe_gateway(event.owner)},
          {"previous_owner", describe_gateway(change.previous_owner)}};
}

Json describe_restriction(SymbolRestriction restriction) {
  return {{"instrument_id", restriction.instrument_id},
          {"restricted", bool{restriction.is_restricted}}};
}

Json describe_mass_cancel(MassCancelOrder order) {
  return order.instrument_id == kNoInstrument ? Json::object()
                                              : Json{{"instrument_id", order.instrument_id}};
}

Json describe_binding(const AccountBinding& binding) {
  return {{"username", trim_text(binding.username)},
          {"user_ref_index", binding.user_ref_index},
          {"account_id", binding.account_id == kNoAccount ? Json() : Json(binding.account_id)}};
}

/// Has a function for each type of body.
struct BodyDescriber {
  Json operator()(NoBody /*body*/) const { return Json::object(); }
  Json operator()(FilledReset /*body*/) const { return Json::object(); }
  Json operator()(const TradeReport& body) const { return describe_report(body); }
  Json operator()(const TradeBreak& body) const { return describe_break(body); }
  Json operator()(const BreakOrder& body) const { return describe_break_order(body); }
  Json operator()(const LastPriceChange& body) const {
    return {{"instrument_id", body.scope.instrument_id}, {"price", format_price(body.price)}};
  }
  Json operator()(const EpochChange& /*body*/) const { return describe_epoch_change(event); }
  Json operator()(const Transfer& /*body*/) const { return describe_transfer(event); }
  Json operator()(const AccountLimits& body) const { return describe_limits(body); }
  Json operator()(SymbolRestriction body) const { return describe_restriction(body); }
  Json operator()(MassCancelOrder body) const { return describe_mass_cancel(body); }
  Json operator()(const Username& body) const { return {{"username", trim_text(body)}}; }
  Json operator()(const Instrument& body) const { return describe_instrument(body); }
  Json operator()(const Credential& body) const { return describe_credential(body); }
  Json operator()(const AccountBinding& body) const { return describe_binding(body); }
  Json operator()(MarketState body) const { return describe_market(body); }
  Json operator()(const BalanceChange& body) const {
    return {{"balance", format_money(body.balance)}, {"difference", format_money(body.difference)}};
  }
  Json operator()(ExposureMode body) const { return {{"mode", get_mode_name(body)}}; }
  Json operator()(const FirmAssignment& body) const {
    return {{"firm", trim_text(body.firm_name)}};
  }
  Json operator()(const AccountMove& body) const {
    return {{"account_id", body.account_id},
            {"previous_firm_id", body.previous_firm_id},
            {"firm_id", body.firm_id}};
  }
  Json operator()(const MoveBoundary& body) const {
    return {{"move_sequence", body.move_sequence},
            {"last_match_number", fmt::format("{}", body.last_match_number)}};
  }
  Json operator()(const PositionLimit& body) const { return describe_position_limit(body); }
  Json operator()(const InstrumentLimits& body) const {
    return {{"symbol", trim_text(body.symbol)},
            {"max_order_quantity", body.max_order_quantity},
            {"max_order_notional", format_money(body.max_order_notional)}};
  }
  Json operator()(const AccountAmount& body) const {
    return {{"account_id", body.account_id},
            {"amount", body.has_amount ? Json(format_money(body.amount)) : Json()}};
  }
  Json operator()(const EngineSetChange& body) const {
    Json result{{"account_id", body.account_id}};
    result.update(describe_engine_set(body));
    return result;
  }
  Json operator()(const SettingLink& body) const {
    return {{"setting", get_event_traits(body.type).name}};
  }
  Json operator()(const Operator& body) const { return describe_operator(body); }
  Json operator()(const FirmChange& body) const { return describe_firm(body.firm); }
  Json operator()(const TradingAction& body) const { return describe_trading_action(body); }
  Json operator()(const InstrumentStatus& body) const { return describe_instrument_status(body); }
  Json operator()(const TradingRulesChange& body) const { return describe_rules_change(body); }

  const StreamEvent& event;
};

/// Returns the type's name and the body's fields.
std::pair<const char*, Json> describe_body(const StreamEvent& event) {
  return {get_event_traits(event.type).name, visit_event_body(event, BodyDescriber{event})};
}

}  // namespace

std::string format_json(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace);
}

std::string format_time(WallTime time) {
  const auto second = std::chrono::floor<std::chrono::seconds>(time);
  return fmt::format("{:%FT%T}.{:09}Z", fmt::gmtime(second.time_since_epoch().count()),
                     (time - second).count());
}

std::string format_request_key(RequestId request_id) {
  return fmt::format("{:016x}", to_underlying(request_id));
}

std::string_view get_side_name(Side side) {
  switch (side) {
    case Side::kBuy:
      return "buy";
    case Side::kSell:
      return "sell";
    case Side::kSellShort:
      return "sell_short";
    case Side::kSellShortExempt:
      return "sell_short_exempt";
  }
  return "any";
}

std::string_view get_liquidity_name(Liquidity liquidity) {
  switch (liquidity) {
    case Liquidity::kAdded:
      return "maker";
    case Liquidity::kOpeningSell:
    case Liquidity::kOpeningBuy:
      return "opening";
    case Liquidity::kClosingSell:
    case Liquidity::kClosingBuy:
      return "closing";
    case Liquidity::kReopeningSell:
    case Liquidity::kReopeningBuy:
      return "reopening";
    case Liquidity::kRemoved:
      break;
  }
  return "taker";
}

Json describe_gateway(GatewayId gateway_id) {
  return gateway_id == kNoGateway ? Json() : Json(format_node_name(make_gateway_node(gateway_id)));
}

Json describe_limits(const AccountLimits& limits) {
  return {
      {"max_order_notional", format_money(limits.max_order_notional)},
      {"max_order_quantity", limits.max_order_quantity},
      {"max_open_orders", limits.max_open_orders},
      {"max_messages_per_second", limits.max_messages_per_second},
      {"self_trade_prevention", kSelfTradeModes.at(to_underlying(limits.self_trade_prevention))}};
}

Json describe_position_limit(const PositionLimit& limit) {
  const auto describe_quantity = [](std::uint32_t quantity) {
    return quantity == PositionLimit::kUnlimited ? Json() : Json(quantity);
  };
  return {{"account_id", limit.account_id},
          {"symbol", limit.symbol == Symbol{} ? Json() : Json(trim_text(limit.symbol))},
          {"max_long", describe_quantity(limit.max_long)},
          {"max_short", describe_quantity(limit.max_short)}};
}

Json describe_engine_set(const EngineSetChange& change) {
  return {{"engines", format_engine_set(change.engines)},
          {"next_engines", change.next_engines == change.engines
                               ? Json()
                               : Json(format_engine_set(change.next_engines))}};
}

Json describe_sum(std::optional<MoneySum> sum) {
  if (!sum) {
    return {};
  }
  const MoneySum magnitude = *sum < 0 ? -*sum : *sum;
  return fmt::format("{}{}.{:04}", *sum < 0 ? "-" : "", magnitude / kUnitsPerCurrency,
                     magnitude % kUnitsPerCurrency);
}

Json describe_break_order(const BreakOrder& order) {
  return {{"match_number", std::to_string(to_underlying(order.match_number))},
          {"instrument_id", order.instrument_id},
          {"quantity", order.quantity},
          {"price", format_price(order.price)},
          {"buyer_account_id", order.buyer.account_id},
          {"seller_account_id", order.seller.account_id}};
}

Json describe_firm(const Firm& firm) {
  const char* const kill_state = firm.is_kill_pending ? "kill_pending" : "killed";
  const char* const blocked_state = firm.is_killed ? kill_state : "suspended";
  return {{"name", trim_text(firm.name)},
          {"state", firm.is_blocked() ? blocked_state : "active"},
          {"limit", firm.limit == Money{} ? Json() : Json(format_money(firm.limit))},
          {"warning_percent", firm.get_warning_percent()}};
}

Json describe_operator(const Operator& entry) {
  return {{"name", entry.id == OperatorId{} ? Json() : Json(trim_text(entry.name))},
          {"role", get_operator_role_name(entry.role)},
          {"revoked", bool{entry.is_revoked}}};
}

Json describe_instrument(const Instrument& instrument) {
  return {{"symbol", trim_text(instrument.symbol)},
          {"instrument_id", instrument.id},
          {"engine", instrument.engine_id},
          {"halted", bool{instrument.is_halted}},
          {"tick_size", format_price(instrument.tick_size)},
          {"lower_band", format_price(instrument.lower_band)},
          {"upper_band", format_price(instrument.upper_band)}};
}

Json describe_credential(const Credential& credential) {
  return {{"username", trim_text(credential.username)},
          {"enabled", bool{credential.is_enabled}},
          {"cancel_on_disconnect", bool{credential.cancel_on_disconnect}}};
}

Json describe_market(MarketState market) {
  constexpr std::array kPhaseNames{"open", "closing", "closed"};
  Json result{{"day_number", market.day_number},
              {"phase", kPhaseNames.at(to_underlying(market.phase))}};
  if (market.engine_count != 0) {
    result["engine_count"] = market.engine_count;
  }
  return result;
}

Json describe_event(const StreamEvent& event) {
  const auto [type_name, body] = describe_body(event);
  Json result{{"sequence", event.sequence}, {"type", type_name}};
  if (event.account_id != kNoAccount) {
    result["account_id"] = event.account_id;
    result["previous_sequence"] = event.previous_sequence;
  }
  result.update(body);
  return result;
}

}  // namespace kestrel

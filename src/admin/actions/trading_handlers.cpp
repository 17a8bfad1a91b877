#include "admin/actions/old_prices.h"
#include "admin/api/call.h"
#include "admin/api/handlers.h"
#include "admin/trading_json.h"
#include "stream/positions.h"

// Each handler serves both `kestrel instrument` and `kestrel market`, which has no symbol.

namespace kestrel::admin {
namespace {

using enum TradingAction::Kind;

TradingScope get_scope(const Call& call) {
  return {.symbol = call.find_value<Symbol>("symbol").value_or(Symbol{})};
}

ApiResult<Json> submit_event(Call& call, EventType type, const auto& body) {
  return call.submit_request({.event = make_event(type, kNoAccount, body)},
                             body.scope.is_market()
                                 ? "market"
                                 : fmt::format("instrument {}", trim_text(body.scope.symbol)));
}

/// Leaves `field` as it is if the argument `name` is absent.
template <typename Field>
ApiResult<> read_number(const Call& call, const char* name, std::uint32_t minimum,
                        std::uint32_t maximum, Field& field) {
  const auto value = call.find_value<std::uint32_t>(name);
  if (value && (*value < minimum || *value > maximum)) {
    return make_api_error(kInvalidArgument, "{}: {} is not from {} to {}", name, *value, minimum,
                          maximum);
  }
  field = static_cast<Field>(value.value_or(field));
  return {};
}

/// The first event of `range` is an instrument's uncross. Returns the status that ends its auction,
/// or std::nullopt if the trade journal lacks it.
ApiResult<std::optional<InstrumentStatus>> find_auction_end(Call& call, SequenceRange range) {
  std::optional<InstrumentId> instrument_id;
  std::optional<InstrumentStatus> result;
  const auto visit_events = [&](EventSpan events) {
    for (const StreamEvent& event : events) {
      const auto status = event.get_body<InstrumentStatus>();
      if (!instrument_id) {
        instrument_id = event.get_body<TradingScope>().instrument_id;
      } else if (!result && event.type == EventType::kInstrumentStatus &&
                 status.instrument_id == instrument_id && status.phase != TradingPhase::kCall &&
                 status.phase != TradingPhase::kCrossing) {
        result = status;
      }
    }
  };
  while (!result && !range.is_empty()) {
    const Sequence last = std::min(range.last, range.after + kPageSequenceCount);
    const auto status =
        call.get_reader().visit_range({std::exchange(range.after, last), last}, visit_events);
    if (!status && status.error().kind.http_status == kNotRetained.http_status) {
      break;
    }
    KESTREL_RETURN_IF_ERROR(status);
  }
  return result;
}

/// Returns false while an auction of the call's scope is executing.
ApiResult<bool> add_auction_result(Call& call, Json& result) {
  const TradingScope scope = get_scope(call);
  bool is_complete = true;
  const auto newest_sequence = call.visit_reference_data([&](const ReferenceData& data) {
    for (const Instrument& instrument : data.get_instruments()) {
      const InstrumentStatus status = data.get_trading_data().get_status(instrument.id);
      if (scope.is_market() || scope.symbol == instrument.symbol) {
        is_complete = is_complete && status.phase != TradingPhase::kCrossing;
      }
    }
  });
  KESTREL_RETURN_IF_ERROR(newest_sequence);
  if (!is_complete || scope.is_market()) {
    return is_complete;
  }
  // The instrument's current status can be that of a later auction.
  const auto ranges = split_by_generation(
      {result["sequence"].get<Sequence>() - 1, *newest_sequence}, call.get_cluster().get_genesis());
  const auto status = find_auction_end(call, ranges.empty() ? SequenceRange{} : ranges.front());
  KESTREL_RETURN_IF_ERROR(status);
  const std::optional<InstrumentStatus>& end = *status;
  result["auction_price"] = end ? describe_instrument_status(*end)["auction_price"] : Json();
  result["auction_quantity"] = end ? Json(end->auction_quantity) : Json();
  return true;
}

Json describe_status_row(const Instrument& instrument, const TradingData& data) {
  InstrumentStatus status = data.get_status(instrument.id);
  status.is_halted = instrument.is_halted || data.is_market_halted();
  Json row{{"symbol", trim_text(instrument.symbol)}};
  row.update(describe_instrument_status(status));
  row.erase("instrument_id");
  return row;
}

}  // namespace

ApiResult<Json> halt_trading(Call& call) {
  const bool cancels_orders = call.find_value<bool>("cancel_orders").value_or(false);
  if (!get_scope(call).is_market() && !cancels_orders) {
    return halt_instrument(call);
  }
  return submit_event(call, EventType::kTradingAction,
                      TradingAction{get_scope(call), kHalt, cancels_orders});
}

ApiResult<Json> resume_market(Call& call) {
  return submit_event(call, EventType::kTradingAction, TradingAction{.kind = kResume});
}

ApiResult<Json> start_call(Call& call) {
  TradingAction action{.scope = get_scope(call), .kind = kCall};
  if (const auto index = call.find_value<ChoiceIndex>("auction")) {
    action.cross = static_cast<CrossType>(to_underlying(*index) + 1);
  }
  KESTREL_RETURN_IF_ERROR(
      read_number(call, "duration_ms", 1, kMaxCallMilliseconds, action.duration_ms));
  KESTREL_RETURN_IF_ERROR(supply_old_prices(call));
  return submit_event(call, EventType::kTradingAction, action);
}

ApiResult<Json> end_call(Call& call) {
  auto result =
      submit_event(call, EventType::kTradingAction, TradingAction{get_scope(call), kUncross});
  call.await_completion(add_auction_result);
  return result;
}

ApiResult<Json> set_trading_rules(Call& call) {
  TradingRulesChange change{.scope = get_scope(call),
                            .is_reset = call.find_value<bool>("reset").value_or(false)};
  TradingRules& rules = change.rules;
  KESTREL_RETURN_IF_ERROR(
      read_number(call, "market_collar_bps", 0, kBasisPointsPerUnit, rules.market_collar_bps));
  KESTREL_RETURN_IF_ERROR(
      read_number(call, "volatility_bps", 0, kBasisPointsPerUnit, rules.volatility_bps));
  KESTREL_RETURN_IF_ERROR(
      read_number(call, "volatility_call_ms", 1, kMaxCallMilliseconds, rules.volatility_call_ms));
  KESTREL_RETURN_IF_ERROR(
      read_number(call, "closing_band_bps", 0, kBasisPointsPerUnit, rules.closing_band_bps));
  if (rules == TradingRules{} && !change.is_reset) {
    return make_api_error(kInvalidArgument, "expected at least one rule, or reset (--reset)");
  }
  KESTREL_RETURN_IF_ERROR(supply_old_prices(call));
  return submit_event(call, EventType::kTradingRulesChanged, change);
}

ApiResult<Json> show_trading_status(Call& call) {
  const TradingScope scope = get_scope(call);
  Json result;
  const auto sequence = call.visit_reference_data([&](const ReferenceData& reference_data) {
    const TradingData& data = reference_data.get_trading_data();
    if (scope.is_market()) {
      result = {{"halted", data.is_market_halted()}};
      result.update(describe_trading_rules(data.get_rule_table().get_rules(kNoInstrument)));
      Json& rows = result["instruments"] = Json::array();
      for (const Instrument& instrument : reference_data.get_instruments()) {
        if (!instrument.is_delisted()) {
          rows.push_back(describe_status_row(instrument, data));
        }
      }
    } else if (const Instrument* const instrument = reference_data.find_instrument(scope.symbol)) {
      result = describe_status_row(*instrument, data);
      result.update(describe_trading_rules(data.get_rule_table().get_rules(instrument->id)));
    }
  });
  KESTREL_RETURN_IF_ERROR(sequence);
  if (result.is_null()) {
    return make_api_error(kUnknownInstrument, "instrument {}: {}", trim_text(scope.symbol),
                          describe_status(RequestStatus::kUnknownInstrument));
  }
  result["sequence"] = *sequence;
  return result;
}

}  // namespace kestrel::admin

#include <fmt/ranges.h>
#include <xxhash.h>

#include <boost/algorithm/string/join.hpp>
#include <set>
#include <sstream>

#include "admin/actions/import_file.h"
#include "admin/api/handlers.h"
#include "admin/queries/node_rows.h"
#include "config/reference_csv.h"
#include "core/decimal.h"

namespace kestrel::admin {
namespace {

std::size_t get_engine_count(const Call& call) {
  return call.get_cluster().get_initial_deployment().cluster.engine_count;
}

/// What a listing's request depends on besides its arguments.
struct ListingVariant {
  std::size_t engine_count = 0;  // For default assignments.
  bool has_reference_price = false;
};

/// The first variant has the market's engine count, which lacks an added engine until the next day.
/// Another attempt may have had any other count, and has no reference price if it preceded
/// RuleVersion::kRelease041.
ApiResult<ListingVariant> select_listing_variant(Call& call, bool has_default_engine) {
  std::size_t market_count = 0;
  std::size_t max_count = 0;
  if (has_default_engine) {
    KESTREL_RETURN_IF_ERROR(call.visit_reference_data(
        [&](const ReferenceData& data) { market_count = data.get_market_state().engine_count; }));
    max_count = std::max(market_count, get_engine_count(call));
  }
  const std::size_t variant_index = call.select_variant(2 * (1 + max_count));
  const bool is_of_earlier_rules = variant_index > max_count;
  if (is_of_earlier_rules) {
    call.restrict_to_repeat();
  }
  const std::size_t count_index = variant_index % (1 + max_count);
  return ListingVariant{
      .engine_count = count_index == 0 ? market_count : count_index,
      .has_reference_price = !is_of_earlier_rules &&
                             call.get_cluster().get_rule_version() >= RuleVersion::kRelease041};
}

/// The sequencer refuses an absent engine, because a refusal here would not outlast its addition.
std::optional<std::string> describe_absent_engine(const AdminRequest& request,
                                                  std::size_t engine_count) {
  const std::size_t index = to_underlying(request.event.get_body<Instrument>().engine_id);
  if (index < engine_count) {
    return std::nullopt;
  }
  return fmt::format("{} is not from 0 to {}", index, engine_count - 1);
}

AdminRequest make_request(InstrumentChange change, const InstrumentListing& listing) {
  return {.instrument_change = change,
          .event = make_event(EventType::kInstrumentChanged, kNoAccount, listing)};
}

ApiResult<Json> submit_change(Call& call, InstrumentChange change, Instrument instrument,
                              Price reference_price = {}) {
  instrument.symbol = call.get_value<Symbol>("symbol");
  instrument.lower_band = call.find_value<Price>("lower_band").value_or(instrument.lower_band);
  instrument.upper_band = call.find_value<Price>("upper_band").value_or(instrument.upper_band);
  if (instrument.lower_band > instrument.upper_band) {
    return make_api_error(kInvalidArgument, "lower_band {} is above upper_band {}",
                          format_price(instrument.lower_band), format_price(instrument.upper_band));
  }
  const AdminRequest request = make_request(change, {instrument, reference_price});
  const auto problem = describe_absent_engine(request, get_engine_count(call));
  return call.submit_request(request, fmt::format("instrument {}{}", trim_text(instrument.symbol),
                                                  problem ? ", engine " + *problem : ""));
}

/// A file with a malformed row does not reach the sequencer, so this also names the rows that it
/// would refuse. Returns std::nullopt if the instruments cannot be read.
std::optional<Error> list_invalid_listings(Call& call) {
  std::set<std::string, std::less<>> symbols;
  const auto sequence = call.visit_reference_data([&](const ReferenceData& data) {
    for (const Instrument& instrument : data.get_instruments()) {
      if (data.find_instrument(instrument.symbol) != nullptr) {
        symbols.emplace(trim_text(instrument.symbol));
      }
    }
  });
  const auto check_symbol = [&](const CsvRow& row) -> Result<> {
    constexpr std::size_t kSymbolColumn = 0;
    if (symbols.contains(row.get_text(kSymbolColumn))) {
      return row.make_cell_error(kSymbolColumn, describe_status(RequestStatus::kInstrumentExists));
    }
    return {};
  };
  ImportFile file{call};
  const auto result = load_instruments(file.make_source(), get_engine_count(call), check_symbol);
  return sequence && !result ? std::optional{result.error()} : std::nullopt;
}

/// Returns an empty string if `market` allows the change.
std::string describe_phase_conflict(MarketState market, MarketPhase phase,
                                    std::optional<std::uint32_t> day_number) {
  const bool is_start = phase == MarketPhase::kOpen;
  if (is_start && market.day_number == day_number) {
    return fmt::format("day {} has already started", market.day_number);
  }
  if (is_start && market.phase != MarketPhase::kClosed) {
    return fmt::format("day {} has not ended", market.day_number);
  }
  if (!is_start && market.phase != MarketPhase::kOpen) {
    return fmt::format("no day is open; the last was day {}", market.day_number);
  }
  const std::uint32_t expected_number = market.day_number + (is_start ? 1 : 0);
  return day_number.value_or(expected_number) == expected_number
             ? ""
             : fmt::format("the {} day is {}, not day {}", is_start ? "next" : "open",
                           expected_number, *day_number);
}

/// The sequencer has one status for every cause, so this reads the market.
ApiError explain_phase_refusal(Call& call, const ApiError& error, MarketPhase phase,
                               std::optional<std::uint32_t> day_number) {
  std::string cause;
  if (error.kind.code != nullptr && error.kind.code == std::string_view{"wrong_market_phase"}) {
    std::ignore = call.visit_reference_data([&](const ReferenceData& data) {
      cause = describe_phase_conflict(data.get_market_state(), phase, day_number);
    });
  }
  return cause.empty() ? error : ApiError{error.kind, cause};
}

/// A gateway or a sequencer replica stops at an open that adds an engine which it lacks, so each
/// that runs must show its count. One that accepts no connection reads the config when it starts.
ApiResult<> check_added_engines(Call& call, std::uint32_t day_number) {
  constexpr ErrorKind kRestartRequired{409, "restart_required"};
  constexpr Duration kStatusTimeout = 3s;
  const std::size_t engine_count = get_engine_count(call);
  if (engine_count <= call.get_cluster().get_genesis().engine_count) {
    return {};
  }
  MarketState market;
  KESTREL_RETURN_IF_ERROR(call.visit_reference_data(
      [&](const ReferenceData& data) { market = data.get_market_state(); }));
  if (engine_count <= market.engine_count || day_number != market.day_number + 1) {
    return {};
  }
  std::vector<std::string> names;
  for (const auto& [node, is_unanswered] :
       fetch_node_rows(call, /*has_metrics=*/true, kStatusTimeout)) {
    const std::string name = node["name"];
    const std::size_t count = node.value("/metrics/configured_engines"_json_pointer, 0U);
    if (node["role"] != get_role_name(Role::kGateway) &&
        node["role"] != get_role_name(Role::kSequencer)) {
      continue;
    }
    if (is_unanswered) {
      names.push_back(name + " (it runs, but does not answer)");
    } else if (node.contains("metrics") && count < engine_count) {
      names.push_back(count == 0 ? name + " (its release reports no engine count)" : name);
    }
  }
  if (!names.empty()) {
    return make_api_error(kRestartRequired,
                          "day {} would have {} engines; first restart {} with the current config",
                          day_number, engine_count, fmt::join(names, ", "));
  }
  return {};
}

/// A symbol can contain an equals sign.
ApiResult<Instrument> parse_move(std::string_view text) {
  const std::size_t separator = std::min(text.rfind('='), text.size());
  const auto symbol = parse_symbol(text.substr(0, separator));
  const auto index = parse_unsigned(text.substr(std::min(separator + 1, text.size())));
  if (!symbol || !index || *index >= kMaxEngineCount) {
    return make_api_error(kInvalidArgument,
                          "moves: \"{}\" is not SYMBOL=ENGINE, with an engine below {}", text,
                          kMaxEngineCount);
  }
  return Instrument{.symbol = *symbol, .engine_id = static_cast<EngineId>(*index)};
}

/// Without `day_number`, the request applies to whichever day is current.
ApiResult<Json> submit_phase(Call& call, MarketPhase phase, std::optional<std::uint32_t> day_number,
                             const std::string& subject) {
  call.set_result_handler([&call, phase, day_number](ApiResult<Json> result, auto /*findings*/) {
    return std::move(result).map_error([&](const ApiError& error) {
      return explain_phase_refusal(call, error, phase, day_number);
    });
  });
  MarketState market{.phase = phase};
  market.day_number = day_number.value_or(market.day_number);
  return call.submit_request({.has_day_number = day_number.has_value(),
                              .event = make_event(EventType::kMarketChanged, kNoAccount, market)},
                             subject);
}

}  // namespace

ApiResult<Json> add_instrument(Call& call) {
  const auto symbol = call.get_value<Symbol>("symbol");
  const auto tick_size = call.get_value<Price>("tick_size");
  const auto reference_price = call.get_value<Price>("reference_price");
  if (tick_size > reference_price) {
    return make_api_error(kInvalidArgument, "tick_size {} is above reference_price {}",
                          format_price(tick_size), format_price(reference_price));
  }
  const auto chosen_index = call.find_value<std::uint32_t>("engine");
  const auto variant = select_listing_variant(call, /*has_default_engine=*/!chosen_index);
  KESTREL_RETURN_IF_ERROR(variant);
  const std::size_t engine_index =
      chosen_index ? *chosen_index
                   : XXH3_64bits(symbol.data(), symbol.size()) % variant->engine_count;
  if (engine_index >= kMaxEngineCount) {
    return make_api_error(kInvalidArgument, "engine: {} is not from 0 to {}", engine_index,
                          get_engine_count(call) - 1);
  }
  Instrument instrument = make_banded_instrument(symbol, tick_size, reference_price);
  instrument.engine_id = static_cast<EngineId>(engine_index);
  return submit_change(call, InstrumentChange::kAdd, instrument,
                       variant->has_reference_price ? reference_price : Price{});
}

ApiResult<Json> import_instruments(Call& call) {
  const auto variant = select_listing_variant(call, /*has_default_engine=*/true);
  KESTREL_RETURN_IF_ERROR(variant);
  ImportFile file{call};
  const auto instruments = load_instruments(file.make_source(), variant->engine_count,
                                            file.make_row_recorder(), kMaxEngineCount);
  if (!instruments) {
    return make_api_error(kInvalidArgument, "{}",
                          list_invalid_listings(call).value_or(instruments.error()).message);
  }
  std::vector<AdminRequest> batch;
  for (InstrumentListing listing : *instruments) {
    if (!variant->has_reference_price) {
      listing.reference_price = {};
    }
    batch.push_back(make_request(InstrumentChange::kAdd, listing));
  }
  const auto format_subject = [file, engine_count = get_engine_count(call)](
                                  std::size_t index, const AdminRequest& request) {
    const auto problem = describe_absent_engine(request, engine_count);
    return problem ? file.format_location(index, "engine") + ": " + *problem
                   : file.format_location(index, "symbol");
  };
  call.set_result_handler(
      [batch, format_subject](ApiResult<Json> result, std::span<const ImportFinding> findings) {
        if (!result && !findings.empty()) {
          std::vector<std::string> lines;
          for (const ImportFinding& finding : findings) {
            const AdminRequest& request = batch.at(finding.index);
            lines.push_back(fmt::format("{}: {}", format_subject(finding.index, request),
                                        describe_refusal_cause(finding.status, request)));
          }
          result.error().message = boost::join(lines, "\n");
        }
        return result;
      });
  return call.submit_batch(std::move(batch), format_subject).map([&](Json result) {
    return file.add_summary(std::move(result));
  });
}

ApiResult<Json> halt_instrument(Call& call) {
  return submit_change(call, InstrumentChange::kSetHalted, {.is_halted = true});
}

ApiResult<Json> resume_instrument(Call& call) {
  return submit_change(call, InstrumentChange::kSetHalted, {.is_halted = false});
}

ApiResult<Json> set_bands(Call& call) {
  return submit_change(call, InstrumentChange::kSetBands, {});
}

ApiResult<Json> set_tick_size(Call& call) {
  return submit_change(call, InstrumentChange::kSetTickSize,
                       {.tick_size = call.get_value<Price>("tick_size")});
}

ApiResult<Json> delist_instrument(Call& call) {
  return submit_change(call, InstrumentChange::kDelist, {});
}

ApiResult<Json> move_instruments(Call& call) {
  std::vector<AdminRequest> batch;
  std::set<Symbol> symbols;
  std::istringstream moves{call.get_value<std::string>("moves")};
  for (std::string move; moves >> move;) {
    const auto instrument = parse_move(move);
    KESTREL_RETURN_IF_ERROR(instrument);
    if (!symbols.insert(instrument->symbol).second) {
      return make_api_error(kInvalidArgument, "moves: {} occurs twice",
                            trim_text(instrument->symbol));
    }
    batch.push_back(make_request(InstrumentChange::kSetEngine, {*instrument}));
  }
  if (batch.empty()) {
    return make_api_error(kInvalidArgument, "moves: expected at least one SYMBOL=ENGINE");
  }
  return call.submit_batch(std::move(batch), [](std::size_t, const AdminRequest& request) {
    const auto instrument = request.event.get_body<Instrument>();
    return fmt::format(
        "{}={} (a move needs an ended day, an instrument that is in no call, and an engine that "
        "that day had)",
        trim_text(instrument.symbol), instrument.engine_id);
  });
}

ApiResult<Json> set_instrument_limits(Call& call) {
  InstrumentLimits limits{.symbol = call.get_value<Symbol>("symbol")};
  KeptFields kept;
  call.set_or_keep<Money>("max_order_notional", limits.max_order_notional, kept,
                          KeptFields::kMaxOrderNotional);
  call.set_or_keep<std::uint32_t>("max_order_quantity", limits.max_order_quantity, kept,
                                  KeptFields::kMaxOrderQuantity);
  if (kept.mask == (KeptFields::kMaxOrderNotional | KeptFields::kMaxOrderQuantity)) {
    return make_api_error(kInvalidArgument, "expected at least one limit to change");
  }
  return call.submit_request(
      {.kept_fields = kept,
       .event = make_event(EventType::kInstrumentLimitsSet, kNoAccount, limits)},
      fmt::format("instrument {}", trim_text(limits.symbol)));
}

ApiResult<Json> list_instruments(Call& call) {
  Json instruments = Json::array();
  KESTREL_RETURN_IF_ERROR(call.visit_reference_data([&](const ReferenceData& data) {
    for (const Instrument& instrument : data.get_instruments()) {
      if (instrument.is_delisted()) {
        continue;
      }
      const InstrumentLimits limits = data.get_risk_settings().get_instrument_limits(instrument.id);
      Json& row = instruments.emplace_back(describe_instrument(instrument));
      row["max_order_quantity"] = limits.max_order_quantity;
      row["max_order_notional"] = format_money(limits.max_order_notional);
    }
  }));
  return Json{{"instruments", std::move(instruments)}};
}

ApiResult<Json> end_day(Call& call) {
  const auto day_number = call.find_value<std::uint32_t>("day_number");
  if (day_number.has_value() == call.find_value<bool>("current").value_or(false)) {
    return make_api_error(
        kInvalidArgument,
        "expected exactly one of day_number (--day-number N), which names the day "
        "to end, and current (--current), which is for an emergency");
  }
  return submit_phase(call, MarketPhase::kClosing, day_number,
                      day_number ? fmt::format("day {}", *day_number) : "only an open day can end");
}

// A rerun of an unnamed start would equal the next day's start, and grant the balances again.
ApiResult<Json> start_day(Call& call) {
  const auto day_number = call.find_value<std::uint32_t>("day_number");
  if (!day_number) {
    return make_api_error(kInvalidArgument,
                          "expected day_number (--day-number N), which names the day to start");
  }
  KESTREL_RETURN_IF_ERROR(check_added_engines(call, *day_number));
  return submit_phase(call, MarketPhase::kOpen, day_number, fmt::format("day {}", *day_number));
}

ApiResult<Json> show_day(Call& call) {
  Json result;
  const auto sequence = call.visit_reference_data([&](const ReferenceData& data) {
    result = describe_market(data.get_market_state());
    result["halted"] = data.get_trading_data().is_market_halted();
  });
  KESTREL_RETURN_IF_ERROR(sequence);
  result["sequence"] = *sequence;
  result["generation_day_number"] = call.get_cluster().get_genesis().market.day_number;
  return result;
}

}  // namespace kestrel::admin

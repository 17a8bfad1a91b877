#include <xxhash.h>

#include "admin/handlers.h"
#include "admin/import_file.h"
#include "config/reference_csv.h"
#include "core/decimal.h"

namespace kestrel::admin {
namespace {

std::size_t get_engine_count(const Call& call) {
  return call.get_cluster().get_initial_deployment().cluster.engine_count;
}

AdminRequest make_request(InstrumentChange change, const Instrument& instrument) {
  return {.instrument_change = change,
          .event = make_event(EventType::kInstrumentChanged, kNoAccount, instrument)};
}

ApiResult<Json> submit_change(Call& call, InstrumentChange change, Instrument instrument) {
  instrument.symbol = call.get_value<Symbol>("symbol");
  instrument.lower_band = call.find_value<Price>("lower_band").value_or(instrument.lower_band);
  instrument.upper_band = call.find_value<Price>("upper_band").value_or(instrument.upper_band);
  if (instrument.lower_band > instrument.upper_band) {
    return make_api_error(kInvalidArgument, "lower_band {} is above upper_band {}",
                          format_price(instrument.lower_band), format_price(instrument.upper_band));
  }
  return call.submit_request(make_request(change, instrument),
                             fmt::format("instrument {}", trim_text(instrument.symbol)));
}

ApiResult<Json> submit_phase(Call& call, MarketPhase phase, const char* subject) {
  return call.submit_request(
      {.event = make_event(EventType::kMarketChanged, kNoAccount, MarketState{.phase = phase})},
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
  // The default depends on the request alone, so that a retry is an exact duplicate.
  const std::size_t engine_count = get_engine_count(call);
  const auto engine_index = call.find_value<std::uint32_t>("engine").value_or(
      XXH3_64bits(symbol.data(), symbol.size()) % engine_count);
  if (engine_index >= engine_count) {
    return make_api_error(kInvalidArgument, "engine: {} is not from 0 to {}", engine_index,
                          engine_count - 1);
  }
  Instrument instrument = make_banded_instrument(symbol, tick_size, reference_price);
  instrument.engine_id = static_cast<EngineId>(engine_index);
  return submit_change(call, InstrumentChange::kAdd, instrument);
}

ApiResult<Json> import_instruments(Call& call) {
  ImportFile file{call};
  const auto instruments =
      load_instruments(file.get_source(), get_engine_count(call), file.make_row_recorder());
  if (!instruments) {
    return make_api_error(kInvalidArgument, "{}", instruments.error().message);
  }
  if (instruments->empty()) {
    return make_api_error(kInvalidArgument, "{} contains no instruments",
                          file.get_source().path.native());
  }
  std::vector<AdminRequest> batch;
  for (const Instrument& instrument : *instruments) {
    batch.push_back(make_request(InstrumentChange::kAdd, instrument));
  }
  auto result = call.submit_batch(std::move(batch), [file](std::size_t index, const AdminRequest&) {
    return file.format_location(index, "symbol");
  });
  KESTREL_RETURN_IF_ERROR(result);
  (*result)["row_count"] = instruments->size();
  return result;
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

ApiResult<Json> list_instruments(Call& call) {
  Json instruments = Json::array();
  KESTREL_RETURN_IF_ERROR(call.visit_reference_data([&](const ReferenceData& data) {
    std::ranges::transform(data.get_instruments(), std::back_inserter(instruments),
                           describe_instrument);
  }));
  return Json{{"instruments", std::move(instruments)}};
}

ApiResult<Json> end_day(Call& call) {
  return submit_phase(call, MarketPhase::kClosing, "only an open day can end");
}

ApiResult<Json> start_day(Call& call) {
  return submit_phase(call, MarketPhase::kOpen, "the previous day must have ended");
}

ApiResult<Json> show_day(Call& call) {
  Json result;
  const auto sequence = call.visit_reference_data(
      [&](const ReferenceData& data) { result = describe_market(data.get_market_state()); });
  KESTREL_RETURN_IF_ERROR(sequence);
  result["sequence"] = *sequence;
  return result;
}

}  // namespace kestrel::admin

#include <fmt/ranges.h>

#include "admin/api/call.h"
#include "admin/api/handlers.h"
#include "admin/queries/placement.h"
#include "stream/client/range_fetcher.h"

namespace kestrel::admin {
namespace {

/// A day can have billions of events. A longer one than these windows cover is sampled.
constexpr std::uint64_t kWindowCount = 512;
constexpr std::uint64_t kWindowEventCount = 2048;

/// Counts each instrument's trades in evenly spaced windows of `range`.
ApiResult<> sample_trades(ClusterReader& reader, SequenceRange range,
                          std::span<PlacedInstrument> instruments) {
  const auto count_trades = [&](EventSpan events) {
    for (const StreamEvent& event : events) {
      if (const auto report = event.get_body<TradeReport>();
          event.type == EventType::kTradeReport && is_maker_report(report.liquidity)) {
        ++instruments[to_underlying(report.instrument_id)].trade_count;
      }
    }
  };
  const std::uint64_t stride = std::max(range.get_count() / kWindowCount, kWindowEventCount);
  for (Sequence after = range.after; after < range.last; after = after + stride) {
    KESTREL_RETURN_IF_ERROR(
        reader.visit_range({after, std::min(range.last, after + kWindowEventCount)}, count_trades));
  }
  return {};
}

Json describe_proposal(std::span<const Instrument> instruments,
                       std::span<const PlacedInstrument> loads,
                       std::span<const EngineId> engine_ids, std::size_t engine_count) {
  std::vector<std::array<std::uint64_t, 2>> trade_counts(engine_count);
  std::vector<std::string> moves;
  for (std::size_t index = 0; index < instruments.size(); ++index) {
    trade_counts[to_underlying(loads[index].engine_id)][0] += loads[index].trade_count;
    trade_counts[to_underlying(engine_ids[index])][1] += loads[index].trade_count;
    if (engine_ids[index] != loads[index].engine_id && !instruments[index].is_delisted()) {
      moves.push_back(
          fmt::format("{}={}", trim_text(instruments[index].symbol), engine_ids[index]));
    }
  }
  Json engines = Json::array();
  for (const auto& [current_count, proposed_count] : trade_counts) {
    engines.push_back({{"engine", engines.size()},
                       {"sampled_trades", current_count},
                       {"after_moves", proposed_count}});
  }
  return {{"moves", fmt::format("{}", fmt::join(moves, " "))}, {"engines", std::move(engines)}};
}

}  // namespace

ApiResult<Json> propose_moves(Call& call) {
  std::vector<Instrument> instruments;
  std::size_t engine_count = 0;
  const auto sequence = call.visit_reference_data([&](const ReferenceData& data) {
    instruments.assign(data.get_instruments().begin(), data.get_instruments().end());
    engine_count = data.get_market_state().engine_count;
  });
  KESTREL_RETURN_IF_ERROR(sequence);
  const std::size_t used_count = call.find_value<std::uint32_t>("engines").value_or(engine_count);
  if (used_count == 0 || used_count > engine_count) {
    return make_api_error(kInvalidArgument, "engines: {} is not from 1 to {}", used_count,
                          engine_count);
  }
  const auto day = call.get_cluster().fetch_trading_day(call.get_reader(), *sequence);
  KESTREL_RETURN_IF_ERROR(day);
  const Sequence after = std::max(day->start_sequence.value_or(Sequence{}),
                                  get_base_sequence(call.get_cluster().get_genesis()));
  std::vector<PlacedInstrument> loads;
  loads.reserve(instruments.size());
  for (const Instrument& instrument : instruments) {
    loads.push_back({instrument.engine_id});
  }
  KESTREL_RETURN_IF_ERROR(
      sample_trades(call.get_reader(), {std::min(after, *sequence), *sequence}, loads));
  for (const Instrument& instrument : instruments) {
    if (instrument.is_delisted()) {
      loads[to_underlying(instrument.id)].trade_count = 0;
    }
  }
  Json result =
      describe_proposal(instruments, loads, propose_placement(loads, used_count), engine_count);
  result["day_number"] = day->day_number;
  return result;
}

}  // namespace kestrel::admin

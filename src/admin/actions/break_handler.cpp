#include "admin/actions/old_prices.h"
#include "admin/api/call.h"
#include "admin/api/handlers.h"
#include "admin/queries/day_matches.h"
#include "admin/queries/engine_record.h"

namespace kestrel::admin {
namespace {

AdminRequest make_request(const BreakOrder& order) {
  return {.event = make_event(EventType::kBreakOrdered, kNoAccount, order)};
}

/// Its order has no terms unless the current day is known to have that match.
ApiResult<std::vector<AdminRequest>> fetch_break_batch(Call& call, MatchNumber match_number) {
  const auto sequence = call.begin_read();
  KESTREL_RETURN_IF_ERROR(sequence);
  const auto day = call.get_cluster().fetch_trading_day(call.get_reader(), *sequence);
  KESTREL_RETURN_IF_ERROR(day);
  std::vector batch{make_request({.match_number = match_number})};
  if (!day->start_sequence || day->is_start_omitted()) {  // Any match may be of an earlier day.
    return batch;
  }
  DayMatches matches{call, *day, *sequence};
  const auto match = matches.find_day_match(match_number);
  KESTREL_RETURN_IF_ERROR(match);
  if (!*match) {
    return batch;
  }
  batch = {make_request((*match)->terms)};
  if (call.get_cluster().get_rule_version() >= RuleVersion::kRelease041) {
    // That search reads no event after the activation, so it must end before the first break.
    KESTREL_RETURN_IF_ERROR(supply_old_prices(call));
    const auto context = matches.fetch_context(**match);
    KESTREL_RETURN_IF_ERROR(context);
    batch.push_back(context->make_request());
  }
  return batch;
}

/// An engine reports an execution to its clients without waiting for the sequencer.
ApiResult<> wait_for_match(const Call& call, MatchNumber match_number) {
  const auto deployment = call.get_cluster().load_current_deployment();
  const EngineId engine_id = get_engine_id(match_number);
  if (get_generation(Sequence{to_underlying(match_number)}) !=
          call.get_cluster().get_genesis().generation ||
      deployment->find_node(make_engine_node(engine_id)) == nullptr) {
    return {};
  }
  return EngineRecord{*deployment, engine_id}.wait_for_sequenced_trades();
}

}  // namespace

// A request for a match that the stream lacks may repeat an earlier day's, which needs no engine.
// Only the second variant, which has waited for the engine's trades, can be refused as unknown.
ApiResult<Json> break_trade(Call& call) {
  const auto match_number = call.get_value<MatchNumber>("match_number");
  if (!call.find_value<std::string>("reason")) {
    return make_api_error(kInvalidArgument,
                          "expected reason (--reason TEXT), for the audit record");
  }
  const bool is_first_variant = call.select_variant(2) == 0;
  if (!is_first_variant) {
    KESTREL_RETURN_IF_ERROR(wait_for_match(call, match_number));
  }
  auto batch = fetch_break_batch(call, match_number);
  KESTREL_RETURN_IF_ERROR(batch);
  if (is_first_variant && batch->front().event.get_body<BreakOrder>().quantity == 0) {
    call.restrict_to_repeat();
  }
  return call.submit_batch(std::move(*batch), [match_number](std::size_t, const AdminRequest&) {
    return fmt::format("match {}", match_number);
  });
}

}  // namespace kestrel::admin

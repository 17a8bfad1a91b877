#include "admin/api/call.h"
#include "admin/api/handlers.h"
#include "admin/queries/engine_record.h"
#include "admin/queries/match_search.h"
#include "stream/client/range_fetcher.h"

namespace kestrel::admin {
namespace {

/// The sequencer knows only the breaks of its own generation.
ApiResult<bool> has_earlier_break(Call& call, const BreakOrder& order, SequenceRange day_range) {
  const Genesis& genesis = call.get_cluster().get_genesis();
  day_range.last = get_base_sequence(genesis);
  bool is_broken = false;
  for (SequenceRange range : split_by_generation(day_range, genesis)) {
    while (!range.is_empty()) {
      const auto page = call.get_reader().fetch_account_page(
          {range, order.buyer.account_id, AccountQuery::kEvents});
      KESTREL_RETURN_IF_ERROR(page);
      is_broken |= std::ranges::any_of(page->events, [&](const StreamEvent& event) {
        return event.type == EventType::kTradeBroken &&
               event.get_body<TradeBreak>().get_match_number() == order.match_number;
      });
      range = page->unread_range;
    }
  }
  return is_broken;
}

/// Returns an order without terms unless the current day is known to have that match.
ApiResult<BreakOrder> fetch_break_order(Call& call, MatchNumber match_number) {
  const auto sequence = call.begin_read();
  KESTREL_RETURN_IF_ERROR(sequence);
  const auto day = call.get_cluster().fetch_trading_day(call.get_reader(), *sequence);
  KESTREL_RETURN_IF_ERROR(day);
  const Genesis& genesis = call.get_cluster().get_genesis();
  if (!day->start_sequence || day->is_start_omitted()) {  // Any match may be of an earlier day.
    return BreakOrder{.match_number = match_number};
  }
  const SequenceRange day_range{*day->start_sequence, *sequence};
  const std::uint8_t generation = get_generation(Sequence{to_underlying(match_number)});
  for (const SequenceRange range : split_by_generation(day_range, genesis)) {
    if (get_generation(range.last) != generation) {
      continue;
    }
    auto order = find_match(match_number, range,
                            std::bind_front(&ClusterReader::visit_range, &call.get_reader()));
    KESTREL_RETURN_IF_ERROR(order);
    if (std::optional<BreakOrder>& terms = *order) {
      const auto is_broken =
          generation == genesis.generation ? false : has_earlier_break(call, *terms, day_range);
      KESTREL_RETURN_IF_ERROR(is_broken);
      terms->day_number = *is_broken ? BreakOrder::kBrokenEarlier : day->day_number;
      return *terms;
    }
  }
  return BreakOrder{.match_number = match_number};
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
  const auto order = fetch_break_order(call, match_number);
  KESTREL_RETURN_IF_ERROR(order);
  if (is_first_variant && order->quantity == 0) {
    call.restrict_to_repeat();
  }
  return call.submit_request({.event = make_event(EventType::kBreakOrdered, kNoAccount, *order)},
                             fmt::format("match {}", match_number));
}

}  // namespace kestrel::admin

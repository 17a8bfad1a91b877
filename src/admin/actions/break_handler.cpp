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

/// `range` is the part of `day_range` in the generation of `match`. A trimmed trade counts as none.
ApiResult<PreviousTrade> fetch_previous_trade(Call& call, FoundMatch match, SequenceRange range,
                                              SequenceRange day_range) {
  const MatchNumber match_number = match.terms.match_number;
  const bool is_current = get_generation(range.last) == call.get_cluster().get_genesis().generation;
  for (;;) {
    range.last = range.after + (match.sequence - range.after - 1);
    const auto previous =
        find_last_match(match.terms.instrument_id, range,
                        std::bind_front(&ClusterReader::visit_range, &call.get_reader()));
    if (previous ? !*previous : previous.error().kind.http_status == kNotRetained.http_status) {
      return PreviousTrade{};
    }
    KESTREL_RETURN_IF_ERROR(previous);
    match = **previous;
    const auto is_broken = is_current ? false : has_earlier_break(call, match.terms, day_range);
    KESTREL_RETURN_IF_ERROR(is_broken);
    if (!*is_broken) {
      const std::uint64_t distance =
          to_underlying(match_number) - to_underlying(match.terms.match_number);
      return distance > UINT32_MAX
                 ? PreviousTrade{}
                 : PreviousTrade{static_cast<std::uint32_t>(distance), match.terms.price};
    }
  }
}

AdminRequest make_request(const BreakOrder& order) {
  return {.event = make_event(EventType::kBreakOrdered, kNoAccount, order)};
}

/// Its order has no terms unless the current day is known to have that match.
ApiResult<AdminRequest> fetch_break_request(Call& call, MatchNumber match_number) {
  const auto sequence = call.begin_read();
  KESTREL_RETURN_IF_ERROR(sequence);
  const auto day = call.get_cluster().fetch_trading_day(call.get_reader(), *sequence);
  KESTREL_RETURN_IF_ERROR(day);
  const Genesis& genesis = call.get_cluster().get_genesis();
  if (!day->start_sequence || day->is_start_omitted()) {  // Any match may be of an earlier day.
    return make_request({.match_number = match_number});
  }
  const SequenceRange day_range{*day->start_sequence, *sequence};
  const std::uint8_t generation = get_generation(Sequence{to_underlying(match_number)});
  for (const SequenceRange range : split_by_generation(day_range, genesis)) {
    if (get_generation(range.last) != generation) {
      continue;
    }
    const auto match = find_match(match_number, range,
                                  std::bind_front(&ClusterReader::visit_range, &call.get_reader()));
    KESTREL_RETURN_IF_ERROR(match);
    if (!*match) {
      continue;
    }
    BreakOrder terms = (*match)->terms;
    const auto is_broken =
        generation == genesis.generation ? false : has_earlier_break(call, terms, day_range);
    KESTREL_RETURN_IF_ERROR(is_broken);
    terms.day_number = *is_broken ? BreakOrder::kBrokenEarlier : day->day_number;
    AdminRequest request = make_request(terms);
    if (call.get_cluster().get_rule_version() >= RuleVersion::kRelease041) {
      const auto previous = fetch_previous_trade(call, **match, range, day_range);
      KESTREL_RETURN_IF_ERROR(previous);
      previous->store_in(request);
    }
    return request;
  }
  return make_request({.match_number = match_number});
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
  const auto request = fetch_break_request(call, match_number);
  KESTREL_RETURN_IF_ERROR(request);
  if (is_first_variant && request->event.get_body<BreakOrder>().quantity == 0) {
    call.restrict_to_repeat();
  }
  return call.submit_request(*request, fmt::format("match {}", match_number));
}

}  // namespace kestrel::admin

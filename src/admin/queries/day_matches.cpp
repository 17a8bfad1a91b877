#include "admin/queries/day_matches.h"

#include <ranges>

#include "stream/client/range_fetcher.h"

namespace kestrel::admin {
namespace {

SequenceRange intersect_ranges(SequenceRange left, SequenceRange right) {
  return {std::max(left.after, right.after), std::min(left.last, right.last)};
}

bool is_trimmed(const auto& result) {
  return !result && result.error().kind.http_status == kNotRetained.http_status;
}

}  // namespace

ApiResult<std::optional<FoundMatch>> DayMatches::find_day_match(MatchNumber match_number) {
  const auto ranges = list_match_ranges(match_number);
  KESTREL_RETURN_IF_ERROR(ranges);
  for (const SequenceRange range : *ranges) {
    auto match = find_match(match_number, range, visit_range_);
    KESTREL_RETURN_IF_ERROR(match);
    if (*match) {
      // The sequencer knows only the breaks of its own generation.
      const auto is_broken_earlier =
          has_break(**match, {day_range_.after, get_base_sequence(genesis_)});
      KESTREL_RETURN_IF_ERROR(is_broken_earlier);
      (*match)->terms.day_number =
          *is_broken_earlier ? BreakOrder::kBrokenEarlier : day_.day_number;
      return match;
    }
  }
  return std::nullopt;
}

ApiResult<std::vector<SequenceRange>> DayMatches::list_match_ranges(MatchNumber match_number) {
  const std::uint8_t generation = get_generation(Sequence{to_underlying(match_number)});
  const auto parts = split_by_generation(day_range_, genesis_);
  const auto part = std::ranges::find(
      parts, generation, [](SequenceRange range) { return get_generation(range.last); });
  if (part == parts.end()) {
    return {};
  }
  if (generation != genesis_.generation ||
      call_.get_cluster().get_rule_version() < RuleVersion::kRelease041) {
    return std::vector{*part};
  }
  return look_up({.match_number = match_number}).map([&](const TradeLookupReply& reply) {
    return reply.is_broken
               ? std::vector{intersect_ranges(*part, reply.match_range), *part}
               : std::vector{intersect_ranges(*part, reply.match_range),
                             intersect_ranges(*part, {.last = reply.activation_sequence})};
  });
}

ApiResult<BreakContext> DayMatches::fetch_context(const FoundMatch& match) {
  const InstrumentId instrument_id = match.terms.instrument_id;
  const auto lookup = look_up({.instrument_id = instrument_id});
  KESTREL_RETURN_IF_ERROR(lookup);
  BreakContext context;
  if (lookup->last_match_number == MatchNumber{}) {
    const auto later =
        find_unbroken_match(instrument_id, {match.sequence + 1, day_range_.last}, day_range_);
    KESTREL_RETURN_IF_ERROR(later);
    context.is_last_match = !*later;
  }
  // A genesis has each instrument's last match of the day, unless earlier rules began that day.
  const Sequence base = get_base_sequence(genesis_);
  const bool has_inherited_match = match.sequence > base &&
                                   genesis_.rule_version >= RuleVersion::kRelease041 &&
                                   lookup->activation_sequence == Sequence{};
  min_match_sequence_ = match.sequence;
  const auto previous = find_unbroken_match(
      instrument_id,
      {std::max(day_range_.after, has_inherited_match ? base : Sequence{}), match.sequence - 1},
      day_range_);
  KESTREL_RETURN_IF_ERROR(previous);
  if (*previous) {
    context.previous_number = (*previous)->terms.match_number;
    context.previous_price = (*previous)->terms.price;
  } else if (min_match_sequence_ <= lookup->activation_sequence) {
    // Under earlier rules, the day's first trade has overwritten the earlier days' price.
    const auto price = fetch_earlier_price(instrument_id);
    KESTREL_RETURN_IF_ERROR(price);
    context.previous_price = *price;
    context.has_earlier_price = true;
  }
  return fetch_positions(match.terms, context).map([&] { return context; });
}

ApiResult<std::optional<FoundMatch>> DayMatches::find_unbroken_match(InstrumentId instrument_id,
                                                                     SequenceRange range,
                                                                     SequenceRange day_range) {
  for (SequenceRange part : split_by_generation(range, genesis_) | std::views::reverse) {
    const bool has_periods =
        day_range == day_range_ && get_generation(part.last) == genesis_.generation;
    while (!part.is_empty()) {
      SequenceRange period = part;
      if (has_periods) {
        const auto lookup = look_up({.max_sequence = part.last, .instrument_id = instrument_id});
        KESTREL_RETURN_IF_ERROR(lookup);
        period = intersect_ranges(part, lookup->instrument_range);
      }
      auto match = find_last_match(instrument_id, period, visit_range_);
      if (is_trimmed(match)) {
        return std::nullopt;
      }
      KESTREL_RETURN_IF_ERROR(match);
      if (!*match) {
        part.last = period.after;
        continue;
      }
      const auto is_skipped = is_broken(**match, day_range);
      KESTREL_RETURN_IF_ERROR(is_skipped);
      if (!*is_skipped) {
        return match;
      }
      min_match_sequence_ = std::min(min_match_sequence_, (*match)->sequence);
      part.last = (*match)->sequence - 1;
    }
  }
  return std::nullopt;
}

ApiResult<bool> DayMatches::is_broken(const FoundMatch& match, SequenceRange day_range) {
  if (day_range != day_range_) {
    return has_break(match, day_range);
  }
  return look_up({.match_number = match.terms.match_number})
      .and_then([&](const TradeLookupReply& reply) {
        return reply.is_broken ? true
                               : has_break(match, {day_range.after, get_base_sequence(genesis_)});
      });
}

ApiResult<bool> DayMatches::has_break(const FoundMatch& match, SequenceRange range) {
  bool is_found = false;
  const auto check_event = [&](const StreamEvent& event) {
    is_found |= event.type == EventType::kTradeBroken &&
                event.get_body<TradeBreak>().get_match_number() == match.terms.match_number;
  };
  return visit_account_events(match.terms.buyer.account_id, {match.sequence, range.last},
                              check_event)
      .map([&] { return is_found; });
}

ApiResult<Price> DayMatches::fetch_earlier_price(InstrumentId instrument_id) {
  for (std::uint32_t day_number = day_.day_number - 1; day_number > 0; --day_number) {
    const auto range =
        call_.get_cluster().get_day_index().find_day_range(call_.get_reader(), day_number, day_);
    if (is_trimmed(range)) {
      break;
    }
    KESTREL_RETURN_IF_ERROR(range);
    const auto match = find_unbroken_match(instrument_id, *range, *range);
    KESTREL_RETURN_IF_ERROR(match);
    if (*match) {
      return (*match)->terms.price;
    }
  }
  return Price{};
}

ApiResult<> DayMatches::fetch_positions(const BreakOrder& order, BreakContext& context) {
  std::vector<std::pair<AccountId, std::int64_t*>> positions{
      {order.buyer.account_id, &context.buyer_position},
      {order.seller.account_id, &context.seller_position}};
  KESTREL_RETURN_IF_ERROR(call_.visit_reference_data([&](const ReferenceData& data) {
    std::erase_if(positions, [&](const auto& entry) {
      return !data.get_risk_settings().find_position_limit(entry.first, order.instrument_id);
    });
  }));
  if (positions.empty() || order.buyer.account_id == order.seller.account_id) {
    return {};
  }
  const AdminReply reply =
      call_.get_cluster().submit_and_wait(std::array{make_position_count_request(order)});
  if (reply.status == RequestStatus::kUnavailable) {
    return make_api_error(kUnavailable, "the sequencer has not begun to count the positions");
  }
  if (reply.status != RequestStatus::kOk) {
    return {};  // The break itself is a repeat, or gets that refusal.
  }
  context.position_sequence = reply.sequence;
  for (const auto& [account_id, position] : positions) {
    auto quantity = fetch_position(account_id, order.instrument_id, reply.sequence);
    if (is_trimmed(quantity)) {
      quantity = BreakContext::kTrimmedPosition;
    }
    KESTREL_RETURN_IF_ERROR(quantity);
    *position = *quantity;
  }
  return {};
}

// A snapshot can precede or follow `sequence`. One of an earlier day is of no use.
ApiResult<std::int64_t> DayMatches::fetch_position(AccountId account_id, InstrumentId instrument_id,
                                                   Sequence sequence) {
  auto snapshot = call_.get_reader().fetch_position_snapshot(account_id);
  KESTREL_RETURN_IF_ERROR(snapshot);
  if (!*snapshot || (*snapshot)->last_sequence <= day_range_.after) {
    *snapshot = PositionSnapshot{day_range_.after};
  }
  const Sequence snapshot_sequence = (*snapshot)->last_sequence;
  const auto [after, last] = std::minmax(snapshot_sequence, sequence);
  PositionTable changes;
  KESTREL_RETURN_IF_ERROR(visit_account_events(
      account_id, {after, last}, std::bind_front(&PositionTable::apply_event, &changes)));
  const std::int64_t change = changes.get_position(instrument_id).get_net_quantity();
  return (*snapshot)->totals.get_position(instrument_id).get_net_quantity() +
         (snapshot_sequence <= sequence ? change : -change);
}

ApiResult<> DayMatches::visit_account_events(AccountId account_id, SequenceRange range,
                                             const std::function<void(const StreamEvent&)>& visit) {
  for (SequenceRange unread : split_by_generation(range, genesis_)) {
    while (!unread.is_empty()) {
      const auto page =
          call_.get_reader().fetch_account_page({unread, account_id, AccountQuery::kEvents});
      KESTREL_RETURN_IF_ERROR(page);
      std::ranges::for_each(page->events, visit);
      unread = page->unread_range;
    }
  }
  return {};
}

}  // namespace kestrel::admin

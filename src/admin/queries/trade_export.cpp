#include "admin/api/call.h"
#include "admin/api/handlers.h"
#include "admin/queries/account_history.h"
#include "admin/queries/firm_filter.h"
#include "admin/queries/trade_formatter.h"
#include "core/decimal.h"
#include "stream/client/range_fetcher.h"

namespace kestrel::admin {
namespace {

constexpr Duration kFollowTimeout = 1s;
constexpr std::size_t kMaxAccountQueryCount = 16;  // For one page.

/// With `follow`, defers the call for up to kFollowTimeout until there is an event above `after`.
ApiResult<Sequence> wait_for_events(Call& call, Sequence after) {
  const bool should_wait =
      call.find_value<bool>("follow").value_or(false) && call.get_age() < kFollowTimeout;
  StreamEndCache& cache = call.get_cluster().get_stream_end_cache();
  if (should_wait && !cache.should_poll(after, read_clocks().monotonic)) {
    return Call::retry_later();
  }
  const auto sequence = call.begin_read();
  KESTREL_RETURN_IF_ERROR(sequence);
  cache.set_last_sequence(*sequence);
  return should_wait && *sequence <= after ? Call::retry_later() : sequence;
}

/// Returns the rest of the first generation that has sequences above `after`.
ApiResult<SequenceRange> find_generation_rest(const Genesis& genesis, Sequence after) {
  if (after < get_oldest_sequence(genesis)) {
    return make_api_error(kNotRetained,
                          "after: {} precedes the kept generations, which start after {}", after,
                          get_oldest_sequence(genesis));
  }
  // An export of a generation without events ends at its base. If this history has skipped that
  // generation, it may have started from an older state, and the export lacks the trades since.
  if (after > get_oldest_sequence(genesis) &&
      after == get_generation_range(get_generation(after)).after &&
      is_skipped_generation(genesis, get_generation(after))) {
    return make_api_error(kHistoryMismatch,
                          "after: {} is void, because this history has no event of generation {}; "
                          "continue after the last exported row",
                          after, get_generation(after));
  }
  for (const Sequence last : genesis.previous_last_sequences) {
    if (after < last) {
      return SequenceRange{after, last};
    }
    if (after > last && get_generation(after) == get_generation(last)) {
      return make_api_error(kHistoryMismatch,
                            "after: {} is void, because generation {} ended at {}", after,
                            get_generation(last), last);
    }
    after = std::max(after, get_generation_range(get_generation(last) + 1).after);
  }
  return SequenceRange{after, kMaxSequence};
}

ApiResult<StreamPosition> parse_position(std::string_view text) {
  const std::size_t separator = std::min(text.find('-'), text.size());
  const auto sequence = parse_unsigned(text.substr(0, separator));
  const auto history_id = parse_unsigned(text.substr(std::min(separator + 1, text.size())));
  if (!sequence || !history_id) {
    return make_api_error(kInvalidArgument, "position: \"{}\" is not a value of {}", text,
                          kPositionHeader);
  }
  return StreamPosition{HistoryId{*history_id}, Sequence{*sequence}};
}

/// Returns the range that the arguments "after", "through" and "day_number" all include.
ApiResult<SequenceRange> select_range(Call& call) {
  ClusterAccess& cluster = call.get_cluster();
  const auto after = call.find_value<Sequence>("after");
  const Sequence through = call.find_value<Sequence>("through").value_or(kMaxSequence);
  const auto day_number = call.find_value<std::uint32_t>("day_number");
  if (!day_number) {
    return SequenceRange{after.value_or(get_oldest_sequence(cluster.get_genesis())), through};
  }
  if (call.find_value<bool>("follow").value_or(false)) {
    return make_api_error(kInvalidArgument, "expected at most one of day_number and follow");
  }
  const auto sequence = call.begin_read();
  KESTREL_RETURN_IF_ERROR(sequence);
  const auto day = cluster.fetch_trading_day(call.get_reader(), *sequence);
  KESTREL_RETURN_IF_ERROR(day);
  const auto range = cluster.get_day_index().find_day_range(call.get_reader(), *day_number, *day);
  KESTREL_RETURN_IF_ERROR(range);
  return SequenceRange{std::max(range->after, after.value_or(Sequence{})),
                       std::min({range->last, through, std::max(range->after, *sequence)})};
}

/// Visits the events of the accounts that the argument "firm" has or has had at `newest_sequence`.
ApiResult<> visit_firm_events(Call& call, SequenceRange range, Sequence newest_sequence,
                              const std::function<void(EventSpan)>& visit_events) {
  std::vector<StreamEvent> events;
  KESTREL_RETURN_IF_ERROR(call.get_reader().visit_range(
      range, [&](EventSpan part) { events.insert(events.end(), part.begin(), part.end()); }));
  call.get_cluster().get_firm_directory().add_events(range, events);
  const auto account_ids = call.resolve_firm().and_then(
      [&](FirmId firm_id) { return list_event_accounts(call, firm_id, newest_sequence); });
  KESTREL_RETURN_IF_ERROR(account_ids);
  std::erase_if(events, [&](const StreamEvent& event) {
    return !std::ranges::binary_search(*account_ids, event.account_id);
  });
  visit_events(events);
  return {};
}

/// Visits a prefix of `range`, and returns its last sequence.
ApiResult<Sequence> visit_page(Call& call, SequenceRange range, Sequence newest_sequence,
                               const std::function<void(EventSpan)>& visit_events) {
  const auto account_id = call.find_value<AccountId>("account_id");
  if (!account_id) {
    range.last = std::min(range.last, range.after + kPageSequenceCount);
    const auto result = call.find_value<FirmName>("firm")
                            ? visit_firm_events(call, range, newest_sequence, visit_events)
                            : call.get_reader().visit_range(range, visit_events);
    return result.map([&] { return range.last; });
  }
  for (std::size_t count = 0; count < kMaxAccountQueryCount && !range.is_empty(); ++count) {
    const auto page =
        call.get_reader().fetch_account_page({range, *account_id, AccountQuery::kEvents});
    KESTREL_RETURN_IF_ERROR(page);
    visit_events(page->events);
    range = page->unread_range;
  }
  return range.after;
}

ApiResult<TradePage> read_page(Call& call, SequenceRange range, Sequence newest_sequence) {
  const auto format =
      static_cast<TradeFormat>(call.find_value<ChoiceIndex>("format").value_or(ChoiceIndex{}));
  TradePage page{.rows = std::string{format == TradeFormat::kCsv ? kTradeCsvHeader : ""},
                 .content_type = format == TradeFormat::kCsv ? "text/csv" : "application/jsonl",
                 .last_sequence = range.after};
  if (range.is_empty()) {
    return page;
  }
  std::optional<TradeFormatter> formatter;
  const auto create_formatter = [&](const ReferenceData& data) {
    formatter.emplace(format, data.get_instruments());
  };
  KESTREL_RETURN_IF_ERROR(call.get_cluster().visit_reference_data(
      call.get_reader(), newest_sequence, create_formatter));
  const auto firm_id = call.resolve_firm();
  KESTREL_RETURN_IF_ERROR(firm_id);
  const auto append_rows = [&](EventSpan events) {
    for (const StreamEvent& event : events) {
      if (is_execution(event)) {
        formatter->append_row(event, page.rows);
      }
    }
  };
  std::vector<StreamEvent> firm_events;
  const auto last_sequence = visit_page(call, range, newest_sequence, [&](EventSpan events) {
    if (*firm_id == kAllFirms) {
      return append_rows(events);
    }
    firm_events.insert(firm_events.end(), events.begin(), events.end());
  });
  KESTREL_RETURN_IF_ERROR(last_sequence);
  KESTREL_RETURN_IF_ERROR(call.get_cluster().visit_reference_data(
      call.get_reader(), newest_sequence, [&](const ReferenceData& data) {
        remove_foreign_executions(data.get_firm_history(), *firm_id, firm_events);
      }));
  append_rows(firm_events);
  page.last_sequence = *last_sequence;
  return page;
}

}  // namespace

ApiResult<TradePage> export_trades(Call& call) {
  KESTREL_RETURN_IF_ERROR(check_firm_argument(call));
  const Genesis& genesis = call.get_cluster().get_genesis();
  const auto range = select_range(call);
  KESTREL_RETURN_IF_ERROR(range);
  const auto rest = find_generation_rest(genesis, range->after);
  KESTREL_RETURN_IF_ERROR(rest);
  if (const auto through = call.find_value<Sequence>("through");
      through && is_void_sequence(genesis, *through)) {
    return make_api_error(kHistoryMismatch,
                          "through: {} is void, because generation {} ended before it", *through,
                          get_generation(*through));
  }
  const auto position = parse_position(call.find_value<std::string>("position").value_or("0-0"));
  KESTREL_RETURN_IF_ERROR(position);
  const auto newest_sequence = wait_for_events(call, rest->after);
  KESTREL_RETURN_IF_ERROR(newest_sequence);
  const Sequence end_sequence = std::min(range->last, *newest_sequence);
  auto page = read_page(call, {rest->after, std::min(rest->last, end_sequence)}, *newest_sequence);
  KESTREL_RETURN_IF_ERROR(page);
  // An account with a row exists, so only an empty first page needs an account service.
  const bool is_empty = page->rows.empty() || page->rows == kTradeCsvHeader;
  if (is_empty && call.find_value<AccountId>("account_id") &&
      !call.find_value<std::string>("position")) {
    KESTREL_RETURN_IF_ERROR(call.fetch_ledger());
  }
  const auto next_position = call.get_reader().confirm_position(
      *position, std::min(page->last_sequence, *newest_sequence));
  KESTREL_RETURN_IF_ERROR(next_position);
  page->end_sequence = end_sequence;
  page->position = fmt::format("{}-{}", next_position->sequence, next_position->history_id);
  return page;
}

}  // namespace kestrel::admin

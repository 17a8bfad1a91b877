#include "admin/queries/account_fills.h"

#include "stream/positions.h"

namespace kestrel::admin {

ApiResult<> visit_account_events(Call& call, AccountId account_id, SequenceRange range,
                                 const std::function<void(const StreamEvent&)>& visit_event) {
  for (SequenceRange unread : split_by_generation(range, call.get_cluster().get_genesis())) {
    while (!unread.is_empty()) {
      const auto page =
          call.get_reader().fetch_account_page({unread, account_id, AccountQuery::kEvents});
      KESTREL_RETURN_IF_ERROR(page);
      std::ranges::for_each(page->events, visit_event);
      unread = page->unread_range;
    }
  }
  return {};
}

std::optional<MoneySum> fetch_excess_filled(Call& call, AccountId account_id, Money filled,
                                            Sequence sequence) {
  if (filled != kMaxFilled) {
    return 0;
  }
  const auto day = call.get_cluster().fetch_trading_day(call.get_reader(), sequence);
  if (!day) {
    return std::nullopt;
  }
  MoneySum sum = 0;
  const auto add_event = [&](const StreamEvent& event) {
    if (event.type == EventType::kFilledReset) {
      sum = 0;
    } else if (event.type == EventType::kTradeBroken) {
      sum -= event.get_body<TradeBreak>().get_value().units;
    } else if (event.type == EventType::kTradeReport) {
      const auto report = event.get_body<TradeReport>();
      sum += compute_notional(report.price, report.quantity).units;
    }
  };
  const Sequence day_start = day->start_sequence.value_or(Sequence{});
  const SequenceRange range{day_start <= sequence ? day_start : Sequence{}, sequence};
  return visit_account_events(call, account_id, range, add_event)
             ? std::optional{sum - filled.units}
             : std::nullopt;
}

}  // namespace kestrel::admin

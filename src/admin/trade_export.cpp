#include "admin/call.h"
#include "admin/handlers.h"
#include "admin/trade_formatter.h"
#include "stream/client/range_fetcher.h"

namespace kestrel::admin {
namespace {

constexpr Duration kFollowTimeout = 1s;

/// With `follow`, defers the call for up to kFollowTimeout until there is an event above `after`.
ApiResult<Sequence> wait_for_events(Call& call, Sequence after) {
  const bool should_wait = call.find_value<bool>("follow").value_or(false);
  auto sequence = call.begin_read();
  if (should_wait && sequence && *sequence <= after && call.get_age() < kFollowTimeout) {
    return Call::retry_later();
  }
  return sequence;
}

}  // namespace

ApiResult<TradePage> export_trades(Call& call) {
  const Sequence base_sequence = get_base_sequence(call.get_cluster().get_genesis());
  const Sequence after = call.find_value<Sequence>("after").value_or(base_sequence);
  if (after < base_sequence) {
    return make_api_error(kNotRetained, "after: {} precedes this generation, which starts after {}",
                          after, base_sequence);
  }
  const auto newest_sequence = wait_for_events(call, after);
  KESTREL_RETURN_IF_ERROR(newest_sequence);
  const Sequence through = call.find_value<Sequence>("through").value_or(*newest_sequence);
  const Sequence end_sequence = std::min(through, *newest_sequence);
  const auto format =
      static_cast<TradeFormat>(call.find_value<ChoiceIndex>("format").value_or(ChoiceIndex{}));
  TradePage page{
      .rows = std::string{format == TradeFormat::kCsv ? kTradeCsvHeader : ""},
      .content_type = format == TradeFormat::kCsv ? "text/csv" : "application/jsonl",
      .last_sequence = std::max(after, std::min(end_sequence, after + kPageSequenceCount)),
      .end_sequence = end_sequence};

  std::optional<TradeFormatter> formatter;
  const auto create_formatter = [&](const ReferenceData& data) {
    formatter.emplace(format, data.get_instruments());
  };
  KESTREL_RETURN_IF_ERROR(call.get_cluster().visit_reference_data(
      call.get_reader(), *newest_sequence, create_formatter));
  const auto account_id = call.find_value<AccountId>("account_id");
  const auto append_rows = [&](EventSpan events) {
    for (const StreamEvent& event : events) {
      if (event.type == EventType::kTradeReport &&
          (!account_id || event.account_id == *account_id)) {
        formatter->append_row(event, page.rows);
      }
    }
  };
  KESTREL_RETURN_IF_ERROR(call.get_reader().visit_range({after, page.last_sequence}, append_rows));
  return page;
}

}  // namespace kestrel::admin

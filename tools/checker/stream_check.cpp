#include "checker/stream_check.h"

#include <utility>

namespace kestrel::history {
namespace {

bool are_counterparts(const TradeReport& first, const TradeReport& second) {
  return first.quantity == second.quantity && first.price == second.price &&
         first.instrument_id == second.instrument_id && is_buy(first.side) != is_buy(second.side) &&
         is_maker_report(first.liquidity) && !is_maker_report(second.liquidity) &&
         is_auction_report(first.liquidity) == is_auction_report(second.liquidity);
}

}  // namespace

void StreamCheck::on_event(const StreamEvent& event, CheckResult& result) {
  if (event.sequence != sequence_ + 1) {
    result.add_violation(Promise::kExactBalance, event.account_id, {},
                         "stream sequence {} follows {}", event.sequence, sequence_);
  }
  sequence_ = event.sequence;
  if (event.type == EventType::kTradeReport && has_whole_stream_) {
    check_match(event, result);
    phases_.check_report(event, result);
    placements_.check_report(event, result);
  } else if (event.type == EventType::kTradeBroken && has_whole_stream_) {
    check_match(event, result);
  } else if (event.type == EventType::kInstrumentStatus) {
    phases_.on_status(event, result);
  } else {
    placements_.on_reference_event(event, result);
  }
}

void StreamCheck::skip_through(Sequence sequence) {
  sequence_ = sequence;
  has_whole_stream_ = false;
  phases_ = {};
  placements_ = {};
}

void StreamCheck::finish_checks(bool may_continue, CheckResult& result) {
  for (MatchState& match : matches_) {
    const bool is_last_event = match.unpaired_event && match.unpaired_event->sequence == sequence_;
    if (has_whole_stream_ && !(may_continue && is_last_event)) {
      report_unpaired_event(match, result);
    }
  }
}

void StreamCheck::check_match(const StreamEvent& event, CheckResult& result) {
  const auto report = event.get_body<TradeReport>();
  MatchState& match = matches_[to_underlying(get_engine_id(report.match_number))];
  if (match.unpaired_event && report.match_number == match.last_match_number) {
    if (!are_counterparts(match.unpaired_event->get_body<TradeReport>(), report)) {
      result.add_violation(Promise::kExactBalance, event.account_id, report.order_id,
                           "the reports of match {} at sequences {} and {} disagree",
                           report.match_number, match.unpaired_event->sequence, event.sequence);
    }
    ++result.counts.paired_match_count;
    match.unpaired_event.reset();
    return;
  }
  report_unpaired_event(match, result);
  if (match.last_match_number != MatchNumber{} &&
      to_underlying(report.match_number) != to_underlying(match.last_match_number) + 1) {
    result.add_violation(Promise::kExactBalance, event.account_id, report.order_id,
                         "match {} at sequence {} follows match {} of the same engine",
                         report.match_number, event.sequence, match.last_match_number);
  }
  match = {report.match_number, event};
}

void StreamCheck::report_unpaired_event(MatchState& match, CheckResult& result) const {
  const auto event = std::exchange(match.unpaired_event, std::nullopt);
  if (event && event->sequence != split_match_sequence_) {
    const auto report = event->get_body<TradeReport>();
    result.add_violation(Promise::kExactBalance, event->account_id, report.order_id,
                         "match {} has only one report, at sequence {}", report.match_number,
                         event->sequence);
  }
}

}  // namespace kestrel::history

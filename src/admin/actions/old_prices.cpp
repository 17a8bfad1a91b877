#include "admin/actions/old_prices.h"

#include <mutex>
#include <ranges>
#include <set>

#include "stream/positions.h"

namespace kestrel::admin {
namespace {

constexpr std::uint64_t kPageSize = 65'536;
/// If the sequencer has the prices of this many of the newest events, it has all.
constexpr std::uint64_t kProbeEventCount = 1 << 22;

/// Reads the journal backward. A process serves one generation, in which those trades never change.
class PriceSearch {
 public:
  /// Returns once the sequencer needs no further price. `last_sequence` is that of UnpricedTrades.
  ApiResult<> supply_prices(Call& call, Sequence last_sequence, std::size_t instrument_count) {
    const std::unique_lock lock{mutex_, std::try_to_lock};
    if (!lock) {
      return make_api_error(kUnavailable, "the last prices from before the upgrade are being read");
    }
    unread_sequence_ = std::min(unread_sequence_, last_sequence);
    if (!has_missing_prices_) {
      KESTREL_RETURN_IF_ERROR(read_trades(call, instrument_count, kProbeEventCount));
      const auto has_adopted = submit_prices(call, instrument_count, /*is_final=*/false);
      KESTREL_RETURN_IF_ERROR(has_adopted);
      has_missing_prices_ = *has_adopted;
    }
    if (has_missing_prices_) {
      KESTREL_RETURN_IF_ERROR(read_trades(call, instrument_count, UINT64_MAX));
    }
    return submit_prices(call, instrument_count, /*is_final=*/true).map([](bool) {});
  }

 private:
  /// Ends once each instrument has a report, at the journal's start, or at `max_event_count` in
  /// all.
  ApiResult<> read_trades(Call& call, std::size_t instrument_count, std::uint64_t max_event_count) {
    for (SequenceRange unread :
         split_by_generation({.last = unread_sequence_}, call.get_cluster().get_genesis()) |
             std::views::reverse) {
      for (std::uint64_t page_size = kPageSize; !unread.is_empty();) {
        if (page_size == 0 || reports_.size() >= instrument_count ||
            event_count_ >= max_event_count) {
          return {};
        }
        const Sequence after = unread.last - std::min(unread.get_count(), page_size);
        std::vector<StreamEvent> page;
        const auto result = call.get_reader().visit_range(
            {after, unread.last},
            [&](EventSpan events) { page.insert(page.end(), events.begin(), events.end()); });
        if (!result && result.error().kind.http_status == kNotRetained.http_status) {
          page_size /= 2;
          continue;
        }
        KESTREL_RETURN_IF_ERROR(result);
        std::ranges::for_each(page | std::views::reverse,
                              std::bind_front(&PriceSearch::add_event, this));
        unread_sequence_ = unread.last = after;
      }
    }
    return {};
  }

  void add_event(const StreamEvent& event) {
    ++event_count_;
    const auto report = event.get_body<TradeReport>();
    if (event.type == EventType::kTradeBroken) {
      broken_numbers_.insert(event.get_body<TradeBreak>().get_match_number());
    } else if (event.type == EventType::kTradeReport &&
               !broken_numbers_.contains(report.match_number)) {
      reports_.try_emplace(report.instrument_id, event);
    }
  }

  /// Returns whether the sequencer has lacked any of the prices.
  ApiResult<bool> submit_prices(Call& call, std::size_t instrument_count, bool is_final) const {
    ClusterAccess& cluster = call.get_cluster();
    const auto day = call.begin_read().and_then(
        [&](Sequence sequence) { return cluster.fetch_trading_day(call.get_reader(), sequence); });
    KESTREL_RETURN_IF_ERROR(day);
    std::vector<AdminRequest> batch;
    const auto add_change = [&](const LastPriceChange& change) {
      batch.push_back({.event = make_event(EventType::kLastPriceSet, kNoAccount, change)});
    };
    for (const auto& [instrument_id, event] : reports_) {
      const auto report = event.get_body<TradeReport>();
      add_change({{.instrument_id = instrument_id},
                  report.price,
                  report.match_number,
                  /*is_of_today=*/event.sequence > day->start_sequence.value_or(kMaxSequence)});
    }
    if (is_final) {
      // If the search has read the day's trades, no other instrument has one.
      const bool has_read_day = day->start_sequence && unread_sequence_ <= *day->start_sequence;
      for (std::size_t index = 0; has_read_day && index < instrument_count; ++index) {
        if (const auto id = static_cast<InstrumentId>(index); !reports_.contains(id)) {
          add_change({.scope = {.instrument_id = id}});
        }
      }
      add_change({});
    }
    if (batch.empty()) {
      return true;  // The probe has found no trade, and so shows nothing.
    }
    const AdminReply reply = cluster.submit_and_wait(batch);
    if (reply.status != RequestStatus::kOk) {
      return make_api_error(
          kUnavailable, "the sequencer has not confirmed the last prices from before the upgrade");
    }
    return reply.sequence != Sequence{};
  }

  std::mutex mutex_;
  Sequence unread_sequence_ = kMaxSequence;  // The newest that it has yet to read.
  std::uint64_t event_count_ = 0;
  bool has_missing_prices_ = false;
  std::map<InstrumentId, StreamEvent> reports_;  // Each one's newest unbroken trade.
  std::set<MatchNumber> broken_numbers_;
};

}  // namespace

ApiResult<> supply_old_prices(Call& call) {
  if (call.get_cluster().get_rule_version() < RuleVersion::kRelease041) {
    return {};
  }
  std::size_t instrument_count = 0;
  const auto sequence = call.visit_reference_data(
      [&](const ReferenceData& data) { instrument_count = data.get_instruments().size(); });
  KESTREL_RETURN_IF_ERROR(sequence);
  const auto lookup = call.get_reader().look_up_trades({}, *sequence);
  KESTREL_RETURN_IF_ERROR(lookup);
  static PriceSearch search;
  return lookup->unpriced_sequence == Sequence{}
             ? ApiResult<>{}
             : search.supply_prices(call, lookup->unpriced_sequence, instrument_count);
}

}  // namespace kestrel::admin

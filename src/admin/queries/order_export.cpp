#include <boost/algorithm/string/split.hpp>

#include "admin/queries/archive_description.h"
#include "admin/queries/engine_record.h"
#include "admin/queries/firm_filter.h"
#include "admin/queries/order_formatter.h"
#include "admin/queries/order_queries.h"

// The export merges the engines' events by time, then engine, then position. That order depends
// only on the logs, so every export of an earlier day has the same bytes.

namespace kestrel::admin {
namespace {

using EventPage = EngineRecord::EventPage;

struct EngineCursor {
  static constexpr EventPosition kDayEnd{0};

  EventPosition position;
  std::uint64_t last_index = kNoLastIndex;
  std::uint8_t replica_index = 0;
  bool is_unavailable = false;      // In this page only.
  bool is_in_previous_day = false;  // See OrderExport::make_next_day_cursor.

  [[nodiscard]] bool has_day_ended() const { return position == kDayEnd; }
  [[nodiscard]] bool has_entries() const {
    return !has_day_ended() && position.index <= last_index;
  }
};

struct ExportCursor {
  std::uint8_t generation = 0;
  std::uint32_t day_number = 0;
  /// The stream had reached it after the last indexes were read. Only a node of 0.4.0 uses it.
  Sequence sequence{};
  std::vector<EngineCursor> engines;
};

std::string format_cursor(const ExportCursor& cursor) {
  std::string text = fmt::format("{}-{}-{}", cursor.generation, cursor.day_number, cursor.sequence);
  for (const EngineCursor& engine : cursor.engines) {
    text += fmt::format("-{}-{}-{}-{}", engine.position.index, engine.position.ordinal,
                        engine.last_index,
                        engine.replica_index + (engine.is_in_previous_day ? kReplicaCount : 0));
  }
  return text;
}

ApiResult<ExportCursor> parse_cursor(const std::string& text) {
  constexpr std::size_t kEngineFieldCount = 4;
  std::vector<std::string> fields;
  boost::split(fields, text, [](char character) { return character == '-'; });
  const auto get_number = [&](std::size_t index) {
    return index < fields.size() ? parse_unsigned(fields[index]).value_or(0) : 0;
  };
  ExportCursor cursor{static_cast<std::uint8_t>(get_number(0)),
                      static_cast<std::uint32_t>(get_number(1)), Sequence{get_number(2)}};
  for (std::size_t index = 3; index < fields.size() && cursor.engines.size() < kMaxEngineCount;
       index += kEngineFieldCount) {
    cursor.engines.push_back({{get_number(index), get_number(index + 1)},
                              get_number(index + 2),
                              static_cast<std::uint8_t>(get_number(index + 3) % kReplicaCount)});
    cursor.engines.back().is_in_previous_day = get_number(index + 3) >= kReplicaCount;
  }
  if (cursor.engines.empty() || format_cursor(cursor) != text) {
    return make_api_error(kInvalidArgument, "cursor: \"{:.100}\" is not a value of {}", text,
                          kCursorHeader);
  }
  return cursor;
}

/// A restore voids instruments, whose symbols an archive of 0.4.0 lacks.
ApiResult<> check_instruments_are_known(std::span<const OrderEvent> events,
                                        const ArchiveManifest& manifest) {
  for (const OrderEvent& event : events) {
    if (event.instrument_id != kNoInstrument &&
        to_underlying(event.instrument_id) >= manifest.instruments.size()) {
      return make_api_error(kNotRetained, "the archive lacks the symbol of instrument {}",
                            event.instrument_id);
    }
  }
  return {};
}

/// Builds one page.
class OrderExport {
 public:
  explicit OrderExport(Call& call) : call_{call} {}

  ApiResult<OrderPage> read_page();

 private:
  ApiResult<> start_cursor();
  ApiResult<> resume_cursor(const std::string& text);
  ApiResult<> load_manifest();
  /// Lets the engines that have reached their last index read what has been logged since.
  void extend_cursor();
  ApiResult<std::vector<std::optional<EventPage>>> fetch_pages(
      const std::optional<std::vector<AccountId>>& account_ids);
  /// Returns the text of a row of the type `gap`, or an error without `allow_gaps`.
  ApiResult<std::string> admit_gap(const std::string& description) const;
  /// Reports what the generation's record lacks at the start and the end of the day.
  ApiResult<> append_generation_gaps();
  ApiResult<> skip_gap(std::size_t engine_index, RecordPage& page);
  ApiResult<FirmFilter> fetch_filter(std::span<const std::span<const OrderEvent>> event_lists);
  void merge_pages(const std::vector<std::optional<EventPage>>& pages, const FirmFilter& filter);
  /// If only unavailable engines keep a followed day from ending, returns a cursor of the next day,
  /// in which those first finish this one. Otherwise returns an empty string.
  ApiResult<std::string> make_next_day_cursor();
  /// Returns the page's warning, or an empty string. The last page of an export `has_ended`.
  [[nodiscard]] std::string describe_incompleteness(bool has_ended) const;

  [[nodiscard]] EngineRecord get_record(std::size_t engine_index) const {
    return {*deployment_, static_cast<EngineId>(engine_index),
            cursor_.engines[engine_index].replica_index};
  }

  Call& call_;
  const std::shared_ptr<const Deployment> deployment_ =
      call_.get_cluster().load_current_deployment();
  const Genesis& genesis_ = call_.get_cluster().get_genesis();
  const std::uint32_t generation_ =
      call_.find_value<std::uint32_t>("generation").value_or(genesis_.generation);
  const bool is_following_ = call_.find_value<bool>("follow").value_or(false);
  const TradeFormat format_ =
      static_cast<TradeFormat>(call_.find_value<ChoiceIndex>("format").value_or(ChoiceIndex{}));
  std::optional<ArchiveManifest> manifest_;    // Of an earlier generation.
  std::optional<ArchivedFirm> archived_firm_;  // Likewise, with the argument "firm".
  ExportCursor cursor_;
  std::optional<OrderFormatter> formatter_;
  std::string rows_;
};

ApiResult<OrderPage> OrderExport::read_page() {
  const auto cursor_text = call_.find_value<std::string>("cursor");
  KESTREL_RETURN_IF_ERROR(load_manifest());
  KESTREL_RETURN_IF_ERROR(cursor_text ? resume_cursor(*cursor_text) : start_cursor());
  EngineMask previous_day_engines = 0;
  for (std::size_t index = 0; index < cursor_.engines.size(); ++index) {
    previous_day_engines |= EngineMask{cursor_.engines[index].is_in_previous_day} << index;
  }
  if (is_following_ && cursor_text) {
    extend_cursor();
  }
  if (!cursor_text || std::ranges::any_of(cursor_.engines, &EngineCursor::has_entries)) {
    const auto sequence = call_.begin_read();
    KESTREL_RETURN_IF_ERROR(sequence);
    cursor_.sequence = *sequence;
    auto account_ids = select_accounts(call_, Membership::kCurrentOrFormer, *sequence);
    KESTREL_RETURN_IF_ERROR(account_ids);
    if (call_.find_value<FirmName>("firm") && manifest_) {
      auto firm = fetch_archived_firm(call_, account_ids->value(), cursor_.generation, *manifest_);
      KESTREL_RETURN_IF_ERROR(firm);
      *account_ids = archived_firm_.emplace(std::move(*firm)).account_ids;
    }
    KESTREL_RETURN_IF_ERROR(call_.visit_reference_data([&](const ReferenceData& data) {
      formatter_.emplace(format_, manifest_ ? manifest_->instruments : data.get_instruments(),
                         cursor_.generation);
    }));
    if (!cursor_text && format_ == TradeFormat::kCsv) {
      rows_ = OrderFormatter::format_csv_header();
    }
    if (!cursor_text) {
      KESTREL_RETURN_IF_ERROR(append_generation_gaps());
    }
    auto pages = fetch_pages(*account_ids);
    KESTREL_RETURN_IF_ERROR(pages);
    std::vector<std::span<const OrderEvent>> event_lists;
    for (std::size_t index = 0; index < pages->size(); ++index) {
      auto& page = (*pages)[index];
      if (page && page->header.status == PageStatus::kMissing) {
        KESTREL_RETURN_IF_ERROR(skip_gap(index, page->header));
      }
      if (page && manifest_) {
        KESTREL_RETURN_IF_ERROR(check_instruments_are_known(page->rows, *manifest_));
      }
      if (page) {
        event_lists.emplace_back(page->rows);
      }
    }
    const auto filter = fetch_filter(event_lists);
    KESTREL_RETURN_IF_ERROR(filter);
    merge_pages(*pages, *filter);
  }
  const bool has_entries = std::ranges::any_of(cursor_.engines, &EngineCursor::has_entries);
  const bool has_ended = is_following_
                             ? std::ranges::all_of(cursor_.engines, &EngineCursor::has_day_ended)
                             : !has_entries;
  auto next_day_cursor = make_next_day_cursor();
  KESTREL_RETURN_IF_ERROR(next_day_cursor);
  return OrderPage{.rows = std::move(rows_),
                   .content_type = format_ == TradeFormat::kCsv ? "text/csv" : "application/jsonl",
                   .cursor = has_ended ? "" : format_cursor(cursor_),
                   .is_at_end = !has_entries,
                   .warning = describe_incompleteness(has_ended),
                   .next_day_cursor = std::move(*next_day_cursor),
                   .previous_day_engines = previous_day_engines};
}

// An admin node of 0.4.0 would refuse such a cursor.
ApiResult<std::string> OrderExport::make_next_day_cursor() {
  const auto can_advance = [](const EngineCursor& engine) {
    return engine.has_day_ended() || (engine.is_unavailable && !engine.is_in_previous_day);
  };
  const std::size_t ended_count =
      std::ranges::count_if(cursor_.engines, &EngineCursor::has_day_ended);
  if (!is_following_ || manifest_ || ended_count == 0 || ended_count == cursor_.engines.size() ||
      !std::ranges::all_of(cursor_.engines, can_advance) ||
      call_.get_cluster().get_rule_version() < RuleVersion::kRelease041) {
    return "";
  }
  ExportCursor next = cursor_;
  ++next.day_number;
  KESTREL_RETURN_IF_ERROR(call_.visit_reference_data([&](const ReferenceData& data) {
    next.engines.resize(data.get_market_state().engine_count, {EngineCursor::kDayEnd});
  }));
  for (EngineCursor& engine : next.engines) {
    if (engine.has_day_ended()) {
      engine = {.last_index = 0, .replica_index = engine.replica_index};
    } else {
      engine.is_in_previous_day = true;
    }
  }
  return format_cursor(next);
}

std::string OrderExport::describe_incompleteness(bool has_ended) const {
  const auto unavailable = std::ranges::find(cursor_.engines, true, &EngineCursor::is_unavailable);
  if (unavailable != cursor_.engines.end()) {
    return fmt::format("engine {} is unavailable", unavailable - cursor_.engines.begin());
  }
  if (has_ended && !manifest_ &&
      !std::ranges::all_of(cursor_.engines, &EngineCursor::has_day_ended)) {
    return fmt::format(
        "day {} is not final: orders or trade breaks can add rows until the next day starts",
        cursor_.day_number);
  }
  return "";
}

ApiResult<> OrderExport::start_cursor() {
  MarketState market;
  KESTREL_RETURN_IF_ERROR(call_.visit_reference_data(
      [&](const ReferenceData& data) { market = data.get_market_state(); }));
  const std::size_t engine_count = manifest_ ? manifest_->engine_count : market.engine_count;
  const std::uint32_t day_number =
      call_.find_value<std::uint32_t>("day_number").value_or(market.day_number);
  if (day_number == 0 || (day_number > market.day_number && generation_ == genesis_.generation)) {
    return make_api_error(kInvalidArgument, "day_number: {} is not from 1 to the current day, {}",
                          day_number, market.day_number);
  }
  cursor_ = {static_cast<std::uint8_t>(generation_), day_number, Sequence{},
             std::vector<EngineCursor>(engine_count)};
  const bool is_current = day_number == market.day_number && generation_ == genesis_.generation;
  // It would look complete. The export of an open day is understood to be a part.
  const bool has_generation_gap = generation_ > 0 && day_number == genesis_.market.day_number;
  if (is_current && market.phase != MarketPhase::kOpen && !is_following_ && !has_generation_gap &&
      !call_.find_value<bool>("allow_gaps").value_or(false)) {
    return make_api_error(get_error_kind(RequestStatus::kWrongMarketPhase),
                          "day {} is not final, because a trade break can add rows until the next "
                          "day starts; allow_gaps exports its rows so far",
                          day_number);
  }
  for (const auto& result : map_in_parallel(engine_count, [&](std::size_t index) {
         EngineRecord record = get_record(index);
         ApiResult<std::uint64_t> last_index = kNoLastIndex;
         if (is_current) {
           last_index = record.fetch_current_index();
         } else {
           record.select_replica();
         }
         cursor_.engines[index] = {
             {}, last_index.value_or(0), record.get_replica_index(), !last_index};
         return last_index;
       })) {
    if (!is_following_) {
      KESTREL_RETURN_IF_ERROR(result);
    }
  }
  return {};
}

ApiResult<> OrderExport::resume_cursor(const std::string& text) {
  auto cursor = parse_cursor(text);
  KESTREL_RETURN_IF_ERROR(cursor);
  if (cursor->generation != generation_) {
    return make_api_error(kHistoryMismatch, "cursor: it is of generation {}, not {}",
                          cursor->generation, generation_);
  }
  if (const auto day_number = call_.find_value<std::uint32_t>("day_number");
      day_number && day_number != cursor->day_number) {
    return make_api_error(kInvalidArgument, "cursor: it is of day {}, not {}", cursor->day_number,
                          *day_number);
  }
  cursor_ = std::move(*cursor);
  return {};
}

ApiResult<> OrderExport::load_manifest() {
  if (generation_ > genesis_.generation) {
    return make_api_error(kInvalidArgument, "generation: {} is after the current one, {}",
                          generation_, genesis_.generation);
  }
  if (generation_ == genesis_.generation) {
    return {};
  }
  auto manifest = fetch_archive_manifest(*deployment_, static_cast<std::uint8_t>(generation_));
  KESTREL_RETURN_IF_ERROR(manifest);
  if (const std::size_t count = deployment_->count_nodes(Role::kEngine) / kReplicaCount;
      manifest->engine_count > count) {
    return make_api_error(
        kNotRetained,
        "generation {} had {} engines, and only {} are configured to read its archive", generation_,
        manifest->engine_count, count);
  }
  manifest_ = std::move(*manifest);
  return {};
}

// An engine that is down delays no other.
void OrderExport::extend_cursor() {
  map_in_parallel(cursor_.engines.size(), [this](std::size_t index) {
    EngineCursor& engine = cursor_.engines[index];
    if (!engine.has_entries() && !engine.has_day_ended()) {
      EngineRecord record = get_record(index);
      const auto readable_index = record.fetch_readable_index();
      engine.last_index = std::max(engine.last_index, readable_index.value_or(0));
      engine.is_unavailable = !readable_index;
      engine.replica_index = record.get_replica_index();
    }
    return true;
  });
}

ApiResult<std::vector<std::optional<EventPage>>> OrderExport::fetch_pages(
    const std::optional<std::vector<AccountId>>& account_ids) {
  const auto fetch_page = [&](std::size_t index) -> ApiResult<std::optional<EventPage>> {
    EngineCursor& engine = cursor_.engines[index];
    if (!engine.has_entries()) {
      return std::nullopt;
    }
    EngineRecord record = get_record(index);
    auto page = record.fetch_page(kRecordEventsPath,
                                  {engine.position, engine.last_index,
                                   cursor_.day_number - (engine.is_in_previous_day ? 1 : 0),
                                   cursor_.generation, account_ids.has_value()},
                                  account_ids.value_or(std::vector<AccountId>{}));
    engine.replica_index = record.get_replica_index();
    if (!page && is_following_ && engine.last_index != kNoLastIndex) {
      engine.last_index = engine.position.index - 1;  // The next page extends it again.
      engine.is_unavailable = true;
      return std::nullopt;
    }
    return page;
  };
  std::vector<std::optional<EventPage>> pages;
  for (auto& page : map_in_parallel(cursor_.engines.size(), fetch_page)) {
    KESTREL_RETURN_IF_ERROR(page);
    pages.push_back(std::move(*page));
  }
  return pages;
}

ApiResult<std::string> OrderExport::admit_gap(const std::string& description) const {
  if (!call_.find_value<bool>("allow_gaps").value_or(false)) {
    return make_api_error(kNotRetained, "day {} may be incomplete: {}; allow_gaps exports the rest",
                          cursor_.day_number, description);
  }
  return description;
}

ApiResult<> OrderExport::append_generation_gaps() {
  std::vector<std::string> descriptions;
  const std::uint32_t first_day = manifest_ ? manifest_->first_day : genesis_.market.day_number;
  if (generation_ > 0 && cursor_.day_number <= first_day) {
    descriptions.push_back(fmt::format(
        "generation {} began in day {}, and earlier events are only in the archive of theirs",
        generation_, first_day));
  }
  if (manifest_) {
    const auto description = describe_missing_day_end(call_, cursor_.generation,
                                                      cursor_.engines.size(), cursor_.day_number);
    KESTREL_RETURN_IF_ERROR(description);
    if (*description) {
      descriptions.push_back(**description);
    }
  }
  for (const std::string& description : descriptions) {
    KESTREL_RETURN_IF_ERROR(admit_gap(description));
    formatter_->append_gap({}, description, rows_);
  }
  return {};
}

ApiResult<> OrderExport::skip_gap(std::size_t engine_index, RecordPage& page) {
  const bool has_end = page.next_position.index != kNoLastIndex;
  if (!has_end && generation_ == genesis_.generation) {
    return make_api_error(kUnavailable, "no replica of engine {} can read entry {} yet",
                          engine_index, cursor_.engines[engine_index].position.index);
  }
  const auto text =
      admit_gap(fmt::format("the record of engine {} lacks the events from {} to {}", engine_index,
                            page.gap_time == WallTime{} ? "its start" : format_time(page.gap_time),
                            has_end ? format_time(page.next_time) : "the end of the generation"));
  KESTREL_RETURN_IF_ERROR(text);
  formatter_->append_gap(page.gap_time, *text, rows_);
  page.status = has_end ? PageStatus::kPartial : PageStatus::kDayEnded;
  return {};
}

// An edited cursor's indexes can include entries from after the selection of the accounts.
ApiResult<FirmFilter> OrderExport::fetch_filter(
    std::span<const std::span<const OrderEvent>> event_lists) {
  if (!call_.find_value<FirmName>("firm") ||
      std::ranges::all_of(event_lists, &std::span<const OrderEvent>::empty)) {
    return FirmFilter{};
  }
  if (archived_firm_) {
    return FirmFilter::fetch(call_, std::move(*archived_firm_), event_lists);
  }
  auto account_ids = call_.begin_read().and_then(
      std::bind_front(select_accounts, std::ref(call_), Membership::kCurrentOrFormer));
  KESTREL_RETURN_IF_ERROR(account_ids);
  return FirmFilter::fetch(call_, std::move(**account_ids), event_lists);
}

void OrderExport::merge_pages(const std::vector<std::optional<EventPage>>& pages,
                              const FirmFilter& filter) {
  // No later page has an event before this.
  std::pair frontier{WallTime::max(), pages.size()};
  for (std::size_t index = 0; index < pages.size(); ++index) {
    if (pages[index] && pages[index]->header.status == PageStatus::kPartial) {
      frontier = std::min(frontier, {pages[index]->header.next_time, index});
    }
  }
  std::vector<std::pair<const OrderEvent*, std::size_t>> rows;
  for (std::size_t index = 0; index < pages.size(); ++index) {
    if (!pages[index]) {
      continue;
    }
    const auto& [header, events] = *pages[index];
    const auto earlier_rows = std::exchange(rows, {});
    auto earlier = earlier_rows.begin();
    auto event = events.begin();
    for (; event != events.end() && std::pair{event->time, index} <= frontier; ++event) {
      for (; earlier != earlier_rows.end() && earlier->first->time <= event->time; ++earlier) {
        rows.push_back(*earlier);
      }
      rows.emplace_back(&*event, index);
    }
    rows.insert(rows.end(), earlier, earlier_rows.end());
    EngineCursor& engine = cursor_.engines[index];
    engine.position = event != events.end() ? event->position : header.next_position;
    if (event == events.end() && header.status == PageStatus::kDayEnded &&
        !std::exchange(engine.is_in_previous_day, false)) {
      engine.position = EngineCursor::kDayEnd;
    }
  }
  constexpr std::size_t kUsualRowSize = 160;
  rows_.reserve(rows.size() * kUsualRowSize);
  for (const auto& [event, engine_index] : rows) {
    if (filter.is_selected(*event)) {
      formatter_->append_event(engine_index, *event, rows_);
    }
  }
}

}  // namespace

ApiResult<OrderPage> export_orders(Call& call) { return OrderExport{call}.read_page(); }

}  // namespace kestrel::admin

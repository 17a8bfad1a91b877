#include "record/record_reader.h"

#include <algorithm>
#include <ranges>

namespace kestrel::record {
namespace {

constexpr std::size_t kMaxReplayCount = 4;
/// A replay that was used this recently is not replaced, so that every admitted query progresses.
constexpr Duration kMinIdleTime = 2s;
constexpr Duration kMaxIdleTime = 30s;
constexpr std::size_t kMaxPageEventCount = 16'384;
/// Lets readers that are slightly behind the first one share its replay.
constexpr std::size_t kKeptEventCount = 131'072;
/// Bounds the buffer, which keeps a page's events because its reader may use only some.
constexpr std::size_t kMaxScannedEventCount = 262'144;

/// Reads the clock only at some calls.
class TimeSlice {
 public:
  [[nodiscard]] bool has_ended() {
    constexpr std::uint64_t kCallsPerReading = 256;
    return ++call_count_ % kCallsPerReading == 0 && read_clocks().monotonic >= end_time_;
  }

 private:
  MonotonicTime end_time_ = read_clocks().monotonic + RecordReader::kTimeSlice;
  std::uint64_t call_count_ = 0;
};

}  // namespace

Result<EventPage> RecordReader::read_events(RecordQuery query,
                                            std::span<const AccountId> account_ids,
                                            std::uint64_t readable_index) {
  const auto view = list_needed_files(query, readable_index);
  KESTREL_RETURN_IF_ERROR(view);
  const auto earlier_count = count_earlier_checkpoints(*view, query.day_number);
  KESTREL_RETURN_IF_ERROR(earlier_count);
  const EventPosition first_position = query.position;
  if (*earlier_count > 0) {
    query.position =
        std::max(query.position, {view->checkpoints[*earlier_count - 1].start_index + 1});
  }
  const auto acquired = acquire_replay(*view, query.position);
  KESTREL_RETURN_IF_ERROR(acquired);
  if (*acquired == nullptr) {
    return describe_gap(*view, query, nullptr);
  }
  EngineReplay& replay = **acquired;
  replay.trim_events(query.position, kKeptEventCount);
  const std::deque<OrderEvent>& events = replay.get_events();
  const auto is_selected = [&](const OrderEvent& event) {
    return event.position >= query.position && event.day_number == query.day_number &&
           (!query.has_account_filter || std::ranges::binary_search(account_ids, event.account_id));
  };

  EventPage page;
  const auto end_page = [&](PageStatus status, EventPosition position, WallTime time) {
    page.header = {std::max(position, query.position), time, {}, status};
    return std::move(page);
  };
  std::size_t next =
      std::ranges::lower_bound(events, query.position, {}, &OrderEvent::position) - events.begin();
  std::size_t scanned_count = 0;
  for (TimeSlice slice;;) {
    for (; next < events.size(); ++next) {
      const OrderEvent& event = events[next];
      if (event.position.index > query.last_index) {
        return end_page(PageStatus::kComplete, {query.last_index + 1}, event.time);
      }
      if (event.day_number > query.day_number) {
        return end_page(PageStatus::kDayEnded, event.position, event.time);
      }
      if (event.position >= query.position &&
          (page.rows.size() == kMaxPageEventCount || ++scanned_count > kMaxScannedEventCount)) {
        return end_page(PageStatus::kPartial, event.position, event.time);
      }
      if (is_selected(event)) {
        page.rows.push_back(event);
      }
    }
    const RecordCheckpoint state = replay.describe_state();
    const EventPosition next_position{state.index + 1};
    if (state.day_number > query.day_number) {
      return end_page(PageStatus::kDayEnded, next_position, state.time);
    }
    if (state.index >= query.last_index) {
      return end_page(PageStatus::kComplete, {query.last_index + 1}, state.time);
    }
    if (slice.has_ended()) {
      return end_page(PageStatus::kPartial, next_position, state.time);
    }
    const bool should_buffer = next_position.index >= query.position.index;
    const auto is_applied = replay.apply_next_entry(view->files, store_, should_buffer);
    KESTREL_RETURN_IF_ERROR(is_applied);
    if (!*is_applied) {
      return std::max(next_position, query.position) > first_position
                 ? end_page(PageStatus::kPartial, next_position, state.time)
                 : describe_gap(*view, query, &replay);
    }
    next = should_buffer ? next : 0;
  }
}

Result<EventPage> RecordReader::describe_gap(const FileView& view, const RecordQuery& query,
                                             const EngineReplay* replay) {
  EventPage page{{.next_position = {kNoLastIndex}, .status = PageStatus::kMissing}};
  if (replay != nullptr) {
    page.header.gap_time = replay->describe_state().time;
    page.header.next_time = page.header.gap_time;
  }
  const auto checkpoint = std::ranges::lower_bound(view.checkpoints, query.position.index, {},
                                                   &RecordFile::start_index);
  if (checkpoint != view.checkpoints.end()) {
    const auto description = describe_checkpoint(view, *checkpoint);
    KESTREL_RETURN_IF_ERROR(description);
    page.header.next_position = {description->index + 1};
    page.header.next_time = description->time;
  } else if (view.generation != node_.genesis.generation && replay != nullptr &&
             replay->describe_state().index + 1 == query.position.index &&
             replay->describe_state().day_number == query.day_number &&
             !replay->get_engine().get_market().is_open()) {
    const auto last_index = store_.find_archive_end(view.generation);
    KESTREL_RETURN_IF_ERROR(last_index);
    if (query.position.index > *last_index) {      // Otherwise a lost entry can be a trade break.
      page.header.status = PageStatus::kDayEnded;  // It is the last one that was archived.
    }
  }
  return page;
}

Result<EventPage> RecordReader::list_open_orders(const RecordQuery& query,
                                                 std::span<const AccountId> account_ids,
                                                 std::uint64_t readable_index, std::size_t limit) {
  const auto view = store_.list_local_files(readable_index).map([this](RecordFiles files) {
    return FileView{node_.genesis.generation, std::move(files)};
  });
  KESTREL_RETURN_IF_ERROR(view);
  const auto acquired = acquire_replay(*view, {query.last_index + 1});
  KESTREL_RETURN_IF_ERROR(acquired);
  EngineReplay& replay = **acquired;  // The genesis precedes every position.
  for (TimeSlice slice; replay.describe_state().index < query.last_index;) {
    if (slice.has_ended()) {
      return EventPage{};
    }
    // It buffers only for the other readers of this replay.
    const auto is_applied =
        replay.apply_next_entry(view->files, store_, !replay.get_events().empty());
    KESTREL_RETURN_IF_ERROR(is_applied);
    if (!*is_applied) {
      return make_error("the log lacks entry {}", replay.describe_state().index + 1);
    }
    replay.trim_events({kNoLastIndex}, kKeptEventCount + kMaxScannedEventCount);
  }
  EventPage page{{.status = PageStatus::kComplete}};
  const Engine& engine = replay.get_engine();
  std::uint64_t count = 0;
  for (const AccountId account_id : account_ids | std::views::reverse) {
    count += engine.get_account_totals(account_id).open_order_count;
    if (page.rows.size() < limit) {
      std::vector<OrderEvent> orders = engine.list_open_orders(account_id);
      const auto end =
          orders.begin() +
          std::ssize(std::span{orders}.first(std::min(orders.size(), limit - page.rows.size())));
      std::ranges::nth_element(orders, end, std::greater{}, &OrderEvent::order_id);
      page.rows.insert(page.rows.end(), orders.begin(), end);
    }
  }
  page.header.next_position.ordinal = count - page.rows.size();
  return page;
}

Result<std::vector<RecordRange>> RecordReader::list_ranges(std::uint64_t readable_index) {
  const auto view = list_files(node_.genesis.generation, readable_index);
  KESTREL_RETURN_IF_ERROR(view);
  const auto describe_last_checkpoint = [&](std::uint64_t max_index) {
    return describe_checkpoint(*view, std::ranges::upper_bound(view->checkpoints, max_index, {},
                                                               &RecordFile::start_index)[-1]);
  };
  std::vector<RecordRange> ranges;
  for (const auto& [start_index, last_index] : find_replayable_ranges(view->files)) {
    const auto first = describe_last_checkpoint(start_index);
    KESTREL_RETURN_IF_ERROR(first);
    const auto last = describe_last_checkpoint(last_index);
    KESTREL_RETURN_IF_ERROR(last);
    ranges.push_back({*first, *last, last_index});
  }
  return ranges;
}

Result<std::uint64_t> RecordReader::find_day_end(std::uint32_t day_number,
                                                 std::uint64_t readable_index) {
  const auto view = list_files(node_.genesis.generation, readable_index);
  KESTREL_RETURN_IF_ERROR(view);
  return count_earlier_checkpoints(*view, day_number + 1).map([&](std::size_t count) {
    return count < view->checkpoints.size() ? view->checkpoints[count].start_index : readable_index;
  });
}

void RecordReader::expire_replays() {
  const MonotonicTime now = read_clocks().monotonic;
  replays_.remove_if(
      [&](const CachedReplay& entry) { return now - entry.use_time > kMaxIdleTime; });
}

Result<RecordReader::FileView> RecordReader::list_files(std::uint8_t generation,
                                                        std::uint64_t readable_index) {
  auto files = generation == node_.genesis.generation ? store_.list_files(readable_index)
                                                      : store_.list_archived_files(generation);
  KESTREL_RETURN_IF_ERROR(files);
  return FileView{generation, std::move(*files)};
}

Result<RecordReader::FileView> RecordReader::list_needed_files(const RecordQuery& query,
                                                               std::uint64_t readable_index) {
  if (query.generation == node_.genesis.generation) {
    auto files = store_.list_local_files(readable_index);
    KESTREL_RETURN_IF_ERROR(files);
    const std::uint64_t start_index = find_replayable_ranges(*files).back().start_index;
    FileView view{query.generation, std::move(*files)};
    if (start_index < query.position.index) {
      return view;
    }
    const auto start = describe_checkpoint(
        view, *std::ranges::find(view.checkpoints, start_index, &RecordFile::start_index));
    KESTREL_RETURN_IF_ERROR(start);
    if (start->day_number < query.day_number) {
      return view;
    }
  }
  return list_files(query.generation, readable_index);
}

RecordReader::FileView::FileView(std::uint8_t file_generation, RecordFiles all_files)
    : generation{file_generation}, files{std::move(all_files)} {
  std::ranges::copy_if(files, std::back_inserter(checkpoints),
                       [](const RecordFile& file) { return file.kind == FileKind::kCheckpoint; });
}

Result<std::unique_ptr<EngineReplay>> RecordReader::start_replay(const FileView& view,
                                                                 const RecordFile& checkpoint) {
  const Genesis* genesis = &node_.genesis;
  if (view.generation != genesis->generation) {
    // The catalog keeps the archive from which `view` has its files.
    genesis = &store_.get_catalog().find_archive(view.generation).value().archive->replay_genesis;
  }
  auto replay = std::make_unique<EngineReplay>(node_, *genesis);
  KESTREL_RETURN_IF_ERROR(replay->load_checkpoint(checkpoint, store_));
  return replay;
}

Result<RecordCheckpoint> RecordReader::describe_checkpoint(const FileView& view,
                                                           const RecordFile& checkpoint) {
  const std::pair key{view.generation, checkpoint.start_index};
  if (const auto entry = checkpoints_.find(key); entry != checkpoints_.end()) {
    return entry->second;
  }
  return start_replay(view, checkpoint).map([&](const auto& replay) {
    return checkpoints_[key] = replay->describe_state();
  });
}

// Days never decrease, so the known checkpoints bound the search, and a later page loads none.
Result<std::size_t> RecordReader::count_earlier_checkpoints(const FileView& view,
                                                            std::uint32_t day_number) {
  std::size_t low = 0;
  std::size_t high = view.checkpoints.size();
  for (std::size_t index = 0; index < high; ++index) {
    const auto entry = checkpoints_.find({view.generation, view.checkpoints[index].start_index});
    if (entry != checkpoints_.end() && entry->second.day_number < day_number) {
      low = index + 1;
    } else if (entry != checkpoints_.end()) {
      high = index;
    }
  }
  while (low < high) {
    const std::size_t middle = (low + high) / 2;
    const auto checkpoint = describe_checkpoint(view, view.checkpoints[middle]);
    KESTREL_RETURN_IF_ERROR(checkpoint);
    if (checkpoint->day_number < day_number) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return low;
}

Result<EngineReplay*> RecordReader::acquire_replay(const FileView& view, EventPosition position) {
  const auto later_checkpoint =
      std::ranges::lower_bound(view.checkpoints, position.index, {}, &RecordFile::start_index);
  if (later_checkpoint == view.checkpoints.begin()) {
    return nullptr;
  }
  const RecordFile& checkpoint = later_checkpoint[-1];
  const MonotonicTime now = read_clocks().monotonic;
  auto best = replays_.end();
  std::uint64_t min_index = checkpoint.start_index;
  for (auto entry = replays_.begin(); entry != replays_.end(); ++entry) {
    const std::uint64_t index = entry->replay->describe_state().index;
    if (entry->generation == view.generation && entry->replay->get_buffer_start() <= position &&
        index >= min_index) {
      best = entry;
      min_index = index + 1;
    }
  }
  if (best == replays_.end()) {
    if (replays_.size() == kMaxReplayCount) {
      if (now - replays_.back().use_time < kMinIdleTime) {
        return make_error("{} other queries are replaying the record", kMaxReplayCount);
      }
      replays_.pop_back();
    }
    auto replay = start_replay(view, checkpoint);
    KESTREL_RETURN_IF_ERROR(replay);
    best = replays_.insert(replays_.end(), {view.generation, std::move(*replay)});
  }
  best->use_time = now;
  replays_.splice(replays_.begin(), replays_, best);
  return best->replay.get();
}

}  // namespace kestrel::record

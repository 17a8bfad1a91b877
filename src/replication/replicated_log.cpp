#include "replication/replicated_log.h"

#include <spdlog/spdlog.h>

#include <bit>
#include <iterator>
#include <utility>

namespace kestrel::replication {
namespace {

std::size_t compute_extent_size(const ReplicationConfig& config) {
  return std::clamp<std::size_t>(std::bit_floor(config.segment_bytes / 8), Marker::kMinExtentSize,
                                 Marker::kMaxExtentSize);
}

}  // namespace

Result<> ReplicatedLog::scan(const CheckpointImage* checkpoint) {
  const LogCursor base = checkpoint != nullptr ? checkpoint->get_cursor() : LogCursor{};
  view_starts_ = {LogPosition{}};
  base_index_ = 0;
  commit_index_ = 0;
  if (checkpoint != nullptr) {
    set_base(*checkpoint);
  }
  if (!marker_.get_mapping()) {
    KESTREL_RETURN_IF_ERROR(marker_.open(compute_extent_size(group_.config)));
  }
  const auto recovery = store_.scan(base, state_.has_current_marker(),
                                    [this](const LogCursor& cursor) { on_context(cursor); });
  KESTREL_RETURN_IF_ERROR(recovery);
  KESTREL_RETURN_IF_ERROR(group_.check_genesis_id(get_tail()));

  corruption_ = recovery->corruption;
  state_.assess_log(get_last_position(), recovery->marked_position, corruption_.has_value());
  return {};
}

void ReplicatedLog::accept_scan() {
  if (corruption_) {
    group_.metrics.corruptions.add();
    spdlog::error("{}: discarding the log after index {}: {}", group_.name, get_last_index(),
                  corruption_->message);
  }
  state_.mark_assessment();
  // The marker may hold acknowledged entries of a directory that is missing by mistake.
  if (state_.has_foreign_marker()) {
    foreign_marker_ = marker_.detach_file();
  }
}

void ReplicatedLog::poll() {
  if (foreign_marker_ && state_.is_voter()) [[unlikely]] {
    store_.move_marker(std::exchange(foreign_marker_, nullptr));
  }
  if (get_read_error()) [[unlikely]] {
    read_retry_.poll(base_index_, group_.active_time);
  }
  tail_age_.observe_tail(get_last_position(), group_.now.monotonic);
  if (backlog_) {
    backlog_->observe_tail(get_tail(), std::min(get_synced_index(), group_synced_index_),
                           group_.active_time);
  }
  // Orders may be waiting for an excessive backlog, so it is written at full speed.
  const bool is_behind = has_excessive_backlog(get_synced_index());
  store_.poll(is_behind ? UINT64_MAX : get_urgent_sync_index(), state_.is_voter() && !is_behind);
}

Result<> ReplicatedLog::finish_recovery() {
  // A loss is recorded before its evidence is removed, and a whole log only after it is synced.
  if (!state_.is_voter()) {
    KESTREL_RETURN_IF_ERROR(state_.replace_file());
  }
  KESTREL_RETURN_IF_ERROR(store_.finish_recovery());
  if (!group_.is_fsync()) {
    backlog_.emplace(marker_.get_extent_size(), store_.get_capacity());
  }
  if (state_.is_voter()) {
    KESTREL_RETURN_IF_ERROR(state_.replace_file());
  }
  return {};
}

LogPosition ReplicatedLog::get_position(std::uint64_t index) const {
  KESTREL_ASSERT(index <= get_last_index(), "index {} > last index {}", index, get_last_index());
  const auto start =
      std::find_if(view_starts_.rbegin(), view_starts_.rend(),
                   [index](const LogPosition& first) { return first.index <= index; });
  return {start->view, index, start->history_id};
}

bool ReplicatedLog::append_new_entry(CommandTag tag, Bytes header, Bytes body,
                                     Duration time_offset) {
  const MutableBytes entry =
      store_.reserve_entry(sizeof(EntryHeader) + header.size() + body.size());
  if (entry.empty()) [[unlikely]] {
    group_.metrics.append_stalls.add();
    return false;
  }
  std::byte* const body_start =
      std::copy_n(header.data(), header.size(), entry.data() + sizeof(EntryHeader));
  std::copy_n(body.data(), body.size(), body_start);
  commit_entry(
      seal_entry(entry, get_last_position(), tag, static_cast<std::uint32_t>(time_offset.count())));
  return true;
}

bool ReplicatedLog::append_entry(const StoredEntry& entry) {
  const MutableBytes room = store_.reserve_entry(entry.bytes.size());
  if (room.empty()) [[unlikely]] {
    group_.metrics.append_stalls.add();
    return false;
  }
  std::memcpy(room.data(), entry.bytes.data(), room.size());
  commit_entry(entry);
  return true;
}

void ReplicatedLog::commit_entry(const StoredEntry& entry) {
  store_.commit_entry(entry);
  if (!entry.is_command()) [[unlikely]] {
    on_context(get_tail());
  }
}

void ReplicatedLog::on_context(const LogCursor& cursor) {
  if (cursor.context.view != view_starts_.back().view) {
    view_starts_.push_back(cursor.get_position());
  }
  advance_commit_index(std::min(cursor.context.commit_index, cursor.index));
}

bool ReplicatedLog::seek_and_wait(LogIterator& iterator, std::uint64_t index) {
  const Result<> result = iterator.seek_and_wait(index);
  if (!result) {
    record_read_error(index, result.error());
  }
  return result.has_value();
}

bool ReplicatedLog::truncate_suffix(std::uint64_t last_kept_index) {
  KESTREL_ASSERT(last_kept_index >= commit_index_, "last_kept_index {} < commit index {}",
                 last_kept_index, commit_index_);
  LogIterator end{store_};
  if (!seek_and_wait(end, last_kept_index)) {
    return false;
  }
  group_.metrics.truncations.add();
  store_.truncate_suffix(end.get_cursor());
  while (view_starts_.back().index > last_kept_index) {
    view_starts_.pop_back();
  }
  return true;
}

void ReplicatedLog::reset_to_checkpoint(const CheckpointImage& checkpoint) {
  set_base(checkpoint);
  store_.reset(checkpoint.get_cursor());
}

void ReplicatedLog::trim_prefix(std::uint64_t index) {
  if (index > trimmed_index_) {
    trimmed_index_ = index;
    base_index_ = std::max(base_index_, index);
    store_.trim_prefix(index);
  }
}

void ReplicatedLog::set_base(const CheckpointImage& checkpoint) {
  const LogPosition position = checkpoint.get_position();
  view_starts_ = checkpoint.get_view_starts();
  if (view_starts_.empty()) {
    view_starts_.push_back(position);
  }
  view_starts_.insert(view_starts_.begin(), LogPosition{});
  base_index_ = position.index;
  commit_index_ = position.index;
}

}  // namespace kestrel::replication

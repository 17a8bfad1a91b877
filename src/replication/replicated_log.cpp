#include "replication/replicated_log.h"

#include <spdlog/spdlog.h>

namespace kestrel::replication {
namespace {

constexpr Duration kBackgroundSyncInterval = 50ms;
constexpr std::uint64_t kMaxUnsyncedBytes = 256 << 20;

}  // namespace

Result<> ReplicatedLog::open(Disk& disk, LogPosition checkpoint) {
  auto journal = Journal::open(disk, {.name = kLogJournalName,
                                      .segment_bytes = group_.config.segment_bytes,
                                      .initial_index = checkpoint.index + 1,
                                      .cached_bytes = group_.config.segment_bytes / 4});
  KESTREL_RETURN_IF_ERROR(journal);
  journal_ = std::move(*journal);
  set_base(checkpoint);

  const Result<bool> is_continuous = scan_journal(checkpoint);
  const bool is_corrupt = !is_continuous.has_value();
  if (is_corrupt) {
    group_.metrics.corruptions.add();
    spdlog::error("{}: discarding the log after index {}: {}", group_.name, last_index_,
                  is_continuous.error().message);
  }
  KESTREL_RETURN_IF_ERROR(state_.open(get_last_position(), is_corrupt));
  if (is_continuous.value_or(false)) {
    return {};
  }
  // The journal may be unable to locate a corrupt record, so the cut is at the last valid one.
  return last_index_ == checkpoint.index ? reset_to_checkpoint(checkpoint)
                                         : truncate_suffix(last_index_ - 1);
}

/// Indexes the entries after `checkpoint`. Returns false if the journal ends before it or conflicts
/// with it, as after a crash during a checkpoint installation, and an error if entries are lost.
Result<bool> ReplicatedLog::scan_journal(LogPosition checkpoint) {
  if (journal_->get_last_index() < checkpoint.index) {
    return false;
  }
  if (journal_->get_first_index() <= checkpoint.index) {
    const auto entry = read_entry(checkpoint.index);
    KESTREL_RETURN_IF_ERROR(entry);
    if (entry->header.view != checkpoint.view) {
      return false;
    }
  }
  while (last_index_ < journal_->get_last_index()) {
    const auto entry = read_entry(last_index_ + 1);
    KESTREL_RETURN_IF_ERROR(entry);
    index_entry(entry->header);
  }
  return true;
}

void ReplicatedLog::poll() {
  journal_->poll();
  if (journal_->get_synced_index() >= std::min(unsynced_watermark_.index, last_index_)) {
    unsynced_watermark_ = {last_index_, appended_bytes_};
  }
  const bool has_appended = appended_bytes_ != sync_requested_bytes_;
  const bool is_fsync = group_.config.durability == Durability::kFsync;
  if (!(is_fsync && has_appended) && group_.active_time < next_sync_time_) {
    return;
  }
  if (has_appended && !is_fsync) {
    journal_->request_background_sync();
  } else if (!journal_->is_synced()) {
    journal_->request_sync();
  }
  sync_requested_bytes_ = appended_bytes_;
  next_sync_time_ = group_.active_time + kBackgroundSyncInterval;
  group_.metrics.unsynced_bytes.set(appended_bytes_ - unsynced_watermark_.appended_bytes);
}

Result<> ReplicatedLog::close() {
  KESTREL_RETURN_IF_ERROR(journal_->sync_and_wait());
  return state_.record_clean_stop(get_last_position());
}

LogPosition ReplicatedLog::get_position(std::uint64_t index) const {
  KESTREL_ASSERT(index >= get_base_index() && index <= last_index_, "index {} is outside [{}, {}]",
                 index, get_base_index(), last_index_);
  const auto start = std::find_if(view_starts_.rbegin(), view_starts_.rend(),
                                  [index](LogPosition first) { return first.index <= index; });
  return {start->view, index};
}

bool ReplicatedLog::has_position(LogPosition position) const {
  return position.index <= commit_index_ ||
         (position.index <= last_index_ && get_position(position.index) == position);
}

std::uint64_t ReplicatedLog::get_durable_index() const {
  const bool is_fsync = group_.config.durability == Durability::kFsync;
  return is_fsync ? std::max(journal_->get_synced_index(), get_base_index()) : last_index_;
}

std::uint64_t ReplicatedLog::get_quorum_index() const {
  return state_.is_voter() && state_.is_synced() && !group_.failure ? get_durable_index() : 0;
}

void ReplicatedLog::on_quorum(std::uint64_t index) {
  if (index > commit_index_ && get_position(index).view == state_.get_view()) {
    commit_index_ = index;
  }
}

Result<LogEntry> ReplicatedLog::read_entry(std::uint64_t index) const {
  return journal_->read(index).and_then(decode_entry);
}

bool ReplicatedLog::append_entry(const LogEntry& entry) {
  if (appended_bytes_ - unsynced_watermark_.appended_bytes > kMaxUnsyncedBytes ||
      !journal_->append(entry.bytes)) {
    group_.metrics.append_stalls.add();
    return false;
  }
  appended_bytes_ += entry.bytes.size();
  index_entry(entry.header);
  state_.mark_position({entry.header.view, last_index_});
  return true;
}

Result<> ReplicatedLog::truncate_suffix(std::uint64_t last_kept_index) {
  KESTREL_ASSERT(last_kept_index >= commit_index_, "last_kept_index {} < commit index {}",
                 last_kept_index, commit_index_);
  group_.metrics.truncations.add();
  state_.mark_position(get_position(last_kept_index));
  last_index_ = last_kept_index;
  while (view_starts_.back().index > last_kept_index) {
    view_starts_.pop_back();
  }
  return journal_->truncate_suffix(last_kept_index);
}

Result<> ReplicatedLog::reset_to_checkpoint(LogPosition checkpoint) {
  set_base(checkpoint);
  state_.mark_position(checkpoint);
  return journal_->reset(checkpoint.index + 1);
}

void ReplicatedLog::trim_prefix(std::uint64_t index) {
  if (index <= trimmed_index_) {
    return;
  }
  trimmed_index_ = index;
  journal_->drop_prefix(index + 1);
  if (index > get_base_index()) {
    const LogPosition base = get_position(index);
    std::erase_if(view_starts_, [index](LogPosition first) { return first.index <= index; });
    view_starts_.push_front(base);
  }
}

void ReplicatedLog::set_base(LogPosition checkpoint) {
  view_starts_ = {checkpoint};
  last_index_ = checkpoint.index;
  commit_index_ = checkpoint.index;
}

void ReplicatedLog::index_entry(const EntryHeader& header) {
  ++last_index_;
  if (header.view != view_starts_.back().view) {
    view_starts_.push_back({header.view, last_index_});
  }
  advance_commit_index(header.commit_index);
}

}  // namespace kestrel::replication

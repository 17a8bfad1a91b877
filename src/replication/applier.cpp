#include "replication/applier.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <boost/container/static_vector.hpp>
#include <utility>

namespace kestrel::replication {
namespace {

constexpr std::size_t kMaxBatchSize = 16;
/// A step of an unfinished command counts as this much of a poll's limit. One step for each poll
/// would be a rate limit on a replica that is polled rarely.
constexpr std::size_t kStepCostBytes = 4 << 10;
/// A step can take 0.3 ms, far longer than kStepCostBytes of entries, and a poll delays heartbeats.
constexpr std::size_t kMaxStepBytesPerPoll = 16 * kStepCostBytes;
/// Keeps checkpoints of a large state to a fifth of what a replica writes.
constexpr std::size_t kLogBytesPerStateByte = 4;
constexpr std::size_t kSmallStateBytes = 4 << 20;
constexpr Duration kRetryInterval = 1s;
constexpr std::size_t kMaxRetainedCheckpointIntervals = 4;
constexpr Duration kPrepareInterval = 10ms;
/// Allows for the growth of the channels' queues between two estimates.
constexpr std::size_t kMaxUnestimatedBytes = 2 << 20;
constexpr std::size_t kMaxUnpreparedBytes = 1 << 20;
/// Copying the state is spread over this time, so that no single poll is delayed much.
constexpr Duration kCopyTime = 250ms;
constexpr Duration kMaxCopyCreditTime = 1ms;

}  // namespace

Applier::Applier(GroupContext& group, Disk& disk, ReplicatedLog& log, DigestChecker& digests,
                 StateMachine& state_machine)
    : group_{group},
      log_{log},
      digests_{digests},
      state_machine_{state_machine},
      store_{disk, kStateCheckpointName, kCheckpointVersions},
      iterator_{log.get_store()},
      spare_buffer_{disk},
      stored_indexes_(kMaxRetainedCheckpointIntervals, 0) {}

Result<> Applier::read_storage() {
  auto checkpoint = store_.load_newest();
  group_.record_read_error(store_.get_read_error());
  KESTREL_RETURN_IF_ERROR(checkpoint);
  image_ = nullptr;
  if (*checkpoint) {
    image_ = std::make_shared<CheckpointImage>(std::move((*checkpoint)->payload));
    KESTREL_RETURN_IF_ERROR(group_.check_genesis_id(image_->get_cursor()));
    KESTREL_RETURN_IF_ERROR(group_.observe_rule_version(image_->get_cursor()));
    KESTREL_RETURN_IF_ERROR(image_->check_support(state_machine_));
  }
  return log_.scan(image_.get());
}

void Applier::accept_storage() {
  group_.metrics.corruptions.add(store_.get_corrupt_count());
  log_.accept_scan();
  if (image_) {
    stored_indexes_.push_back(image_->get_position().index);
    image_->load_into(state_machine_);
  }
}

Result<> Applier::start() { return iterator_.seek_and_wait(log_.get_base_index()); }

bool Applier::apply_entries(std::size_t max_bytes) {
  const std::uint64_t start_offset = get_cursor().offset;
  std::size_t step_bytes = 0;
  while (get_cursor().offset - start_offset + step_bytes < max_bytes && has_work() &&
         step_bytes < kMaxStepBytesPerPoll && !group_.failure) {
    if (is_command_unfinished_) [[unlikely]] {
      state_machine_.get_application().resume_command();
      is_command_unfinished_ = state_machine_.get_application().has_unfinished_command();
      // Without a backlog, each step's output is sent before the next step.
      step_bytes +=
          get_unapplied_bytes() > step_bytes + kStepCostBytes ? kStepCostBytes : max_bytes;
    } else if (!apply_batch(max_bytes - step_bytes - (get_cursor().offset - start_offset))) {
      return false;
    } else if (is_command_unfinished_ && get_unapplied_bytes() < kStepCostBytes) {
      break;
    }
  }
  return true;
}

/// Returns false if the entries are not in memory yet.
bool Applier::apply_batch(std::size_t max_bytes) {
  const std::uint64_t end_offset = get_cursor().offset + max_bytes;
  Bytes entries = iterator_.read_entries();
  if (entries.empty()) [[unlikely]] {
    if (auto error = iterator_.take_error()) {
      log_.record_read_error(get_cursor().index, std::move(*error));
    }
    return false;
  }
  std::size_t count = std::min(log_.get_commit_index() - get_cursor().index, kMaxBatchSize);
  if (count > 1) {
    prefetch_entries(entries.first(std::min(entries.size(), max_bytes)), count);
  }
  for (;
       count > 0 && get_cursor().offset < end_offset && !is_command_unfinished_ && !group_.failure;
       --count) {
    const auto entry = consume_entry(entries);
    if (!entry) {
      break;
    }
    apply_entry(*entry);
  }
  return true;
}

void Applier::prefetch_entries(Bytes entries, std::size_t count) {
  boost::container::static_vector<Command, kMaxBatchSize> commands;
  for (auto entry = consume_entry(entries); entry && entry->is_command() && commands.size() < count;
       entry = consume_entry(entries)) {
    commands.push_back({entry->header.tag, entry->get_body()});
  }
  if (commands.size() > 1) {
    state_machine_.prefetch_commands({commands.data(), commands.size()});
  }
}

void Applier::apply_entry(const StoredEntry& entry) {
  if (!entry.is_command()) [[unlikely]] {
    apply_control(entry);
    return;
  }
  iterator_.advance(entry);
  if (const Result<> result =
          state_machine_.apply_command(get_cursor().get_command(entry), get_cursor().get_time());
      !result) [[unlikely]] {
    group_.failure = describe_unapplied_entry(get_cursor().index, result.error());
  }
  is_command_unfinished_ = state_machine_.get_application().has_unfinished_command();
}

void Applier::apply_control(const StoredEntry& entry) {
  const LogCursor previous = get_cursor();
  iterator_.advance(entry);
  if (!group_.check_result(group_.observe_rule_version(get_cursor()))) {
    return;
  }
  if (const Result<> result = apply_control_entry(state_machine_, previous, get_cursor());
      !result) {
    group_.failure = describe_unapplied_entry(get_cursor().index, result.error());
    return;
  }
  is_command_unfinished_ = state_machine_.get_application().has_unfinished_command();
  if (!get_cursor().context.is_checkpoint) {
    return;
  }
  if (is_checkpoint_in_progress() || !is_buffer_ready()) {
    group_.metrics.skipped_checkpoints.add();
  } else {
    take_checkpoint();
  }
}

void Applier::poll() {
  if (phase_ == Phase::kCopying) {
    copy_state();
  } else if (is_checkpoint_in_progress()) {
    advance_checkpoint();
  } else if (unusable_index_ > stored_indexes_.back() && unusable_index_ <= get_cursor().index &&
             !is_command_unfinished_) {
    take_checkpoint();
  } else if (group_.active_time >= next_prepare_time_) {
    prepare_buffer();
  }
}

std::uint64_t Applier::get_checkpoint_interval() const {
  const std::size_t size = image_ ? image_->bytes.size() : 0;
  return std::max(group_.config.checkpoint_interval_bytes,
                  size > kSmallStateBytes ? kLogBytesPerStateByte * size : 0);
}

std::size_t Applier::estimate_checkpoint_size() const {
  return std::max(state_machine_.estimate_checkpoint_size(), image_ ? image_->bytes.size() : 0);
}

/// Without a prepared buffer, the event loop would allocate and page in the whole checkpoint.
bool Applier::is_buffer_ready() {
  const std::size_t size = estimate_checkpoint_size();
  return size <= kMaxUnpreparedBytes || spare_buffer_.get_ready_size() >= size + size / 16;
}

void Applier::prepare_buffer() {
  next_prepare_time_ = group_.active_time + kPrepareInterval;
  const std::size_t size = estimate_checkpoint_size();
  const std::size_t margin =
      std::min(kMaxUnestimatedBytes, group_.config.checkpoint_interval_bytes);
  spare_buffer_.grow_to(size + size / 8 + margin);
}

void Applier::take_checkpoint() {
  writer_.emplace(spare_buffer_.take_buffer());
  CheckpointImage::write_header(*writer_, get_cursor(), log_.get_view_starts());
  state_machine_.save_state(*writer_);
  last_copy_time_ = group_.active_time;
  last_copy_offset_ = get_cursor().offset;
  phase_ = Phase::kCopying;
}

/// `applied_bytes` keeps the copy ahead of a replay, which can cover an interval within kCopyTime.
void Applier::copy_state() {
  const std::size_t applied_bytes =
      get_cursor().offset - std::exchange(last_copy_offset_, get_cursor().offset);
  const Duration elapsed = group_.active_time - std::exchange(last_copy_time_, group_.active_time);
  const std::size_t paced_bytes =
      writer_->get_size() * std::min(elapsed, kMaxCopyCreditTime) / kCopyTime;
  writer_->copy_next_part(std::max(paced_bytes, applied_bytes));
  if (!writer_->is_complete()) {
    return;
  }
  if (image_.use_count() == 1) {
    spare_buffer_.recycle_buffer(std::move(image_->bytes));
  }
  image_ = std::make_shared<CheckpointImage>(writer_->take_bytes());
  writer_.reset();
  phase_ = Phase::kAwaitingRelease;
}

bool Applier::can_install_checkpoint(const CheckpointImage& image) {
  return state_machine_.get_application().is_checkpoint_installable(image.get_state()) &&
         !is_checkpoint_in_progress();
}

void Applier::install_checkpoint(CheckpointImage image) {
  if (!group_.check_result(group_.observe_rule_version(image.get_cursor())) ||
      !group_.check_result(image.check_support(state_machine_))) {
    return;
  }
  received_image_ = std::make_shared<CheckpointImage>(std::move(image));
  store_image(received_image_, Phase::kInstalling);
}

void Applier::store_image(const std::shared_ptr<CheckpointImage>& image, Phase phase) {
  const std::uint64_t index = image->get_position().index;
  const bool has_started = store_.save(index, group_.node.versions->get_active_version(), [image] {
    image->hash = XXH3_64bits(image->bytes.data(), image->bytes.size());
    return SharedBuffer{image, &image->bytes};
  });
  KESTREL_ASSERT(has_started, "checkpoint {} overlaps another", index);
  phase_ = phase;
}

void Applier::advance_checkpoint() {
  if (phase_ == Phase::kAwaitingRelease) {
    if (state_machine_.get_application().is_checkpoint_releasable()) {
      store_image(image_, Phase::kStoring);
    }
    return;
  }
  if (store_.is_saving()) {
    return;
  }
  if (store_.get_error()) {
    retry_checkpoint();
    return;
  }
  if (phase_ == Phase::kStoring) {
    group_.metrics.checkpoints.add();
    digests_.on_digest(group_.replica_index,
                       {.index = image_->get_position().index, .hash = image_->hash});
  } else if (is_command_unfinished_ || !finish_installation()) {
    return;
  }
  stored_indexes_.push_back(image_->get_position().index);
  phase_ = Phase::kIdle;
}

/// The log is unaffected, so the replica serves meanwhile.
void Applier::retry_checkpoint() {
  if (group_.active_time >= retry_time_) {
    spdlog::error("{}: repeating the write of a checkpoint: {}", group_.name,
                  store_.get_error()->message);
    group_.metrics.checkpoint_failures.add();
    retry_time_ = group_.active_time + kRetryInterval;
    store_image(phase_ == Phase::kInstalling ? received_image_ : image_, phase_);
  }
}

/// Returns false after a failed read, and may then be repeated.
bool Applier::finish_installation() {
  const LogPosition position = received_image_->get_position();
  // A new leader may have extended the log meanwhile, and those entries were acknowledged.
  if (log_.has_position(position)) {
    log_.advance_commit_index(position.index);
  } else {
    log_.reset_to_checkpoint(*received_image_);
  }
  if (get_cursor().index < position.index) {
    if (!log_.seek_and_wait(iterator_, position.index)) {
      return false;
    }
    received_image_->load_into(state_machine_);
    group_.metrics.installed_checkpoints.add();
    spdlog::info("{}: installed the leader's checkpoint at index {}", group_.name, position.index);
  }
  image_ = std::move(received_image_);
  return true;
}

void Applier::trim_log(LogDemand demand) {
  const std::uint64_t fallback_index = stored_indexes_[stored_indexes_.size() - 2];
  log_.trim_prefix(
      std::min(std::clamp(demand.needed_index, stored_indexes_.front(), fallback_index),
               demand.rebuild_index));
  if (unusable_index_ <= stored_indexes_.back()) {
    log_.trim_prefix(unusable_index_);
  }
}

}  // namespace kestrel::replication

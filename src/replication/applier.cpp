#include "replication/applier.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

namespace kestrel::replication {
namespace {

/// Keeps a replay from delaying heartbeats and votes by more than a few milliseconds.
constexpr std::size_t kMaxAppliedBytesPerPoll = 1 << 20;
constexpr std::size_t kMaxRetainedCheckpointIntervals = 4;
constexpr Duration kPrepareInterval = 10ms;
/// Allows for the channels' queues, which StateMachine::estimate_state_size omits.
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
      store_{disk, kStateCheckpointName, kReplicationFormatVersion},
      spare_buffer_{disk},
      stored_indexes_(kMaxRetainedCheckpointIntervals, 0) {}

Result<LogPosition> Applier::load_checkpoint() {
  auto checkpoint = store_.load_newest();
  KESTREL_RETURN_IF_ERROR(checkpoint);
  group_.metrics.corruptions.add(store_.get_corrupt_count());
  if (*checkpoint) {
    image_ = std::make_shared<CheckpointImage>(std::move((*checkpoint)->payload));
    load_image();
    stored_indexes_.push_back(applied_position_.index);
  }
  return applied_position_;
}

void Applier::poll(std::uint64_t last_index) {
  std::size_t applied_bytes = 0;
  while (applied_position_.index < last_index && applied_bytes < kMaxAppliedBytesPerPoll) {
    const auto entry = log_.read_entry(applied_position_.index + 1);
    if (!group_.check_result(entry)) {
      return;
    }
    apply_entry(*entry);
    applied_bytes += entry->bytes.size();
  }
  if (phase_ == Phase::kCopying) {
    copy_state(applied_bytes);
  } else if (is_checkpoint_in_progress()) {
    advance_checkpoint();
  } else if (unusable_index_ > stored_indexes_.back() && unusable_index_ <= get_applied_index()) {
    take_checkpoint();
  } else if (group_.active_time >= next_prepare_time_) {
    prepare_buffer();
  }
}

void Applier::apply_entry(const LogEntry& entry) {
  Bytes commands = entry.get_commands();
  while (const auto command = consume_command(commands)) {
    state_machine_.apply_command(*command, {entry.header.time});
  }
  applied_position_ = {entry.header.view, applied_position_.index + 1};

  // The count depends only on the log, so all replicas take checkpoints at the same indexes.
  interval_bytes_ += entry.bytes.size();
  if (interval_bytes_ >= group_.config.checkpoint_interval_bytes) {
    interval_bytes_ = 0;
    if (is_checkpoint_in_progress() || !is_buffer_ready()) {
      group_.metrics.skipped_checkpoints.add();
    } else {
      take_checkpoint();
    }
  }
}

std::size_t Applier::estimate_checkpoint_size() const {
  return std::max(state_machine_.estimate_state_size(), image_ ? image_->bytes.size() : 0);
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
  writer_->write_bytes(to_bytes(CheckpointHeader{applied_position_, interval_bytes_}));
  state_machine_.save_state(*writer_);
  last_copy_time_ = group_.active_time;
  phase_ = Phase::kCopying;
}

/// `applied_bytes` keeps the copy ahead of a replay, which can cover an interval within kCopyTime.
void Applier::copy_state(std::size_t applied_bytes) {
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

void Applier::install_checkpoint(ByteBuffer bytes) {
  received_image_ = std::make_shared<CheckpointImage>(std::move(bytes));
  store_image(received_image_, Phase::kInstalling);
}

void Applier::store_image(const std::shared_ptr<CheckpointImage>& image, Phase phase) {
  const std::uint64_t index = image->get_position().index;
  const bool has_started = store_.save(index, [image] {
    image->hash = XXH3_64bits(image->bytes.data(), image->bytes.size());
    return SharedBuffer{image, &image->bytes};
  });
  KESTREL_ASSERT(has_started, "checkpoint {} overlaps another", index);
  phase_ = phase;
}

void Applier::advance_checkpoint() {
  if (phase_ == Phase::kAwaitingRelease) {
    if (state_machine_.is_checkpoint_releasable()) {
      store_image(image_, Phase::kStoring);
    }
    return;
  }
  if (store_.is_saving()) {
    return;
  }
  if (phase_ == Phase::kInstalling) {
    finish_installation();
  } else {
    group_.metrics.checkpoints.add();
    digests_.on_digest(group_.replica_index,
                       {.index = image_->get_position().index, .hash = image_->hash});
  }
  stored_indexes_.push_back(image_->get_position().index);
  phase_ = Phase::kIdle;
}

void Applier::finish_installation() {
  image_ = std::move(received_image_);
  const LogPosition position = image_->get_position();
  // A new leader may have extended the log meanwhile, and those entries were acknowledged.
  if (!log_.has_position(position)) {
    group_.check_result(log_.reset_to_checkpoint(position));
  }
  log_.advance_commit_index(position.index);
  if (applied_position_.index < position.index) {
    load_image();
    group_.metrics.installed_checkpoints.add();
    spdlog::info("{}: installed the leader's checkpoint at index {}", group_.name, position.index);
  }
}

void Applier::load_image() {
  interval_bytes_ = load_value<CheckpointHeader>(image_->bytes).interval_bytes;
  state_machine_.load_state(Bytes{image_->bytes}.subspan(sizeof(CheckpointHeader)));
  applied_position_ = image_->get_position();
}

void Applier::trim_log(std::uint64_t needed_index) {
  const std::uint64_t fallback_index = stored_indexes_[stored_indexes_.size() - 2];
  log_.trim_prefix(std::clamp(needed_index, stored_indexes_.front(), fallback_index));
  if (unusable_index_ <= stored_indexes_.back()) {
    log_.trim_prefix(unusable_index_);
  }
}

}  // namespace kestrel::replication

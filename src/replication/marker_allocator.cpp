#include "replication/marker_allocator.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace kestrel::replication {
namespace {

/// A disk that keeps up leaves at most this many slots unsynced.
constexpr std::size_t kSteadySlotCount = 2;
/// By default 32 MiB, which is 0.7 s of an engine's log at the opening rate.
constexpr std::size_t kSpareSlotCount = 4;
constexpr Duration kRetryInterval = 1s;

}  // namespace

void MarkerAllocator::check_file() {
  if (action_ != Action::kNone) {
    if (!disk_.is_complete(operation_)) {
      return;
    }
    finish_action();
  }
  if (group_.now.monotonic < next_check_time_) {
    return;
  }
  next_check_time_ = group_.now.monotonic + kCheckInterval;
  const MarkerPointer& mapping = marker_.get_mapping();
  if (mapping && marker_.read_unsynced_range() && mapping->is_unlinked()) {
    start_action(Action::kRecreate, mapping->get_bytes().size());
  }
}

void MarkerAllocator::resize_ring(bool can_grow) {
  if (action_ != Action::kNone || group_.now.monotonic < next_resize_time_) {
    return;
  }
  const std::size_t slot_count = marker_.get_slot_count();
  const std::size_t unsynced_count = marker_.count_unsynced_slots();
  if (unsynced_count > kSteadySlotCount) {
    if (can_grow &&
        slot_count < std::min(unsynced_count + kSpareSlotCount, Marker::kMaxSlotCount)) {
      start_action(Action::kGrow, marker_.compute_file_size(slot_count + 1));
    }
    return;
  }
  if (slot_count > Marker::kMinSlotCount) {
    std::ignore = marker_.remove_slot();
  }
  // The previous process may also have left a larger file.
  const std::size_t file_size = marker_.compute_file_size(marker_.get_slot_count());
  if (file_size < marker_.get_mapping()->get_bytes().size()) {
    start_action(Action::kShrink, file_size);
  }
}

void MarkerAllocator::move_marker(MarkerPointer mapping) {
  // Unmapping takes milliseconds, so another thread does it.
  disk_.run_task([previous = marker_.move_to(std::move(mapping))] {}, DiskQueue::kMemory);
}

void MarkerAllocator::start_action(Action action, std::size_t file_size) {
  action_ = action;
  const auto allocate = [&disk = disk_, mapping = marker_.get_mapping(), result = result_, action,
                         file_size] {
    *result = action == Action::kRecreate
                  ? disk.map_marker(file_size)
                  : mapping->resize(file_size).map([] { return MarkerPointer{}; });
  };
  operation_ = disk_.run_task(allocate, DiskQueue::kMemory);
  if (action == Action::kGrow) {
    disk_.wake_queue(DiskQueue::kMemory);
  }
}

void MarkerAllocator::finish_action() {
  const Action action = std::exchange(action_, Action::kNone);
  Result<MarkerPointer> result = std::exchange(*result_, nullptr);
  if (action == Action::kRecreate && result) {
    error_.reset();
    spdlog::warn("{}: recreated the marker, whose file was removed", group_.name);
    move_marker(std::move(*result));
  } else if (action == Action::kRecreate) {
    error_ = result.error();
  } else if (!result) {
    spdlog::warn("{}: cannot resize the log's ring: {}", group_.name, result.error().message);
    next_resize_time_ = group_.now.monotonic + kRetryInterval;
  } else if (action == Action::kGrow) {
    marker_.add_slot();
  }
}

}  // namespace kestrel::replication

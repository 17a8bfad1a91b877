#pragma once

#include <memory>
#include <optional>

#include "replication/group_context.h"
#include "replication/marker.h"

namespace kestrel::replication {

/// Provides a marker's memory, on a thread that never waits for the disk. The ring grows ahead of
/// the appends while the disk is behind, so its size follows the load, and shrinks afterwards.
class MarkerAllocator {
 public:
  static constexpr Duration kCheckInterval = 250ms;

  MarkerAllocator(GroupContext& group, Disk& disk, Marker& marker)
      : group_{group}, disk_{disk}, marker_{marker} {}

  /// Collects a completed allocation, and recreates the marker if its file was removed. Call it at
  /// least once in kCheckInterval.
  void check_file();
  /// Follows check_file. Adds or removes one slot if that is due.
  void resize_ring(bool can_grow);
  /// Continues the ring in `mapping`.
  void move_marker(MarkerPointer mapping);

  /// The failure of the marker's recreation, until that succeeds.
  [[nodiscard]] const std::optional<Error>& get_error() const { return error_; }

 private:
  enum class Action : std::uint8_t { kNone, kRecreate, kGrow, kShrink };

  void start_action(Action action, std::size_t file_size);
  void finish_action();

  GroupContext& group_;
  Disk& disk_;
  Marker& marker_;
  Action action_ = Action::kNone;
  DiskOperation operation_;  // Fills `result_`.
  std::shared_ptr<Result<MarkerPointer>> result_ = std::make_shared<Result<MarkerPointer>>();
  std::optional<Error> error_;
  MonotonicTime next_check_time_;
  MonotonicTime next_resize_time_;
};

}  // namespace kestrel::replication

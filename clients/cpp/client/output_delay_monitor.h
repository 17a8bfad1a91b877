#pragma once

#include <algorithm>
#include <cstdint>

#include "client/client_transport.h"
#include "client/request_writer.h"
#include "core/time.h"

namespace kestrel {

/// Finds out whether requests wait on the client's host for longer than `max_delay`, which means
/// that the gateway takes them more slowly than they are submitted. See journal/overload.md.
class OutputDelayMonitor {
 public:
  explicit OutputDelayMonitor(Duration max_delay) : max_delay_{max_delay} {}

  /// Takes a sample once in `max_delay`. Between two, the output stops being late once it has
  /// drained.
  void update_state(const RequestWriter& writer, ClientTransport& transport, MonotonicTime now) {
    const bool is_sample_due = now - sample_time_ >= max_delay_;
    if (!is_sample_due && !is_late_) [[likely]] {
      return;
    }
    const std::uint64_t end_offset = writer.get_written_size() + writer.get_size();
    if (end_offset >= sent_offset_ + kMinBacklogSize) {  // Spares a quiet client the system call.
      sent_offset_ =
          writer.get_written_size() -
          std::min<std::uint64_t>(transport.get_queued_size(), writer.get_written_size());
    }
    if (!is_sample_due) {
      is_late_ = end_offset >= sent_offset_ + kMinBacklogSize;
      return;
    }
    is_late_ = sample_end_offset_ >= sent_offset_ + kMinBacklogSize;
    sample_time_ = now;
    sample_end_offset_ = end_offset;
  }

  /// Returns whether the last sample found a backlog from before the sample that preceded it.
  [[nodiscard]] bool is_late() const { return is_late_; }

 private:
  static constexpr std::size_t kMinBacklogSize = 32 << 10;

  Duration max_delay_;
  bool is_late_ = false;
  MonotonicTime sample_time_;
  // Offsets in the output of the connection.
  std::uint64_t sample_end_offset_ = 0;
  std::uint64_t sent_offset_ = 0;  // The output before it has left this host.
};

}  // namespace kestrel

#pragma once

#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>

#include "core/file_descriptor.h"
#include "core/result.h"
#include "core/time.h"

namespace kestrel::feed {

/// Lets any thread end one thread's wait for descriptors.
class WakeupEvent {
 public:
  [[nodiscard]] static Result<WakeupEvent> open() {
    FileDescriptor descriptor{::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)};
    if (!descriptor.is_open()) {
      return make_errno_error("cannot create an eventfd");
    }
    return WakeupEvent{std::move(descriptor)};
  }

  void signal() const { ::eventfd_write(descriptor_.get(), 1); }

  /// Returns at `deadline`, after a signal, or once one of `descriptors` is readable.
  void wait_until(MonotonicTime deadline, std::same_as<int> auto... descriptors) const {
    std::array entries{pollfd{descriptor_.get(), POLLIN}, pollfd{descriptors, POLLIN}...};
    const Duration timeout =
        std::clamp<Duration>(deadline - std::chrono::steady_clock::now(), 0s, 1h);
    const timespec interval{timeout / 1s, (timeout % 1s).count()};
    if (eventfd_t count = 0; ::ppoll(entries.data(), entries.size(), &interval, nullptr) > 0 &&
                             entries[0].revents != 0) {
      ::eventfd_read(descriptor_.get(), &count);
    }
  }

 private:
  explicit WakeupEvent(FileDescriptor descriptor) : descriptor_{std::move(descriptor)} {}

  FileDescriptor descriptor_;
};

}  // namespace kestrel::feed

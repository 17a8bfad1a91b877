#pragma once

#include <sys/epoll.h>

#include <chrono>
#include <cstdint>
#include <span>

#include "core/file_descriptor.h"
#include "core/result.h"

namespace kestrel {

/// An epoll instance. Closing a descriptor removes it.
class Epoll {
 public:
  [[nodiscard]] static Result<Epoll> open();

  /// `events` is a mask such as EPOLLIN | EPOLLOUT. `token` is returned in epoll_event::data.u64.
  [[nodiscard]] Result<> add(const FileDescriptor& target, std::uint32_t events,
                             std::uint64_t token) {
    return control(EPOLL_CTL_ADD, target, {events, {.u64 = token}});
  }
  [[nodiscard]] Result<> modify(const FileDescriptor& target, std::uint32_t events,
                                std::uint64_t token) {
    return control(EPOLL_CTL_MOD, target, {events, {.u64 = token}});
  }

  /// Returns the prefix of `events` that it filled. Successive calls rotate through the ready
  /// descriptors, so a short `events` is fair.
  [[nodiscard]] std::span<epoll_event> wait(std::span<epoll_event> events,
                                            std::chrono::milliseconds timeout = {});

  /// The descriptor is readable while `wait` has an event to return.
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }

 private:
  explicit Epoll(FileDescriptor descriptor) : descriptor_{std::move(descriptor)} {}

  Result<> control(int operation, const FileDescriptor& target, epoll_event event);

  FileDescriptor descriptor_;
};

}  // namespace kestrel

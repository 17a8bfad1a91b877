#include "io/epoll.h"

#include <algorithm>

#include "core/assert.h"

namespace kestrel {

Result<Epoll> Epoll::open() {
  FileDescriptor descriptor{::epoll_create1(EPOLL_CLOEXEC)};
  if (!descriptor.is_open()) {
    return make_errno_error("cannot create an epoll instance");
  }
  return Epoll{std::move(descriptor)};
}

std::span<epoll_event> Epoll::wait(std::span<epoll_event> events,
                                   std::chrono::milliseconds timeout) {
  const int event_count =
      ::epoll_wait(descriptor_.get(), events.data(), events.size(), timeout.count());
  KESTREL_ASSERT(event_count >= 0 || errno == EINTR, "epoll_wait failed with errno {}", errno);
  return events.first(std::max(event_count, 0));
}

Result<> Epoll::control(int operation, const FileDescriptor& target, epoll_event event) {
  if (::epoll_ctl(descriptor_.get(), operation, target.get(), &event) != 0) {
    return make_errno_error("epoll_ctl operation {} failed for descriptor {}", operation,
                            target.get());
  }
  return {};
}

}  // namespace kestrel

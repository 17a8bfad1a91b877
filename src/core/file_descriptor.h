#pragma once

#include <unistd.h>

#include <cerrno>
#include <system_error>
#include <utility>

#include "core/result.h"

namespace kestrel {

/// Owns a file descriptor. A negative value means none.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int value) : value_{value} {}
  FileDescriptor(FileDescriptor&& other) noexcept : value_{std::exchange(other.value_, -1)} {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~FileDescriptor() {
    if (is_open()) {
      ::close(value_);
    }
  }

  [[nodiscard]] int get() const { return value_; }
  [[nodiscard]] bool is_open() const { return value_ >= 0; }

 private:
  int value_ = -1;
};

/// As make_error, followed by ": " and the description of errno.
template <typename... Arguments>
[[nodiscard]] tl::unexpected<Error> make_errno_error(fmt::format_string<Arguments...> format,
                                                     Arguments&&... arguments) {
  const std::error_code code{errno, std::generic_category()};
  return make_error("{}: {}", fmt::format(format, std::forward<Arguments>(arguments)...),
                    code.message());
}

}  // namespace kestrel

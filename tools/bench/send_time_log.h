#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "core/prefetch.h"
#include "core/time.h"

namespace kestrel::bench {

/// The wall clock just before the send call of each recent request.
class SendTimeLog {
 public:
  static constexpr std::uint32_t kCapacity = 1 << 16;

  [[nodiscard]] std::uint32_t allocate_serial_number() {
    send_times_[next_serial_number_ % kCapacity] = {};
    return next_serial_number_++;
  }

  void set_send_time(std::uint32_t serial_number, WallTime time) {
    if (is_retained(serial_number)) {
      send_times_[serial_number % kCapacity] = time;
    }
  }

  void prefetch_send_time(std::uint32_t serial_number) const {
    prefetch_line(&send_times_[serial_number % kCapacity]);
  }

  /// Returns std::nullopt if no time was set, and after kCapacity later requests.
  [[nodiscard]] std::optional<WallTime> find_send_time(std::uint32_t serial_number) const {
    const WallTime time = send_times_[serial_number % kCapacity];
    return is_retained(serial_number) && time != WallTime{} ? std::optional{time} : std::nullopt;
  }

 private:
  [[nodiscard]] bool is_retained(std::uint32_t serial_number) const {
    return next_serial_number_ - serial_number <= kCapacity;
  }

  std::vector<WallTime> send_times_{kCapacity};
  std::uint32_t next_serial_number_ = 0;
};

}  // namespace kestrel::bench

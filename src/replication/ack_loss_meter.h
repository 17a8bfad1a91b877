#pragma once

#include <cstdint>

#include "core/time.h"

namespace kestrel::replication {

/// Decides from the numbers of one backup's acks that most of them are lost. It takes two periods
/// in a row, so a link that was down and has recovered does not count.
class AckLossMeter {
 public:
  void add_ack(std::uint64_t number, Duration now) {
    if (number <= period_number_) {
      return;
    }
    if (period_number_ == 0) {
      return start_period(number, now);
    }
    ++received_count_;
    const std::uint64_t sent_count = number - period_number_;
    if (now - period_start_time_ >= kMinPeriod && sent_count >= kMinSentCount) {
      lossy_period_count_ =
          kLossFactor * received_count_ < sent_count ? lossy_period_count_ + 1 : 0;
      start_period(number, now);
    }
  }

  [[nodiscard]] bool is_lossy() const { return lossy_period_count_ >= 2; }

 private:
  static constexpr Duration kMinPeriod = 500ms;
  static constexpr std::uint64_t kMinSentCount = 20;
  static constexpr std::uint64_t kLossFactor = 4;  // Retransmits keep up with a loss of 70%.

  void start_period(std::uint64_t number, Duration now) {
    period_number_ = number;
    period_start_time_ = now;
    received_count_ = 0;
  }

  std::uint64_t period_number_ = 0;  // Of the ack that started the period.
  Duration period_start_time_{};
  std::uint64_t received_count_ = 0;
  int lossy_period_count_ = 0;
};

}  // namespace kestrel::replication

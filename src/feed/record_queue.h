#pragma once

#include <memory>

#include "core/shared_ring.h"
#include "wire/feed_records.h"

namespace kestrel::feed {

/// Carries whole blocks from the event loop to one other thread at a time.
class RecordQueue {
 public:
  /// Only with `can_consumer_sleep` does the producer look for wakeup requests.
  explicit RecordQueue(bool can_consumer_sleep)
      : producer_{memory_->bytes}, consumer_{memory_->bytes, can_consumer_sleep} {}

  /// Queues blocks from the start of `records`, as many as fit, and returns their size.
  [[nodiscard]] std::size_t push_records(Bytes records, bool should_publish);
  [[nodiscard]] bool take_wakeup_request() { return producer_.take_wakeup_request(); }

  /// Calls `visitor(Bytes, should_publish)` for the queued blocks, but for at most the queue's
  /// capacity. Returns whether there were any.
  bool pop_records(auto visitor) {
    std::size_t size = 0;
    for (; size < kCapacity && consumer_.has_record(); consumer_.pop()) {
      const auto [tag, records] = consumer_.peek().value();
      visitor(records, tag != 0);
      size += records.size();
    }
    return size > 0;
  }
  [[nodiscard]] bool request_wakeup() const { return consumer_.request_wakeup(); }
  void cancel_wakeup() const { consumer_.cancel_wakeup(); }

 private:
  static constexpr std::size_t kCapacity = 8 << 20;  // A third of a second at the opening rate.

  std::unique_ptr<RingMemory<kCapacity>> memory_ = std::make_unique<RingMemory<kCapacity>>();
  alignas(128) RingProducer producer_;
  alignas(128) RingConsumer consumer_;
};

}  // namespace kestrel::feed

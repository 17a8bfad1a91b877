#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <utility>

#include "core/time.h"

namespace kestrel {

/// Schedules idempotent requests, of which at most `window_size` are in flight. A request that
/// times out goes to the end of the queue, so slow replies delay no other request for long.
template <typename Key>
class RequestWindow {
 public:
  explicit RequestWindow(std::size_t window_size) : window_size_{window_size} {}

  [[nodiscard]] bool is_empty() const { return requests_.empty(); }
  [[nodiscard]] bool contains(const Key& key) const { return requests_.contains(key); }

  /// Adds or restarts the request `key`, which is not sent before `send_time`.
  void add_request(const Key& key, MonotonicTime send_time = {}) {
    remove_request(key);
    requests_.emplace(key, send_time);
    queued_.emplace(send_time, key);
  }

  void remove_request(const Key& key) {
    if (const auto request = requests_.extract(key)) {
      queued_.erase({request.mapped(), key});
      in_flight_.erase({request.mapped(), key});
    }
  }

  /// Calls `send_request(key)`, which must not change this object, for each request that is due,
  /// up to `max_count`.
  void send_due_requests(MonotonicTime now, Duration timeout, auto&& send_request,
                         std::size_t max_count = SIZE_MAX) {
    while (is_due(in_flight_, now)) {
      queued_.insert(in_flight_.extract(in_flight_.begin()));
    }
    for (; max_count > 0 && in_flight_.size() < window_size_ && is_due(queued_, now); --max_count) {
      const Key key = queued_.extract(queued_.begin()).value().second;
      requests_[key] = now + timeout;
      in_flight_.emplace(now + timeout, key);
      send_request(key);
    }
  }

 private:
  using Schedule = std::set<std::pair<MonotonicTime, Key>>;

  static bool is_due(const Schedule& schedule, MonotonicTime now) {
    return !schedule.empty() && schedule.begin()->first <= now;
  }

  std::size_t window_size_;
  std::map<Key, MonotonicTime> requests_;  // The request's time in `queued_` or `in_flight_`.
  Schedule queued_;
  Schedule in_flight_;
};

}  // namespace kestrel

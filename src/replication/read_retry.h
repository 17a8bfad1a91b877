#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "replication/log_iterator.h"

namespace kestrel::replication {

/// Holds the error of a failed read of the log's files, and repeats the read in the background
/// until it succeeds. The log must not be trimmed or truncated between two calls of poll.
class ReadRetry {
 public:
  explicit ReadRetry(const LogStore& store) : store_{store} {}

  /// The log could not be read through the entry after `index`.
  void record_error(std::uint64_t index, Error error) {
    index_ = index;
    error_ = std::move(error);
    retry_time_.reset();
    iterator_.reset();
  }

  /// Requires an error. `base_index` is the log's.
  void poll(std::uint64_t base_index, Duration now) {
    if (!iterator_) {
      retry_time_ = retry_time_.value_or(now + kRetryInterval);
      if (now < *retry_time_) {
        return;
      }
      iterator_.emplace(store_).seek_to(std::clamp(index_, base_index, store_.get_tail().index));
    }
    if (!iterator_->read_entries().empty() ||
        iterator_->get_cursor().index == store_.get_tail().index) {
      error_.reset();
      iterator_.reset();
    } else if (auto error = iterator_->take_error()) {
      record_error(index_, std::move(*error));
    }
  }

  [[nodiscard]] const std::optional<Error>& get_error() const { return error_; }

 private:
  static constexpr Duration kRetryInterval = 100ms;

  const LogStore& store_;
  std::uint64_t index_ = 0;
  std::optional<Error> error_;
  std::optional<Duration> retry_time_;
  std::optional<LogIterator> iterator_;  // Set during an attempt.
};

}  // namespace kestrel::replication

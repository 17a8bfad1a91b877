#pragma once

#include <cstdint>
#include <functional>
#include <queue>
#include <vector>

#include "core/time.h"

namespace kestrel::simulation {

/// Simulated time. Tasks run in the order of their due times, and then of their submission.
class Scheduler {
 public:
  using Task = std::function<void()>;

  [[nodiscard]] Duration get_time() const { return time_; }
  void schedule_task(Duration delay, Task task);
  void run_for(Duration duration);

 private:
  struct Entry {
    Duration due_time{};
    std::uint32_t submission_number = 0;
    std::uint32_t task_index = 0;

    bool operator>(const Entry& other) const {
      return due_time != other.due_time ? due_time > other.due_time
                                        : submission_number > other.submission_number;
    }
  };

  Duration time_{};
  std::uint32_t submission_count_ = 0;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> entries_;
  std::vector<Task> tasks_;  // Outside the heap, which then moves only small entries.
  std::vector<std::uint32_t> free_indexes_;
};

}  // namespace kestrel::simulation

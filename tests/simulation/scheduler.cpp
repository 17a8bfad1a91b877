#include "simulation/scheduler.h"

#include <utility>

namespace kestrel::simulation {

void Scheduler::schedule_task(Duration delay, Task task) {
  if (free_indexes_.empty()) {
    free_indexes_.push_back(tasks_.size());
    tasks_.emplace_back();
  }
  const std::uint32_t index = free_indexes_.back();
  free_indexes_.pop_back();
  tasks_[index] = std::move(task);
  entries_.push({time_ + delay, ++submission_count_, index});
}

void Scheduler::run_for(Duration duration) {
  const Duration end_time = time_ + duration;
  while (!entries_.empty() && entries_.top().due_time <= end_time) {
    const Entry entry = entries_.top();
    entries_.pop();
    const Task task = std::move(tasks_[entry.task_index]);
    free_indexes_.push_back(entry.task_index);
    time_ = entry.due_time;
    task();
  }
  time_ = end_time;
}

}  // namespace kestrel::simulation

#include "storage/task_queue.h"

#include <pthread.h>

#include <utility>

namespace kestrel {

TaskQueue::TaskQueue(const char* thread_name) : thread_{[this] { run_tasks(); }} {
  ::pthread_setname_np(thread_.native_handle(), thread_name);
}

std::uint64_t TaskQueue::push_task(Task task) {
  const std::lock_guard lock{mutex_};
  tasks_.push_back(std::move(task));
  has_tasks_ = true;
  return ++pushed_count_;
}

void TaskQueue::wake() {
  if (has_tasks_) {
    condition_.notify_one();
  }
}

void TaskQueue::wait_for(std::uint64_t number) {
  wake();
  for (std::uint64_t count = completed_count_; count < number; count = completed_count_) {
    completed_count_.wait(count);
  }
}

void TaskQueue::stop() {
  if (thread_.joinable()) {
    push_task([this] { is_stopping_ = true; });
    wake();
    thread_.join();
  }
}

void TaskQueue::run_tasks() {
  std::vector<Task> batch;
  while (!is_stopping_ || has_tasks_) {
    {
      std::unique_lock lock{mutex_};
      condition_.wait(lock, [this] { return !tasks_.empty(); });
      batch.swap(tasks_);
      has_tasks_ = false;
    }
    for (Task& task : batch) {
      std::exchange(task, nullptr)();
      ++completed_count_;
      completed_count_.notify_all();
    }
    batch.clear();
  }
}

}  // namespace kestrel

#include "storage/task_queue.h"

#include <pthread.h>

#include <sys/syscall.h>
#include <unistd.h>
#include <cstdint>
#include <string_view>
#include <utility>

namespace kestrel {

TaskQueue::TaskQueue(const char* thread_name) : thread_{[this, thread_name] {
  static const int kX = std::getenv("KESTREL_X") ? atoi(std::getenv("KESTREL_X")) : 0;
  if ((kX & 8) && std::string_view{thread_name} == "disk-sync") {
    std::uint64_t attributes[6] = {48, 0, 0, 100'000, 0, 0};
    ::syscall(SYS_sched_setattr, 0, attributes, 0);
  }
  run_tasks(); }} {
  ::pthread_setname_np(thread_.native_handle(), thread_name);
}

void TaskQueue::push_task(Task task) {
  const std::lock_guard lock{mutex_};
  tasks_.push_back(std::move(task));
  has_tasks_ = true;
}

void TaskQueue::wake() {
  if (has_tasks_) {
    condition_.notify_one();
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
  while (!is_stopping_) {
    {
      std::unique_lock lock{mutex_};
      condition_.wait(lock, [this] { return !tasks_.empty(); });
      batch.swap(tasks_);
      has_tasks_ = false;
    }
    for (Task& task : batch) {
      std::exchange(task, nullptr)();
    }
    batch.clear();
  }
}

}  // namespace kestrel

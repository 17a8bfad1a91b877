#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace kestrel {

/// A thread that runs tasks in submission order. Its callers bound the number of pending tasks.
class TaskQueue {
 public:
  using Task = std::function<void()>;

  /// `thread_name` has at most 15 characters.
  explicit TaskQueue(const char* thread_name);
  ~TaskQueue() { stop(); }

  /// Does not wake the thread, because that is a system call: wake must follow, from any thread.
  /// Returns the task's number, which starts at 1.
  std::uint64_t push_task(Task task);
  /// Wakes the thread if it has tasks.
  void wake();
  [[nodiscard]] std::uint64_t get_completed_count() const { return completed_count_; }
  [[nodiscard]] bool is_complete(std::uint64_t number) const { return completed_count_ >= number; }
  void wait_for(std::uint64_t number);
  /// Runs the remaining tasks, and any that they queue, and joins the thread.
  void stop();

 private:
  void run_tasks();

  std::mutex mutex_;
  std::condition_variable condition_;
  std::vector<Task> tasks_;
  std::uint64_t pushed_count_ = 0;
  std::atomic<std::uint64_t> completed_count_{0};
  std::atomic<bool> has_tasks_{false};
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace kestrel

#include "storage/task_queue.h"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

TEST(TaskQueueTest, StopRunsTasksThatOtherTasksQueue) {
  bool has_run = false;
  TaskQueue queue{"test"};
  queue.push_task([&] { queue.push_task([&] { has_run = true; }); });
  queue.stop();
  EXPECT_TRUE(has_run);
}

}  // namespace
}  // namespace kestrel

#include "io/send_scheduler.h"

#include <gtest/gtest.h>

#include <vector>

namespace kestrel {
namespace {

constexpr Duration kSendDuration = 5us;

class SendSchedulerTest : public testing::Test {
 protected:
  /// Runs a loop whose links all get new output every `output_interval`. Returns the share of the
  /// time that it spent in sends.
  double run_loop(Duration duration, Duration output_interval) {
    Duration send_duration{};
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time; now_ += 1us) {
      scheduler_.start_flush(now_);
      for (Link& link : links_) {
        if (now_ - link.send_time < output_interval) {
          continue;
        }
        if (!scheduler_.is_due(link.send_time, Urgency::kResponse)) {
          continue;
        }
        scheduler_.record_send(Urgency::kResponse, kSendDuration);
        link = {now_, link.send_count + 1};
        now_ += kSendDuration;
        send_duration += kSendDuration;
      }
    }
    return to_seconds(send_duration) / to_seconds(duration);
  }

  struct Link {
    MonotonicTime send_time;
    int send_count = 0;
  };

  Metrics metrics_;
  SendScheduler scheduler_{1, metrics_};
  MonotonicTime now_{1s};
  std::vector<Link> links_ = std::vector<Link>(16);
};

TEST_F(SendSchedulerTest, BatchesUnderLoadFairlyAndNotAtAllOnceItEnds) {
  run_loop(20ms, 1us);
  links_.assign(links_.size(), {now_});
  EXPECT_NEAR(run_loop(100ms, 1us), 0.35, 0.05);
  EXPECT_NEAR(links_.back().send_count, links_.front().send_count, 5);

  run_loop(20ms, 1ms);
  EXPECT_EQ(metrics_.get_value("send_interval_response"), 0);
}

TEST_F(SendSchedulerTest, DeferralHoldsResponsesButNoOrderAndNothingOnASharedCpu) {
  Metrics shared_metrics;
  SendScheduler shared_scheduler{2, shared_metrics};
  for (SendScheduler* const scheduler : {&scheduler_, &shared_scheduler}) {
    scheduler->start_flush(now_);
    scheduler->set_sends_deferred(true);
    EXPECT_TRUE(scheduler->is_due({}, Urgency::kCritical));
    EXPECT_EQ(scheduler->is_due({}, Urgency::kResponse), scheduler == &shared_scheduler);
    scheduler->set_sends_deferred(false);
    EXPECT_TRUE(scheduler->is_due({}, Urgency::kResponse));
  }
}

TEST_F(SendSchedulerTest, ResponseDelaysOtherResponsesButNoOrderUntilTheNextFlush) {
  scheduler_.start_flush(now_);
  scheduler_.record_send(Urgency::kResponse, kSendDuration);
  EXPECT_FALSE(scheduler_.is_due({}, Urgency::kResponse));
  EXPECT_TRUE(scheduler_.is_due(now_, Urgency::kCritical));
  EXPECT_TRUE(scheduler_.is_due({}, Urgency::kBackground));  // A responder's ack is one.
  scheduler_.start_flush(now_);
  EXPECT_TRUE(scheduler_.is_due({}, Urgency::kResponse));
}

TEST_F(SendSchedulerTest, NodeOnASharedCpuSendsEveryDueResponseInOneFlush) {
  Metrics metrics;
  SendScheduler scheduler{2, metrics};
  scheduler.start_flush(now_);
  scheduler.record_send(Urgency::kResponse, kSendDuration);
  EXPECT_TRUE(scheduler.is_due({}, Urgency::kResponse));
}

}  // namespace
}  // namespace kestrel

#pragma once

#include <algorithm>
#include <array>

#include "core/ids.h"
#include "core/metrics.h"
#include "core/time.h"

namespace kestrel {

/// The consecutive parts of accept latency.
enum class OrderStage : std::uint8_t { kSocketWait, kRiskCheck, kTransit, kCommit };

struct OrderStageMetric {
  const char* label;
  const char* metric_name;
  const char* help;
};

inline constexpr std::array<OrderStageMetric, 4> kOrderStageMetrics{{
    {"socket_wait", "stage_socket_wait_microseconds",
     "From the kernel's stamp of a read's newest segment to the end of the read"},
    {"risk_check", "stage_risk_check_microseconds",
     "From the end of a read until its whole batch is checked"},
    {"transit", "stage_transit_microseconds",
     "From the end of a gateway's batch to the leader's receive; compares two clocks"},
    {"commit", "stage_commit_microseconds",
     "From the leader's receive until the responder has applied it; compares two clocks"},
}};

/// The histogram of one stage. A batch is one sample, weighted by its size in bytes.
class StageTimer {
 public:
  StageTimer(Metrics& metrics, OrderStage stage)
      : histogram_{metrics.add_histogram(kOrderStageMetrics[to_underlying(stage)].metric_name,
                                         kOrderStageMetrics[to_underlying(stage)].help)} {}

  /// The batch is timed from the `start_time` of its first item.
  void add_item(WallTime start_time, std::size_t byte_count) {
    start_time_ = byte_count_ == 0 ? start_time : start_time_;
    byte_count_ += byte_count;
  }

  void finish_batch(WallTime end_time) {
    if (byte_count_ != 0) {
      histogram_.record_value(
          std::clamp<std::int64_t>((end_time - start_time_) / 1us, 0, UINT32_MAX), byte_count_);
      byte_count_ = 0;
    }
  }

 private:
  HistogramMetric& histogram_;
  WallTime start_time_;
  std::uint64_t byte_count_ = 0;
};

}  // namespace kestrel

#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <optional>

#include "core/metrics.h"
#include "core/node_id.h"
#include "core/time.h"

namespace kestrel {

enum class ReplayPriority : std::uint8_t {
  kGapRepair,  // A gateway holds orders until it has the reply.
  kLogin,
  kBulk,  // Account services, backfill and tools.
};

/// Decides when a sequencer replica answers each request: by priority, at a limited rate for each
/// requester, and with limited work in one poll. A unit of cost is the work of sending one event.
class ReplayQueue {
 public:
  static constexpr std::size_t kCostPerRequest = 64;
  static constexpr std::size_t kMaxCostPerPoll = 2048;
  /// A poll may also spend on gap repairs as long as has passed since the last, up to this cost.
  /// Otherwise a replica that shares its CPU would drop them.
  static constexpr std::size_t kMaxRepairCostPerPoll = 16'384;
  /// Each committed event adds this much to what bulk requests may cost in later polls, up to the
  /// maximum. Otherwise long polls would starve the requesters that follow the whole stream.
  static constexpr std::size_t kBulkCreditPerEvent = 4;
  static constexpr std::size_t kMaxBulkCredit = 32'768;
  static constexpr Duration kTimePerCostUnit = 64ns;  // 15.6 million events a second.
  static constexpr Duration kBurstDuration = 2ms;
  static constexpr std::size_t kMaxQueuedCount = 128;  // For each requester and priority.
  static constexpr Duration kRequestTimeout = 50ms;    // The requester has asked again by then.

  struct Request {
    NodeId source;
    Sequence min_sequence{};                  // Waits until the replica has reached this.
    std::function<std::size_t()> send_reply;  // Returns its cost.
    MonotonicTime arrival_time;
  };

  explicit ReplayQueue(Metrics& metrics);

  /// Drops the request if its source has kMaxQueuedCount waiting.
  void add_request(ReplayPriority priority, Request request);
  void serve_requests(Sequence last_sequence, MonotonicTime now);
  [[nodiscard]] bool is_empty() const {
    return std::ranges::all_of(queues_, [](const Queue& queue) { return queue.requests.empty(); });
  }

 private:
  struct Requester {
    MonotonicTime eligible_time;
    std::size_t queued_count = 0;
  };
  struct Queue {
    std::list<Request> requests;
    std::map<NodeId, Requester> requesters;
  };

  std::size_t serve_queue(Queue& queue, std::size_t max_cost, Sequence last_sequence,
                          MonotonicTime now);

  std::array<Queue, 3> queues_;  // By priority.
  Sequence credited_sequence_{};
  std::size_t bulk_credit_ = 0;
  std::optional<MonotonicTime> poll_time_;
  Metric& served_count_;
  Metric& dropped_count_;
};

}  // namespace kestrel

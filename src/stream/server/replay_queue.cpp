#include "stream/server/replay_queue.h"

#include <algorithm>
#include <utility>

namespace kestrel {

ReplayQueue::ReplayQueue(Metrics& metrics)
    : served_count_{metrics.add_counter("replay_requests_total",
                                        "Retransmit, history and reference requests answered")},
      dropped_count_{metrics.add_counter("replay_requests_dropped_total",
                                         "Requests that found their queue full or timed out")} {}

void ReplayQueue::add_request(ReplayPriority priority, Request request) {
  Queue& queue = queues_[to_underlying(priority)];
  std::size_t& queued_count = queue.requesters[request.source].queued_count;
  if (queued_count == kMaxQueuedCount) {
    dropped_count_.add();
    return;
  }
  ++queued_count;
  queue.requests.push_back(std::move(request));
}

void ReplayQueue::serve_requests(Sequence last_sequence, MonotonicTime now) {
  const std::size_t event_count = last_sequence - std::exchange(credited_sequence_, last_sequence);
  bulk_credit_ = std::min(bulk_credit_ + kBulkCreditPerEvent * event_count, kMaxBulkCredit);
  const std::size_t repair_credit =
      std::min<std::size_t>((now - std::exchange(poll_time_, now).value_or(now)) / kTimePerCostUnit,
                            kMaxRepairCostPerPoll);
  std::size_t total_cost = 0;
  for (Queue& queue : queues_) {
    const std::size_t credit = &queue == &queues_.back() ? bulk_credit_ : 0;
    // Each priority may always send one reply, so a login storm cannot stall an account service.
    const std::size_t max_cost = &queue == &queues_.front()
                                     ? std::max(kMaxCostPerPoll, repair_credit)
                                     : kMaxCostPerPoll - std::min(total_cost, kMaxCostPerPoll - 1);
    const std::size_t cost = serve_queue(queue, std::max(max_cost, credit), last_sequence, now);
    bulk_credit_ -= std::min(cost, credit);
    total_cost += cost;
  }
}

std::size_t ReplayQueue::serve_queue(Queue& queue, std::size_t max_cost, Sequence last_sequence,
                                     MonotonicTime now) {
  std::list<Request>& requests = queue.requests;
  std::size_t total_cost = 0;
  for (auto request = requests.begin(); request != requests.end() && total_cost < max_cost;) {
    Requester& requester = queue.requesters[request->source];
    MonotonicTime& eligible_time = requester.eligible_time;
    if (now - request->arrival_time > kRequestTimeout) {
      dropped_count_.add();
    } else if (request->min_sequence > last_sequence || now < eligible_time) {
      ++request;
      continue;
    } else {
      const std::size_t cost = kCostPerRequest + request->send_reply();
      // An account service must be able to catch up with the stream at the design target.
      const bool is_service = request->source.role == Role::kAccountService;
      eligible_time = std::max(eligible_time, now - kBurstDuration) +
                      kTimePerCostUnit / (is_service ? 2 : 1) * static_cast<std::int64_t>(cost);
      total_cost += cost;
      served_count_.add();
    }
    --requester.queued_count;
    request = requests.erase(request);
  }
  return total_cost;
}

}  // namespace kestrel

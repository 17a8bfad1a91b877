#include "engine/instrument_jobs.h"

#include <algorithm>

namespace kestrel {
namespace {

using Job = InstrumentJobs::Job;

/// Once it is false for an order, it is for all that follow in its book.
bool may_select(const Job& job, const Order& order) {
  switch (job.kind) {
    case Job::Kind::kAll:
      break;
    case Job::Kind::kOutsideBand:
      return order.flags.get_policy().is_market() ||
             (is_buy(order.side) ? order.price > job.band.upper : order.price < job.band.lower);
    case Job::Kind::kAuctionOnly:
      return order.flags.get_lane() == BookLane::kAuctionOnly;
  }
  return true;
}

// The auction-only lane also has the market orders without a cross, which stay.
bool is_selected(const Job& job, const Order& order) {
  return order.order_reference <= job.last_reference && may_select(job, order) &&
         (job.kind != Job::Kind::kAuctionOnly ||
          order.flags.get_policy().get_cross() != CrossType::kNone);
}

}  // namespace

OrderIndex InstrumentJobs::find_next_order(InstrumentId instrument_id) {
  const auto entry = queues_.find(instrument_id);
  if (entry == queues_.end()) {
    return kNoOrder;
  }
  Queue& queue = entry->second;
  while (queue.next_index == kNoOrder ||
         !may_select(queue.jobs.front(), orders_.read_order(queue.next_index))) {
    if (queue.book_count == 2 * kBookLanes.size()) {
      queue.jobs.erase(queue.jobs.begin());
      queue.book_count = 0;
    }
    if (queue.jobs.empty()) {
      queues_.erase(entry);
      return kNoOrder;
    }
    queue.next_index = orders_.get_levels().find_best_order(PriceLevels::get_book_index(
        instrument_id, /*is_bid=*/queue.book_count % 2 == 0, kBookLanes[queue.book_count / 2]));
    ++queue.book_count;
  }
  return queue.next_index;
}

const Job* InstrumentJobs::visit_order(OrderIndex index) {
  const Order& order = orders_.read_order(index);
  const auto entry = queues_.find(order.instrument_id);
  if (entry == queues_.end()) {
    return nullptr;
  }
  Queue& queue = entry->second;
  if (index == queue.next_index) {
    queue.next_index = orders_.get_levels().find_next_order(orders_.get_node(index));
    orders_.prefetch_order(queue.next_index);
  }
  const auto job = std::ranges::find_if(
      queue.jobs, [&](const Job& candidate) { return is_selected(candidate, order); });
  return job == queue.jobs.end() ? nullptr : &*job;
}

}  // namespace kestrel

#include "engine/book_jobs.h"

#include <algorithm>
#include <ranges>

namespace kestrel {
namespace {

/// A job advances by one order in this time even if its gateway confirms nothing.
constexpr Duration kMaxTimePerOrder = 10us;
constexpr std::int64_t kUrgentPageFactor = 16;

}  // namespace

BookJobs::BookJobs(Metrics& metrics, const EngineAccountTable& accounts, const OrderStore& orders,
                   Matcher& matcher, const CrossExecutor& crosses, ResponseWriter& responses,
                   ChannelTable& channels, StepQueue& steps, Handlers handlers)
    : accounts_{accounts},
      orders_{orders},
      matcher_{matcher},
      crosses_{crosses},
      responses_{responses},
      channels_{channels},
      steps_{steps},
      handlers_{std::move(handlers)},
      page_count_{metrics.add_counter("engine_book_pages_total",
                                      "Pages in which large books were restated or canceled")},
      early_count_{metrics.add_counter("engine_orders_settled_early_total",
                                       "Orders that a request reached before their page")} {}

bool BookJobs::has_cancels(AccountIndex account_index) const {
  const auto entry = queues_.find(account_index);
  return entry != queues_.end() &&
         std::ranges::count(entry->second.jobs, Job::Kind::kCancel, &Job::kind) > 0;
}

bool BookJobs::has_large_book(AccountIndex account_index) const {
  return orders_.get_account_orders(account_index).count > page_size_ && is_enabled_ &&
         crosses_.is_empty();
}

const BookJobs::Fence* BookJobs::find_fence(AccountIndex account_index) const {
  if (const auto entry = queues_.find(account_index); entry != queues_.end()) {
    for (const Job& job : entry->second.jobs | std::views::reverse) {
      if (job.kind == Job::Kind::kFence) {
        return &job.fence;
      }
    }
  }
  return nullptr;
}

void BookJobs::add_cancel(AccountIndex account_index, CancelReason reason) {
  const Job job{.kind = Job::Kind::kCancel,
                .reason = reason,
                .last_reference = get_last_reference(account_index)};
  get_queue(account_index).jobs.push_back(job);
  desk_cancel_count_ += job.is_desk_cancel() ? 1 : 0;
}

void BookJobs::add_answer(AccountIndex account_index, const MassCancelRequest& request) {
  queues_.at(account_index)
      .jobs.push_back({.kind = Job::Kind::kAnswer, .order_id = request.order_id});
}

void BookJobs::add_fence(AccountIndex account_index, const Fence& fence) {
  std::vector<Job>& jobs = queues_.at(account_index).jobs;
  const auto login = std::ranges::find_if(jobs, [](const Job& job) {
    return job.kind == Job::Kind::kFence && !job.fence.request.is_kill;
  });
  if (login != jobs.end()) {
    if (login->fence.expects_reply) {
      responses_.write_refusal(login->fence.gateway_id, login->fence.request,
                               RejectReason::kStaleEpoch);
    }
    jobs.erase(login);
  }
  jobs.push_back({.kind = Job::Kind::kFence, .fence = fence});
}

void BookJobs::start_restatement(AccountIndex account_index) {
  Queue& queue = get_queue(account_index);
  queue.last_reference = get_last_reference(account_index);
  queue.next_index = orders_.get_account_orders(account_index).list.get_first();
}

void BookJobs::restate_order(OrderIndex index) {
  const Order& order = orders_.read_order(index);
  const EngineAccount& account = accounts_.read_account(order.account_index);
  // Under kRelease040, a cross can free the slot at Queue::next_index. The restatement then visits
  // the slots of other accounts, and a stored log must replay that output.
  if (account.owner == kNoGateway) {
    return;
  }
  channels_.send_message(make_gateway_node(account.owner),
                         OpenOrder{.side = order.side,
                                   .instrument_id = order.instrument_id,
                                   .account_id = account.account_id,
                                   .epoch = accounts_.read_control(order.account_index).epoch,
                                   .order_id = order.order_id,
                                   .open_quantity = order.open_quantity,
                                   .policy_bits = order.flags.get_policy().get_bits(),
                                   .executed_quantity = order.executed_quantity,
                                   .price = order.price,
                                   .order_reference = order.order_reference,
                                   .attributes = order.attributes});
  matcher_.report_reservation(index);
}

// A queue that becomes empty is erased in its next turn.
void BookJobs::on_channel_closed(GatewayId gateway_id) {
  for (auto& [account_index, queue] : queues_) {
    if (accounts_.read_account(account_index).owner == gateway_id) {
      std::erase_if(queue.jobs, [](const Job& job) { return job.kind == Job::Kind::kAnswer; });
      queue = {.jobs = std::move(queue.jobs)};
    }
    for (Job& job : queue.jobs) {
      if (job.kind == Job::Kind::kFence && job.fence.gateway_id == gateway_id) {
        job.fence.expects_reply = false;
      }
    }
  }
}

void BookJobs::settle_order(OrderIndex index) {
  const Order& order = orders_.read_order(index);
  const auto entry = queues_.find(order.account_index);
  if (index == kNoOrder || entry == queues_.end()) {
    return;
  }
  Queue& queue = entry->second;
  if (index == queue.next_index) {
    restate_next_order(queue);
  } else if (queue.next_index != kNoOrder && order.order_reference <= queue.last_reference &&
             order.order_reference > orders_.read_order(queue.next_index).order_reference &&
             queue.settled_references.emplace(order.order_reference, true).second) {
    early_count_.add();
    restate_order(index);
  }
  const auto cancel = std::ranges::find_if(
      queue.jobs, [&](const Job& job) { return order.order_reference <= job.last_reference; });
  if (cancel != queue.jobs.end()) {
    early_count_.add();
    matcher_.cancel_order(index, cancel->reason);
  }
}

void BookJobs::settle_makers(const Order& taker, ExecutionPolicy policy,
                             SelfTradePrevention prevention) {
  const PriceLevels& levels = orders_.get_levels();
  if (!levels.has_instrument(taker.instrument_id)) {
    return;
  }
  const OrderIndex best_index =
      levels.find_best_order(PriceLevels::get_book_index(taker.instrument_id, !is_buy(taker.side)));
  steps_.run_step([this, taker, policy, prevention, next_index = best_index,
                   missing_quantity = std::int64_t{taker.open_quantity}]() mutable {
    const Order& maker = orders_.read_order(next_index);
    const bool is_beyond_limit =
        !policy.is_market() &&
        (is_buy(taker.side) ? maker.price > taker.price : maker.price < taker.price);
    if (next_index == kNoOrder || is_beyond_limit) {
      return true;
    }
    const OrderIndex index = std::exchange(
        next_index, orders_.get_levels().find_next_order(orders_.get_node(next_index)));
    settle_order(index);
    const Order& settled = orders_.read_order(index);  // A free slot has no open quantity.
    maker_count_ += settled.open_quantity > 0 ? 1 : 0;
    if (settled.account_index != taker.account_index ||
        prevention != SelfTradePrevention::kCancelOldest) {
      missing_quantity -= settled.open_quantity;
    }
    return missing_quantity <= 0;
  });
}

// The gateway reads other accounts' responses after the page, so little may be unconfirmed there.
void BookJobs::run_page(LogTime time, bool is_urgent) {
  if (queues_.empty()) {
    return;
  }
  page_count_.add();
  const auto entry = queues_.upper_bound(page_account_index_);
  page_account_index_ = (entry == queues_.end() ? queues_.begin() : entry)->first;
  const GatewayId owner = accounts_.read_account(page_account_index_).owner;
  const auto unconfirmed_count = static_cast<std::int64_t>(
      owner == kNoGateway
          ? 0
          : channels_.get_channel(make_gateway_node(owner)).state.outbound.get_count());
  const std::int64_t free_count = std::int64_t{page_size_} * 3 / 2 - unconfirmed_count;
  const std::int64_t due_count = (time - std::exchange(page_time_, time)) / kMaxTimePerOrder;
  std::int64_t count = std::clamp<std::int64_t>(std::max(free_count, due_count), 1, page_size_);
  if (is_urgent &&
      std::ranges::any_of(queues_.at(page_account_index_).jobs, &Job::is_desk_cancel)) {
    count = kUrgentPageFactor * page_size_;
  }
  steps_.add_step([this, account_index = page_account_index_, count]() mutable {
    return !advance_jobs(account_index) || --count == 0;
  });
}

void BookJobs::finish_jobs(AccountIndex account_index) {
  steps_.add_step([this, account_index] { return !advance_jobs(account_index); });
}

void BookJobs::finish_all_jobs() {
  if (!queues_.empty()) {
    steps_.add_step([this] { return queues_.empty() || !advance_jobs(queues_.begin()->first); });
  }
}

void BookJobs::clear() {
  queues_.clear();
  desk_cancel_count_ = 0;
  page_account_index_ = 0;
  page_time_ = {};
  channels_.set_continuous_timer(false);
}

void BookJobs::save_state(CheckpointWriter& checkpoint) const {
  save_fields(checkpoint, queues_, desk_cancel_count_, page_account_index_, page_time_);
}

void BookJobs::load_state(Bytes& checkpoint) {
  load_fields(checkpoint, queues_, desk_cancel_count_, page_account_index_, page_time_);
  channels_.set_continuous_timer(!queues_.empty());
}

void BookJobs::Queue::save_state(CheckpointWriter& checkpoint) const {
  save_fields(checkpoint, last_reference, next_index, settled_references, jobs);
}

void BookJobs::Queue::load_state(Bytes& checkpoint) {
  load_fields(checkpoint, last_reference, next_index, settled_references, jobs);
}

BookJobs::Queue& BookJobs::get_queue(AccountIndex account_index) {
  KESTREL_ASSERT(crosses_.is_empty(), "account index {} gets a job during a cross", account_index);
  channels_.set_continuous_timer(true);
  return queues_[account_index];
}

std::uint64_t BookJobs::get_last_reference(AccountIndex account_index) const {
  const OrderIndex index = orders_.get_account_orders(account_index).list.get_last();
  return index == kNoOrder ? 0 : orders_.read_order(index).order_reference;
}

bool BookJobs::advance_jobs(AccountIndex account_index) {
  const auto entry = queues_.find(account_index);
  if (entry == queues_.end()) {
    return false;
  }
  Queue& queue = entry->second;
  if (queue.next_index != kNoOrder) {
    restate_next_order(queue);
    return true;
  }
  if (queue.last_reference != 0) {
    const EngineAccount& account = accounts_.read_account(account_index);
    channels_.send_message(make_gateway_node(account.owner),
                           RestatementEnd{.account_id = account.account_id,
                                          .epoch = accounts_.read_control(account_index).epoch});
    queue = {.jobs = std::move(queue.jobs)};
  } else if (!queue.jobs.empty()) {
    const Job job = queue.jobs.front();
    if (cancel_next_order(account_index, job)) {
      return true;
    }
    queue.jobs.erase(queue.jobs.begin());
    end_job(account_index, job);
  }
  erase_finished_queue(account_index);
  return true;
}

void BookJobs::restate_next_order(Queue& queue) {
  restate_order(queue.next_index);
  std::uint64_t reference = 0;
  do {
    queue.next_index = orders_.get_node(queue.next_index).account_links.next;
    reference = orders_.read_order(queue.next_index).order_reference;
  } while (queue.next_index != kNoOrder && queue.settled_references.erase(reference) > 0);
  if (reference > queue.last_reference) {
    queue.next_index = kNoOrder;
  }
  orders_.prefetch_order(orders_.get_node(queue.next_index).account_links.next);
}

bool BookJobs::cancel_next_order(AccountIndex account_index, const Job& job) {
  const OrderIndex index = orders_.get_account_orders(account_index).list.get_first();
  if (index == kNoOrder || orders_.read_order(index).order_reference > job.last_reference) {
    return false;
  }
  const OrderIndex next_index = orders_.get_node(index).account_links.next;
  orders_.prefetch_order(next_index);
  orders_.prefetch_removal(orders_.get_node(next_index));
  matcher_.cancel_order(index, job.reason);
  return true;
}

void BookJobs::end_job(AccountIndex account_index, const Job& job) {
  if (job.kind == Job::Kind::kFence) {
    handlers_.on_fence_due(account_index, job.fence);
  } else if (job.kind == Job::Kind::kAnswer) {
    responses_.write_mass_cancel_progress(accounts_.read_account(account_index), job.order_id,
                                          MassCancelProgress::kFinished);
  } else if (job.is_desk_cancel() && --desk_cancel_count_ == 0) {
    handlers_.on_desk_cancels_finished();
  }
}

// The checkpoint omits an empty instance, so all of its state is reset.
void BookJobs::erase_finished_queue(AccountIndex account_index) {
  if (const Queue& queue = queues_.at(account_index);
      queue.last_reference == 0 && queue.jobs.empty()) {
    queues_.erase(account_index);
  }
  if (queues_.empty()) {
    clear();
  }
}

}  // namespace kestrel

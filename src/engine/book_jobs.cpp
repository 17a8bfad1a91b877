#include "engine/book_jobs.h"

#include <algorithm>
#include <ranges>

#include "core/checkpoint_section.h"

namespace kestrel {
namespace {

/// A job advances by one order in this time even if its gateway confirms nothing.
constexpr Duration kMaxTimePerOrder = 10us;
constexpr std::int64_t kUrgentPageFactor = 16;
/// The commit's latency bounds the rate of pages, and a command times out after 30 s. So from this
/// age on, the pages of the risk desk's cancels double each second, up to kUrgentPageFactor.
constexpr Duration kPageGrowthAge = 4s;
constexpr std::size_t kMaxJobCount = 512;  // Of an account, with the answers.
/// Between two pages. The orders outside a band are the best ones, so one taker would reach all.
constexpr std::uint32_t kMaxCanceledMakerCount = BookJobs::kPageSize;

/// Moves `next_index` to the account's next order through `last_reference` that is not among
/// `settled_references`. A request can remove any order that it has settled, so none may be next.
void advance_position(const OrderStore& orders, std::uint64_t last_reference,
                      OrderIndex& next_index, std::map<std::uint64_t, Flag>& settled_references) {
  std::uint64_t reference = 0;
  do {
    next_index = orders.get_node(next_index).account_links.next;
    reference = orders.read_order(next_index).order_reference;
  } while (next_index != kNoOrder && settled_references.erase(reference) > 0);
  if (reference > last_reference) {
    next_index = kNoOrder;
  }
  orders.prefetch_order(orders.get_node(next_index).account_links.next);
}

/// Records that the order at `index` is settled. Returns false if it already was, or needs not be.
bool pass_order(const OrderStore& orders, OrderIndex index, std::uint64_t last_reference,
                OrderIndex& next_index, std::map<std::uint64_t, Flag>& settled_references) {
  if (index == next_index) {
    advance_position(orders, last_reference, next_index, settled_references);
    return true;
  }
  const std::uint64_t reference = orders.read_order(index).order_reference;
  return next_index != kNoOrder && reference <= last_reference &&
         reference > orders.read_order(next_index).order_reference &&
         settled_references.emplace(reference, true).second;
}

}  // namespace

BookJobs::BookJobs(Metrics& metrics, const EngineAccountTable& accounts, const OrderStore& orders,
                   Matcher& matcher, const CrossExecutor& crosses, ResponseWriter& responses,
                   ChannelTable& channels, StepQueue& steps,
                   const std::uint64_t& last_order_reference, Handlers handlers)
    : accounts_{accounts},
      orders_{orders},
      matcher_{matcher},
      crosses_{crosses},
      responses_{responses},
      channels_{channels},
      steps_{steps},
      last_order_reference_{last_order_reference},
      handlers_{std::move(handlers)},
      page_count_{metrics.add_counter("engine_book_pages_total",
                                      "Pages in which large books were restated or canceled")},
      early_count_{metrics.add_counter("engine_orders_settled_early_total",
                                       "Orders that a request reached before their page")} {}

bool BookJobs::has_cancels(AccountIndex account_index) const {
  const auto entry = queues_.find(account_index);
  return entry != queues_.end() && std::ranges::any_of(entry->second.jobs, &Job::is_cancel);
}

bool BookJobs::has_max_job_count(AccountIndex account_index) const {
  const auto entry = queues_.find(account_index);
  return entry != queues_.end() && entry->second.jobs.size() >= kMaxJobCount;
}

bool BookJobs::has_large_book(AccountIndex account_index) const {
  return orders_.get_account_orders(account_index).count > page_size_ &&
         rule_version_ >= RuleVersion::kRelease040 && crosses_.is_empty();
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

void BookJobs::add_cancel(AccountIndex account_index, CancelReason reason, OrderFilter filter) {
  Job job{.kind = Job::Kind::kCancel,
          .reason = reason,
          .instrument_job_number = instrument_job_number_,
          .last_reference = get_last_reference(account_index)};
  if (!filter.selects_all()) {
    job.kind = Job::Kind::kFilteredCancel;
    job.operand = std::bit_cast<std::uint32_t>(filter);
  }
  get_queue(account_index).jobs.push_back(job);
  desk_cancel_count_ += job.is_desk_cancel() ? 1 : 0;
}

void BookJobs::cancel_instrument_orders(InstrumentId instrument_id, InstrumentJobs::Job job) {
  job.number = ++instrument_job_number_;
  job.last_reference = last_order_reference_;
  instrument_jobs_.add_job(instrument_id, job);
  steps_.add_step([this, instrument_id] {
    if (!pages_selections() || immediate_count_ > 0) {
      const bool has_order = advance_instrument_jobs(instrument_id);
      immediate_count_ -= has_order && immediate_count_ > 0 ? 1 : 0;
      return !has_order;
    }
    channels_.set_continuous_timer(true);
    if (instrument_jobs_.find_next_order(instrument_id) == kNoOrder) {
      clear_if_finished();
    }
    return true;
  });
}

void BookJobs::settle_account(AccountIndex account_index) {
  if (instrument_jobs_.is_empty()) {
    return;
  }
  if (has_large_book(account_index)) {
    constexpr OrderFilter kNoOrders{.side = Side{'?'}};  // The scan alone settles them.
    if (!has_max_job_count(account_index)) {
      return add_cancel(account_index, CancelReason::kSystem, kNoOrders);
    }
    finish_jobs(account_index);
  }
  steps_.add_action([this, account_index] {
    steps_.add_step(
        [this, index = orders_.get_account_orders(account_index).list.get_first()]() mutable {
          if (index != kNoOrder) {
            settle_order(std::exchange(index, orders_.get_node(index).account_links.next));
          }
          return index == kNoOrder;
        });
  });
}

void BookJobs::add_answer(AccountIndex account_index, const MassCancelRequest& request) {
  queues_.at(account_index)
      .jobs.push_back({.kind = Job::Kind::kAnswer, .operand = to_underlying(request.order_id)});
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
  if (index == kNoOrder) {
    return;
  }
  const Order& order = orders_.read_order(index);
  if (const auto entry = queues_.find(order.account_index); entry != queues_.end()) {
    Queue& queue = entry->second;
    if (index == queue.next_index) {
      restate_next_order(queue);
    } else if (pass_order(orders_, index, queue.last_reference, queue.next_index,
                          queue.settled_references)) {
      early_count_.add();
      restate_order(index);
    }
  }
  early_count_.add(apply_cancels(index) ? 1 : 0);
}

// The earliest job gives the reason.
bool BookJobs::apply_cancels(OrderIndex index) {
  const Order& order = orders_.read_order(index);
  const InstrumentJobs::Job* const instrument_job = instrument_jobs_.visit_order(index);
  std::optional<CancelReason> reason;
  if (instrument_job != nullptr) {
    reason = instrument_job->reason;
  }
  if (const auto entry = queues_.find(order.account_index); entry != queues_.end()) {
    if (const auto scan = scans_.find(order.account_index); scan != scans_.end()) {
      pass_order(orders_, index, scan->second.last_reference, scan->second.next_index,
                 entry->second.settled_references);
    }
    const std::vector<Job>& jobs = entry->second.jobs;
    const auto job = std::ranges::find_if(
        jobs, [&](const Job& candidate) { return candidate.is_selected(order); });
    if (job != jobs.end() &&
        (instrument_job == nullptr ||
         static_cast<std::int16_t>(instrument_job->number - job->instrument_job_number) > 0)) {
      reason = job->reason;
    }
  }
  if (reason) {
    matcher_.cancel_order(index, *reason);
  }
  return reason.has_value();
}

void BookJobs::finish_side_cancels(AccountIndex account_index) {
  const auto entry = queues_.find(account_index);
  if (entry != queues_.end() && std::ranges::any_of(entry->second.jobs, [](const Job& job) {
        const Side side = job.get_filter().side;
        return job.is_filtered() && side != Side{} && !is_buy(side);
      })) {
    finish_jobs(account_index);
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
    if (canceled_maker_count_ >= kMaxCanceledMakerCount &&
        instrument_jobs_.has_jobs(taker.instrument_id)) {
      return has_unsettled_maker_ = true;
    }
    const OrderIndex index = std::exchange(
        next_index, orders_.get_levels().find_next_order(orders_.get_node(next_index)));
    settle_order(index);
    const Order& settled = orders_.read_order(index);  // A free slot has no open quantity.
    maker_count_ += settled.open_quantity > 0 ? 1 : 0;
    canceled_maker_count_ +=
        settled.open_quantity == 0 && instrument_jobs_.has_jobs(taker.instrument_id) ? 1 : 0;
    if (settled.account_index != taker.account_index ||
        prevention != SelfTradePrevention::kCancelOldest) {
      missing_quantity -= settled.open_quantity;
    }
    return missing_quantity <= 0;
  });
}

void BookJobs::run_page(LogTime time, bool is_urgent) {
  if (is_empty()) {
    return;
  }
  page_count_.add();
  canceled_maker_count_ = 0;
  const std::int64_t due_count = (time - std::exchange(page_time_, time)) / kMaxTimePerOrder;
  const std::int64_t desk_page_size = update_desk_page_size(time);
  if (!queues_.empty()) {
    run_account_page(due_count, desk_page_size, is_urgent);
  }
  if (!instrument_jobs_.is_empty()) {
    run_instrument_page(due_count, desk_page_size);
  }
}

std::int64_t BookJobs::update_desk_page_size(LogTime time) {
  if (rule_version_ < RuleVersion::kRelease041 ||
      (!has_desk_cancels() && instrument_jobs_.is_empty())) {
    desk_start_time_ = LogTime::max();
    return page_size_;
  }
  desk_start_time_ = std::min(desk_start_time_, time);
  std::int64_t factor = 1;
  for (Duration age = kPageGrowthAge; age <= time - desk_start_time_ && factor < kUrgentPageFactor;
       age += 1s) {
    factor *= 2;
  }
  return factor * page_size_;
}

// The gateway reads other accounts' responses after the page, so little may be unconfirmed there.
std::int64_t BookJobs::get_free_count(AccountIndex account_index, std::int64_t page_size) const {
  const GatewayId owner = accounts_.read_account(account_index).owner;
  const auto unconfirmed_count = static_cast<std::int64_t>(
      owner == kNoGateway
          ? 0
          : channels_.get_channel(make_gateway_node(owner)).state.outbound.get_count());
  return page_size * 3 / 2 - unconfirmed_count;
}

void BookJobs::run_account_page(std::int64_t due_count, std::int64_t desk_page_size,
                                bool is_urgent) {
  const auto entry = queues_.upper_bound(page_account_index_);
  page_account_index_ = (entry == queues_.end() ? queues_.begin() : entry)->first;
  const bool has_desk_cancel =
      std::ranges::any_of(queues_.at(page_account_index_).jobs, &Job::is_desk_cancel);
  const std::int64_t page_size = has_desk_cancel ? desk_page_size : page_size_;
  std::int64_t count = std::clamp<std::int64_t>(
      std::max(get_free_count(page_account_index_, page_size), due_count), 1, page_size);
  if (is_urgent && has_desk_cancel) {
    count = kUrgentPageFactor * page_size_;
  }
  steps_.add_step([this, account_index = page_account_index_, count]() mutable {
    return !advance_jobs(account_index) || --count == 0;
  });
}

// The page ends at the first order whose gateway is behind. The instruments take turns.
void BookJobs::run_instrument_page(std::int64_t due_count, std::int64_t page_size) {
  steps_.add_step([this, due_count, page_size, instrument_id = page_instrument_id_,
                   count = std::int64_t{0}]() mutable {
    if (instrument_jobs_.is_empty()) {
      return true;
    }
    instrument_id = instrument_jobs_.find_instrument(instrument_id);
    const OrderIndex index = instrument_jobs_.find_next_order(instrument_id);
    if (index == kNoOrder) {
      clear_if_finished();
      return false;
    }
    if (count >= page_size ||
        (count >= std::max<std::int64_t>(due_count, 1) &&
         get_free_count(orders_.read_order(index).account_index, page_size) <= 0)) {
      page_instrument_id_ = static_cast<InstrumentId>(to_underlying(instrument_id) + 1);
      return true;
    }
    ++count;
    settle_order(index);
    return false;
  });
}

bool BookJobs::advance_instrument_jobs(InstrumentId instrument_id) {
  const OrderIndex index = instrument_jobs_.find_next_order(instrument_id);
  if (index == kNoOrder) {
    clear_if_finished();
    return false;
  }
  settle_order(index);
  return true;
}

void BookJobs::finish_jobs(AccountIndex account_index) {
  steps_.add_step([this, account_index] { return !advance_jobs(account_index); });
}

void BookJobs::finish_instrument_jobs(InstrumentId instrument_id) {
  steps_.add_step([this, instrument_id] { return !advance_instrument_jobs(instrument_id); });
}

void BookJobs::finish_account_jobs() {
  if (!queues_.empty()) {
    steps_.add_step([this] { return queues_.empty() || !advance_jobs(queues_.begin()->first); });
  }
}

void BookJobs::finish_all_jobs() {
  if (!instrument_jobs_.is_empty()) {
    steps_.add_step([this] {
      advance_instrument_jobs(instrument_jobs_.find_instrument({}));
      return instrument_jobs_.is_empty();
    });
  }
  finish_account_jobs();
}

void BookJobs::clear() {
  queues_.clear();
  desk_cancel_count_ = 0;
  page_account_index_ = 0;
  page_time_ = {};
  instrument_jobs_.clear();
  scans_.clear();
  page_instrument_id_ = {};
  instrument_job_number_ = 0;
  canceled_maker_count_ = 0;
  desk_start_time_ = LogTime::max();
  channels_.set_continuous_timer(false);
}

void BookJobs::save_selections(CheckpointWriter& checkpoint) const {
  if (!is_empty() && pages_selections()) {
    save_section(checkpoint, SectionTag::kInstrumentJobs, instrument_jobs_, scans_,
                 page_instrument_id_, instrument_job_number_, canceled_maker_count_,
                 desk_start_time_);
  }
}

void BookJobs::load_selections(Bytes& checkpoint) {
  std::ignore = try_load_section(checkpoint, SectionTag::kInstrumentJobs, instrument_jobs_, scans_,
                                 page_instrument_id_, instrument_job_number_, canceled_maker_count_,
                                 desk_start_time_);
  channels_.set_continuous_timer(!is_empty());
}

void BookJobs::save_state(CheckpointWriter& checkpoint) const {
  save_fields(checkpoint, queues_, desk_cancel_count_, page_account_index_, page_time_);
}

void BookJobs::load_state(Bytes& checkpoint) {
  clear();
  load_fields(checkpoint, queues_, desk_cancel_count_, page_account_index_, page_time_);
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
    if (job.is_filtered() ? scan_next_order(account_index, queue)
                          : cancel_next_order(account_index, job)) {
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
  advance_position(orders_, queue.last_reference, queue.next_index, queue.settled_references);
}

bool BookJobs::cancel_next_order(AccountIndex account_index, const Job& job) {
  const OrderIndex index = orders_.get_account_orders(account_index).list.get_first();
  if (index == kNoOrder || orders_.read_order(index).order_reference > job.last_reference) {
    return false;
  }
  const OrderIndex next_index = orders_.get_node(index).account_links.next;
  orders_.prefetch_order(next_index);
  orders_.prefetch_removal(orders_.get_node(next_index));
  return apply_cancels(index);
}

bool BookJobs::scan_next_order(AccountIndex account_index, Queue& queue) {
  if (queue.jobs.front().last_reference == 0) {
    return false;  // It has no order, or an earlier job's scan has covered it.
  }
  const auto [entry, is_new] = scans_.try_emplace(account_index);
  Scan& scan = entry->second;
  if (is_new) {
    scan.next_index = orders_.get_account_orders(account_index).list.get_first();
    for (Job& job : queue.jobs) {
      if (job.is_filtered()) {
        job.kind = Job::Kind::kScannedCancel;
        scan.last_reference = std::max(scan.last_reference, job.last_reference);
      }
    }
  }
  if (const OrderIndex index = scan.next_index;
      index != kNoOrder && orders_.read_order(index).order_reference <= scan.last_reference) {
    apply_cancels(index);
    return true;
  }
  scans_.erase(entry);
  queue.settled_references.clear();
  for (Job& job : queue.jobs) {
    job.last_reference = job.kind == Job::Kind::kScannedCancel ? 0 : job.last_reference;
  }
  return false;
}

void BookJobs::end_job(AccountIndex account_index, const Job& job) {
  if (job.kind == Job::Kind::kFence) {
    handlers_.on_fence_due(account_index, job.fence);
  } else if (job.kind == Job::Kind::kAnswer) {
    responses_.write_mass_cancel_progress(accounts_.read_account(account_index),
                                          OrderId{job.operand}, MassCancelProgress::kFinished);
  } else if (job.is_desk_cancel() && --desk_cancel_count_ == 0) {
    handlers_.on_desk_cancels_finished();
  }
}

void BookJobs::erase_finished_queue(AccountIndex account_index) {
  if (const Queue& queue = queues_.at(account_index);
      queue.last_reference == 0 && queue.jobs.empty()) {
    queues_.erase(account_index);
  }
  clear_if_finished();
}

// The checkpoint omits an empty instance, so all of its state is reset.
void BookJobs::clear_if_finished() {
  if (is_empty()) {
    clear();
  }
}

}  // namespace kestrel

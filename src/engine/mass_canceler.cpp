#include "engine/mass_canceler.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>

namespace kestrel {
namespace {

constexpr std::size_t kMinSummarizedOrderCount = 16;
constexpr AccountIndex kSkippedAccountsPerUnit = 16;
constexpr std::array kSides{Side::kBuy, Side::kSell, Side::kSellShort, Side::kSellShortExempt};

}  // namespace

void MassCanceler::cancel_orders(AccountIndex account_index, Filter filter, CancelReason reason) {
  if (filter.selects_all() &&
      (jobs_.has_jobs(account_index) || jobs_.has_large_book(account_index))) {
    return jobs_.add_cancel(account_index, reason);
  }
  if (jobs_.pages_selections() ? jobs_.has_max_job_count(account_index)
                               : jobs_.has_jobs(account_index)) {
    jobs_.finish_jobs(account_index);
    return steps_.add_action([=, this] { cancel_orders(account_index, filter, reason); });
  }
  if (filter.instrument_id == kNoInstrument ? crosses_.is_empty()
                                            : !crosses_.has_cross(filter.instrument_id)) {
    return cancel_settled_orders(account_index, filter, reason);
  }
  crosses_.settle_account(account_index,
                          [filter](const Order& order) { return filter.is_selected(order); });
  steps_.add_action([=, this] { cancel_settled_orders(account_index, filter, reason); });
}

void MassCanceler::cancel_settled_orders(AccountIndex account_index, Filter filter,
                                         CancelReason reason) {
  const AccountOrders& account_orders = orders_.get_account_orders(account_index);
  const bool may_get_job = jobs_.pages_selections() && jobs_.has_large_book(account_index);
  if (filter.selects_all() || (account_orders.count < kMinSummarizedOrderCount && !may_get_job)) {
    return cancel_from_order(account_orders.list.get_first(), filter, reason);
  }
  drop_stale_summary(account_index);
  Summary& summary = summaries_[account_index];
  extend_summary(account_index, summary);
  if (may_get_job) {
    return cancel_or_add_job(account_index, summary, filter, reason);
  }
  cancel_candidates(account_index, summary, filter, reason);
}

// The choice depends only on the orders, although the summary differs between replicas.
void MassCanceler::cancel_or_add_job(AccountIndex account_index, Summary& summary, Filter filter,
                                     CancelReason reason) {
  steps_.add_step([=, this, &summary, indexes = boost::unordered_flat_set<OrderIndex>{}]() mutable {
    const bool exceeds_page = indexes.size() > jobs_.get_page_size();
    if (const auto candidate = exceeds_page ? std::nullopt : summary.take_candidate(filter)) {
      if (const OrderIndex index = find_order(account_index, *candidate, filter);
          index != kNoOrder) {
        indexes.insert(index);
      }
      return false;
    }
    for (const OrderIndex index : indexes) {
      summary.add_order(orders_.read_order(index));
    }
    if (exceeds_page) {
      jobs_.add_cancel(account_index, reason, filter);
    } else {
      cancel_candidates(account_index, summary, filter, reason);
    }
    return true;
  });
}

OrderIndex MassCanceler::find_order(AccountIndex account_index, Candidate candidate,
                                    Filter filter) const {
  const OrderIndex index = orders_.get_ids().find_order(account_index, candidate.order_id);
  const Order& order = orders_.read_order(index);
  return order.order_reference == candidate.reference && filter.is_selected(order) ? index
                                                                                   : kNoOrder;
}

void MassCanceler::cancel_accounts(std::function<bool(AccountIndex)> is_selected,
                                   CancelReason reason) {
  steps_.add_step(
      [this, is_selected = std::move(is_selected), reason, index = AccountIndex{0}]() mutable {
        const AccountIndex end =
            std::min(index + kSkippedAccountsPerUnit, accounts_.get_account_count());
        for (; index < end; ++index) {
          if (orders_.get_account_orders(index).count > 0 && is_selected(index)) {
            cancel_orders(index++, {}, reason);
            return false;
          }
        }
        return index == accounts_.get_account_count();
      });
}

void MassCanceler::cancel_after_break(AccountIndex account_index, const BreakCancel& cancel) {
  const std::int64_t change = matcher_.get_position_changes().finish_count(
      {.account_id = accounts_.read_account(account_index).account_id,
       .instrument_id = cancel.instrument_id,
       .match_number = cancel.match_number});
  if (cancel.step == BreakCancel::Step::kKeep) {
    return;
  }
  steps_.add_step([=, this, index = orders_.get_account_orders(account_index).list.get_first(),
                   free_quantity = std::max<std::int64_t>(
                       0, cancel.max_quantity + (cancel.is_buy ? -change : change))]() mutable {
    if (index == kNoOrder) {
      return true;
    }
    const OrderIndex next_index = orders_.get_node(index).account_links.next;
    jobs_.settle_order(index);
    const Order& order = orders_.read_order(std::exchange(index, next_index));
    if (is_buy(order.side) != cancel.is_buy || !Filter{cancel.instrument_id}.is_selected(order)) {
      return false;
    }
    if (order.open_quantity <= free_quantity) {  // A free slot has none.
      free_quantity -= order.open_quantity;
      return false;
    }
    for (const Side side : kSides) {
      if (is_buy(side) == cancel.is_buy) {
        steps_.add_action([=, this] {
          cancel_orders(account_index, {cancel.instrument_id, side}, CancelReason::kSupervisory);
        });
      }
    }
    return true;
  });
}

void MassCanceler::on_side_changed(const Order& order) {
  if (const auto entry = summaries_.find(order.account_index); entry != summaries_.end()) {
    entry->second.add_order(order);
    drop_stale_summary(order.account_index);
  }
}

void MassCanceler::extend_summary(AccountIndex account_index, Summary& summary) {
  const OrderIndex last_index = orders_.get_account_orders(account_index).list.get_last();
  const std::uint64_t covered_reference = summary.last_reference;
  summary.last_reference =
      std::max(covered_reference, orders_.read_order(last_index).order_reference);
  steps_.add_step([this, &summary, covered_reference, index = last_index]() mutable {
    if (index == kNoOrder || orders_.read_order(index).order_reference <= covered_reference) {
      return true;
    }
    summary.add_order(orders_.read_order(index));
    index = orders_.get_node(index).account_links.previous;
    return false;
  });
}

void MassCanceler::drop_stale_summary(AccountIndex account_index) {
  const std::size_t order_count = orders_.get_account_orders(account_index).count;
  if (const auto entry = summaries_.find(account_index);
      entry != summaries_.end() &&
      entry->second.candidate_count > 2 * order_count + kMinSummarizedOrderCount) {
    summaries_.erase(entry);
  }
}

void MassCanceler::cancel_candidates(AccountIndex account_index, Summary& summary, Filter filter,
                                     CancelReason reason) {
  steps_.add_step([=, this, &summary, heap = std::vector<Candidate>{}]() mutable {
    if (const auto candidate = summary.take_candidate(filter)) {
      heap.push_back(*candidate);
      std::ranges::push_heap(heap, std::greater{}, &Candidate::reference);
      return false;
    }
    if (heap.empty()) {
      return true;
    }
    const OrderIndex index = find_order(account_index, heap.front(), filter);
    if (index == kNoOrder || try_cancel_order(index, reason)) {
      std::ranges::pop_heap(heap, std::greater{}, &Candidate::reference);
      heap.pop_back();
    }
    return false;
  });
}

// Settling can free any order of the list, but a free slot keeps its links until the next request.
void MassCanceler::cancel_from_order(OrderIndex first_index, Filter filter, CancelReason reason) {
  if (first_index == kNoOrder) {
    return;
  }
  steps_.add_step([this, filter, reason, index = first_index]() mutable {
    const OrderIndex next_index = orders_.get_node(index).account_links.next;
    if (const Order& order = orders_.read_order(index);
        order.open_quantity > 0 && filter.is_selected(order)) {
      orders_.prefetch_order(next_index);
      orders_.prefetch_removal(orders_.get_node(next_index));
      if (!try_cancel_order(index, reason)) {
        return false;
      }
    }
    index = next_index;
    return index == kNoOrder;
  });
}

// Each cancel lowers the surplus of its cross, which can make the next order due.
bool MassCanceler::try_cancel_order(OrderIndex index, CancelReason reason) {
  if (crosses_.is_unsettled(index)) {
    crosses_.settle_order(index);
    return false;
  }
  if (!jobs_.is_empty()) [[unlikely]] {
    jobs_.settle_order(index);
    if (orders_.read_order(index).open_quantity == 0) {
      return true;
    }
  }
  crosses_.on_reduction(index, 0);
  matcher_.cancel_order(index, reason);
  return true;
}

void MassCanceler::Summary::add_order(const Order& order) {
  candidates[{order.side, order.instrument_id}].push_back({order.order_reference, order.order_id});
  ++candidate_count;
}

std::optional<MassCanceler::Candidate> MassCanceler::Summary::take_candidate(Filter filter) {
  const InstrumentId first_instrument_id =
      filter.instrument_id == kNoInstrument ? InstrumentId{} : filter.instrument_id;
  for (const Side side : kSides) {
    if (filter.side != Side{} && filter.side != side) {
      continue;
    }
    const auto entry = candidates.lower_bound({side, first_instrument_id});
    if (entry != candidates.end() && entry->first <= std::pair{side, filter.instrument_id}) {
      const Candidate candidate = entry->second.back();
      entry->second.pop_back();
      if (entry->second.empty()) {
        candidates.erase(entry);
      }
      --candidate_count;
      return candidate;
    }
  }
  return std::nullopt;
}

}  // namespace kestrel

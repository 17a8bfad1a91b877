#include "engine/mass_canceler.h"

#include <algorithm>

namespace kestrel {
namespace {

constexpr std::size_t kMinSummarizedOrderCount = 16;
constexpr AccountIndex kSkippedAccountsPerUnit = 16;

bool is_selected(const Order& order, MassCanceler::Filter filter) {
  return (filter.instrument_id == kNoInstrument || filter.instrument_id == order.instrument_id) &&
         (filter.side == Side{} || filter.side == order.side);
}

}  // namespace

void MassCanceler::cancel_orders(AccountIndex account_index, Filter filter, CancelReason reason) {
  if (filter.instrument_id == kNoInstrument && filter.side == Side{} &&
      (jobs_.has_jobs(account_index) || jobs_.has_large_book(account_index))) {
    return jobs_.add_cancel(account_index, reason);
  }
  if (jobs_.has_jobs(account_index)) {
    jobs_.finish_jobs(account_index);
    return steps_.add_action([=, this] { cancel_orders(account_index, filter, reason); });
  }
  if (filter.instrument_id == kNoInstrument ? crosses_.is_empty()
                                            : !crosses_.has_cross(filter.instrument_id)) {
    return cancel_settled_orders(account_index, filter, reason);
  }
  crosses_.settle_account(account_index,
                          [filter](const Order& order) { return is_selected(order, filter); });
  steps_.add_action([=, this] { cancel_settled_orders(account_index, filter, reason); });
}

void MassCanceler::cancel_settled_orders(AccountIndex account_index, Filter filter,
                                         CancelReason reason) {
  const AccountOrders& account_orders = orders_.get_account_orders(account_index);
  if ((filter.instrument_id == kNoInstrument && filter.side == Side{}) ||
      account_orders.count < kMinSummarizedOrderCount) {
    return cancel_from_order(account_orders.list.get_first(), filter, reason);
  }
  drop_stale_summary(account_index);
  Summary& summary = summaries_[account_index];
  extend_summary(account_index, summary);
  cancel_candidates(account_index, summary, filter, reason);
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

void MassCanceler::cancel_outside_band(const Instrument& instrument, CancelReason reason) {
  const auto is_outside = [instrument](const Order& order) {
    return order.flags.get_policy().is_market() ||
           (is_buy(order.side) ? order.price > instrument.upper_band
                               : order.price < instrument.lower_band);
  };
  cancel_best_orders(instrument.id, is_outside, reason);
}

void MassCanceler::cancel_instrument(InstrumentId instrument_id, CancelReason reason) {
  cancel_best_orders(instrument_id, [](const Order&) { return true; }, reason);
}

// Their lane also has the market orders without a cross, which stay.
void MassCanceler::cancel_auction_orders(InstrumentId instrument_id) {
  for (const bool is_bid : {true, false}) {
    const OrderIndex first_index = orders_.get_levels().find_best_order(
        PriceLevels::get_book_index(instrument_id, is_bid, BookLane::kAuctionOnly));
    if (first_index == kNoOrder) {
      continue;
    }
    steps_.add_step([this, next_index = first_index]() mutable {
      const OrderIndex index = std::exchange(
          next_index, orders_.get_levels().find_next_order(orders_.get_node(next_index)));
      if (orders_.read_order(index).flags.get_policy().get_cross() != CrossType::kNone) {
        cancel_order(index, CancelReason::kImmediateOrCancel);
      }
      return next_index == kNoOrder;
    });
  }
}

void MassCanceler::cancel_best_orders(InstrumentId instrument_id,
                                      std::function<bool(const Order&)> is_selected,
                                      CancelReason reason) {
  steps_.add_step([=, this, is_selected = std::move(is_selected)] {
    for (const BookLane lane : kBookLanes) {
      for (const bool is_bid : {true, false}) {
        const OrderIndex index = orders_.get_levels().find_best_order(
            PriceLevels::get_book_index(instrument_id, is_bid, lane));
        if (index != kNoOrder && is_selected(orders_.read_order(index))) {
          cancel_order(index, reason);
          return false;
        }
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
    const OrderIndex index = orders_.get_ids().find_order(account_index, heap.front().order_id);
    const Order& order = orders_.read_order(index);
    if (index == kNoOrder || order.order_reference != heap.front().reference ||
        !is_selected(order, filter) || try_cancel_order(index, reason)) {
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
        order.open_quantity > 0 && is_selected(order, filter)) {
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
  cancel_order(index, reason);
  return true;
}

void MassCanceler::cancel_order(OrderIndex index, CancelReason reason) {
  crosses_.on_reduction(index, 0);
  matcher_.cancel_order(index, reason);
}

void MassCanceler::Summary::add_order(const Order& order) {
  candidates[{order.side, order.instrument_id}].push_back({order.order_reference, order.order_id});
  ++candidate_count;
}

std::optional<MassCanceler::Candidate> MassCanceler::Summary::take_candidate(Filter filter) {
  const InstrumentId first_instrument_id =
      filter.instrument_id == kNoInstrument ? InstrumentId{} : filter.instrument_id;
  for (const Side side : {Side::kBuy, Side::kSell, Side::kSellShort, Side::kSellShortExempt}) {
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

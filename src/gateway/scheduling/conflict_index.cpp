#include "gateway/scheduling/conflict_index.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>

namespace kestrel::gateway {
namespace {

using State = HeldBookSide::State;

constexpr std::size_t kMaxIdleBucketCount = 256;
constexpr std::size_t kMaxScannedCount = 16;

HeldBookSide get_enter_side(const ClientRequest& enter) {
  return {State::kKnown, {enter.symbol, is_buy(enter.side)}};
}

HeldBookSide merge_sides(HeldBookSide left, HeldBookSide right) {
  if (left.state == State::kNone || right.state == State::kNone) {
    return left.state == State::kNone ? right : left;
  }
  return right.state == State::kKnown && left.side == right.side ? left
                                                                 : HeldBookSide{State::kAmbiguous};
}

/// A Modify can change an order among the sell sides, so a filter for one selects them all here.
boost::container::static_vector<BookSide, 2> list_selected_sides(const ClientRequest& mass_cancel) {
  boost::container::static_vector<BookSide, 2> sides;
  for (const bool is_bid : {true, false}) {
    if (mass_cancel.side == Side{} || is_buy(mass_cancel.side) == is_bid) {
      sides.push_back({mass_cancel.has_symbol ? mass_cancel.symbol : Symbol{}, is_bid});
    }
  }
  return sides;
}

}  // namespace

bool ConflictIndex::has_enter(const auto& predicate) const {
  return std::ranges::any_of(holds_.get_requests(), [&](const HeldRequest& held) {
    return held.request.type == RequestType::kEnter && predicate(held);
  });
}

void ConflictIndex::add_request(HeldRequest& held, std::optional<BookSide> original_side) {
  const ClientRequest& request = held.request;
  if (!is_indexed_ && request.type == RequestType::kEnter) {
    highest_order_id_ = std::max(highest_order_id_, request.order_id);
    held.book_side = get_enter_side(request);
    if (holds_.get_requests().size() > kMaxScannedCount) {
      index_enters();
    }
    return;
  }
  index_enters();
  if (request.type >= RequestType::kCancel) {
    OrderEntry& entry = orders_[request.order_id];
    (entry.reduction_count++ == 0
         ? entry.first_reduction_position
         : holds_.get_request(entry.last_reduction_position).next_reduction_position) =
        held.position;
    entry.last_reduction_position = held.position;
    return;
  }
  highest_order_id_ = std::max(highest_order_id_, request.order_id);
  if (request.type == RequestType::kMassCancel) {
    for (const BookSide& side : list_selected_sides(request)) {
      mass_cancels_.insert(side);
    }
  } else if (held.may_send_order()) {
    add_order_request(held, original_side);
  }
}

void ConflictIndex::remove_request(const HeldRequest& held) {
  if (!is_indexed_) {
    return;
  }
  const ClientRequest& request = held.request;
  if (request.type >= RequestType::kCancel) {
    OrderEntry& entry = orders_.at(request.order_id);
    --entry.reduction_count;
    entry.first_reduction_position = held.next_reduction_position;
    erase_unused_entry(request.order_id);
  } else if (request.type == RequestType::kMassCancel) {
    for (const BookSide& side : list_selected_sides(request)) {
      mass_cancels_.erase(mass_cancels_.lower_bound(side));
    }
  } else if (held.may_send_order()) {
    remove_order_request(held);
  }
}

// The requests of a queue that is not empty are added again, and a scan would find them early.
void ConflictIndex::clear() {
  highest_order_id_ = {};
  if (!std::exchange(is_indexed_, !holds_.get_requests().empty())) {
    return;
  }
  orders_.clear();
  if (orders_.bucket_count() > kMaxIdleBucketCount) {
    orders_.rehash(0);
  }
  prices_.clear();
  mass_cancels_.clear();
  ambiguous_count_ = 0;
}

bool ConflictIndex::has_conflict(OrderId order_id, BookSide side, Price price) const {
  return ambiguous_count_ > 0 || is_order_named(order_id) || has_mass_cancel(side) ||
         has_crossing_order(side, price);
}

bool ConflictIndex::is_order_named(OrderId order_id) const {
  if (!is_indexed_) {
    return has_enter([&](const HeldRequest& held) { return held.request.order_id == order_id; });
  }
  const auto entry = orders_.find(order_id);
  return entry != orders_.end() && entry->second.request_count > 0;
}

HeldRequest* ConflictIndex::find_first_reduction(OrderId order_id) const {
  if (!is_indexed_) {
    return nullptr;
  }
  const auto entry = orders_.find(order_id);
  return entry == orders_.end() || entry->second.reduction_count == 0
             ? nullptr
             : &holds_.get_request(entry->second.first_reduction_position);
}

bool ConflictIndex::is_mass_cancel_covered(const ClientRequest& request) const {
  return std::ranges::all_of(list_selected_sides(request),
                             [this](BookSide side) { return has_mass_cancel(side); });
}

std::vector<Symbol> ConflictIndex::list_selected_symbols(const ClientRequest& mass_cancel) {
  index_enters();
  std::vector<Symbol> symbols;
  const Symbol first_symbol = mass_cancel.has_symbol ? mass_cancel.symbol : Symbol{};
  for (auto entry = prices_.lower_bound({{first_symbol, false}, Price{}});
       entry != prices_.end() && (!mass_cancel.has_symbol || entry->first.symbol == first_symbol);
       entry = prices_.upper_bound({entry->first, Price{UINT32_MAX}})) {
    if (mass_cancel.side == Side{} || is_buy(mass_cancel.side) == entry->first.is_buy) {
      symbols.push_back(entry->first.symbol);
    }
  }
  return symbols;
}

void ConflictIndex::index_enters() {
  if (!std::exchange(is_indexed_, true)) {
    holds_.visit_requests([this](HeldRequest& held) {
      if (held.request.type == RequestType::kEnter) {
        add_order_request(held, std::nullopt);
      }
    });
  }
}

void ConflictIndex::add_order_request(HeldRequest& held, std::optional<BookSide> original_side) {
  const ClientRequest& request = held.request;
  held.book_side = get_enter_side(request);
  if (request.type == RequestType::kReplace) {
    OrderEntry& original = orders_[request.original_order_id];
    ++original.request_count;
    held.book_side =
        merge_sides(original.book_side,
                    original_side ? HeldBookSide{State::kKnown, *original_side} : HeldBookSide{});
  }
  OrderEntry& entry = orders_[request.order_id];
  ++entry.request_count;
  entry.book_side = merge_sides(entry.book_side, held.book_side);
  if (held.book_side.state == State::kKnown) {
    prices_.insert({held.book_side.side, held.get_limit_price()});
  }
  ambiguous_count_ += held.book_side.state == State::kAmbiguous ? 1 : 0;
}

void ConflictIndex::remove_order_request(const HeldRequest& held) {
  const ClientRequest& request = held.request;
  if (request.type == RequestType::kReplace) {
    --orders_.at(request.original_order_id).request_count;
    erase_unused_entry(request.original_order_id);
  }
  --orders_.at(request.order_id).request_count;
  erase_unused_entry(request.order_id);
  if (held.book_side.state == State::kKnown) {
    prices_.erase(prices_.lower_bound({held.book_side.side, held.get_limit_price()}));
  }
  ambiguous_count_ -= held.book_side.state == State::kAmbiguous ? 1 : 0;
}

void ConflictIndex::erase_unused_entry(OrderId order_id) {
  const auto entry = orders_.find(order_id);
  if (entry->second.request_count == 0 && entry->second.reduction_count == 0) {
    orders_.erase(entry);
  }
}

bool ConflictIndex::has_mass_cancel(BookSide side) const {
  return mass_cancels_.contains(side) || mass_cancels_.contains(BookSide{{}, side.is_buy});
}

bool ConflictIndex::has_crossing_order(BookSide side, Price price) const {
  const BookSide opposite{side.symbol, !side.is_buy};
  if (!is_indexed_) {
    return has_enter([&](const HeldRequest& held) {
      return held.book_side.side == opposite &&
             (side.is_buy ? held.get_limit_price() <= price : held.get_limit_price() >= price);
    });
  }
  const auto entry = prices_.lower_bound({opposite, side.is_buy ? Price{} : price});
  return entry != prices_.end() && entry->first == opposite &&
         (!side.is_buy || entry->second <= price);
}

}  // namespace kestrel::gateway

#include "client/market_book.h"

#include <algorithm>

namespace kestrel {

[[gnu::flatten]] bool MarketBook::apply_message(Bytes message) {
  bool is_applied = true;
  itch::visit_message(message, [&](const auto& fields) {
    is_applied = apply(fields);
    if (is_applied) {
      timestamp_ = fields.header.timestamp;
    }
  });
  return is_applied;
}

const BookInstrument* MarketBook::find_instrument(std::string_view symbol) const {
  const std::optional<Symbol> padded_symbol = pad_text<Symbol>(symbol);
  const auto entry = padded_symbol ? locates_.find(*padded_symbol) : locates_.end();
  return entry == locates_.end() ? nullptr : &instruments_[entry->second];
}

std::vector<BookOrder> MarketBook::list_orders() const {
  std::vector<BookOrder> orders;
  orders.reserve(orders_.get_size());
  visit_orders([&](const BookOrder& order) { orders.push_back(order); });
  std::ranges::sort(orders, {}, &BookOrder::id);
  return orders;
}

bool MarketBook::apply(const itch::SystemEvent& message) {
  system_codes_.push_back(message.code);
  return true;
}

[[gnu::noinline]] bool MarketBook::apply(const itch::Directory& message) {
  const std::uint16_t locate = message.header.locate;
  if (locate == 0) {
    return false;
  }
  instruments_.resize(std::max<std::size_t>(instruments_.size(), locate + 1));
  instruments_[locate].locate = locate;
  instruments_[locate].symbol = message.symbol;
  instruments_[locate].trades.set_capacity(BookInstrument::kMaxTradeCount);
  locates_[message.symbol] = locate;
  return true;
}

bool MarketBook::apply(const itch::TradingAction& message) {
  BookInstrument* const instrument = find_listed(message.header.locate);
  if (instrument != nullptr) {
    instrument->state = message.state;
    instrument->reason = message.reason;
  }
  return instrument != nullptr;
}

bool MarketBook::apply(const itch::AddOrder& message) {
  const BookOrder order{message.order_reference, Price{+message.price}, message.quantity,
                        message.header.locate, message.side == 'B'};
  if (!can_add(order)) {
    return false;
  }
  add_order(order);
  return true;
}

bool MarketBook::apply(const itch::OrderExecuted& message) {
  BookOrder* const order = find_reducible(message.order_reference, message.quantity);
  if (order != nullptr) {
    add_trade(order->locate, message, order->price);
    reduce_order(*order, message.quantity);
  }
  return order != nullptr;
}

bool MarketBook::apply(const itch::OrderExecutedWithPrice& message) {
  BookOrder* const order = find_reducible(message.order_reference, message.quantity);
  if (order != nullptr) {
    if (message.printable == 'Y') {
      add_trade(order->locate, message, Price{+message.price});
    }
    reduce_order(*order, message.quantity);
  }
  return order != nullptr;
}

bool MarketBook::apply(const itch::OrderCancel& message) {
  BookOrder* const order = find_reducible(message.order_reference, message.quantity);
  if (order != nullptr) {
    reduce_order(*order, message.quantity);
  }
  return order != nullptr;
}

bool MarketBook::apply(const itch::OrderDelete& message) {
  BookOrder* const order = orders_.find_order(message.order_reference);
  if (order != nullptr) {
    reduce_order(*order, order->quantity);
  }
  return order != nullptr;
}

bool MarketBook::apply(const itch::OrderReplace& message) {
  BookOrder* const original = orders_.find_order(message.original_reference);
  if (original == nullptr) {
    return false;
  }
  const BookOrder order{message.order_reference, Price{+message.price}, message.quantity,
                        original->locate, original->is_buy};
  if (!can_add(order)) {
    return false;
  }
  reduce_order(*original, original->quantity);
  add_order(order);
  return true;
}

bool MarketBook::apply(const itch::CrossTrade& message) {
  const bool is_listed = find_listed(message.header.locate) != nullptr;
  if (is_listed && message.quantity > 0) {
    add_trade(message.header.locate, message, Price{+message.price});
  }
  return is_listed;
}

[[gnu::noinline]] bool MarketBook::apply(const itch::BrokenTrade& message) {
  if (BookInstrument* const instrument = find_listed(message.header.locate)) {
    auto& trades = instrument->trades;
    const auto trade =
        std::ranges::find(trades, MatchNumber{+message.match_number}, &BookTrade::match_number);
    if (trade != trades.end() && !trade->is_auction) {
      trades.erase(trade);
    } else {
      instrument->unmatched_breaks.insert(MatchNumber{+message.match_number});
    }
  }
  return true;
}

BookInstrument* MarketBook::find_listed(std::uint16_t locate) {
  return locate < instruments_.size() && instruments_[locate].locate != 0 ? &instruments_[locate]
                                                                          : nullptr;
}

bool MarketBook::can_add(const BookOrder& order) {
  return order.id != 0 && order.quantity > 0 && find_listed(order.locate) != nullptr &&
         orders_.find_order(order.id) == nullptr;
}

BookOrder* MarketBook::find_reducible(std::uint64_t order_reference, Quantity quantity) {
  BookOrder* const order = orders_.find_order(order_reference);
  return order != nullptr && quantity <= order->quantity ? order : nullptr;
}

void MarketBook::add_order(const BookOrder& order) {
  orders_.insert_order(order);
  if (keeps_levels_) {
    change_level(order, order.quantity, 1);
  }
}

void MarketBook::reduce_order(BookOrder& order, Quantity quantity) {
  order.quantity -= quantity;
  if (keeps_levels_) {
    change_level(order, -std::int64_t{quantity}, order.quantity == 0 ? -1 : 0);
  }
  if (order.quantity == 0) {
    orders_.erase_order(order);
  }
}

[[gnu::noinline]] void MarketBook::change_level(const BookOrder& order, std::int64_t quantity,
                                                int order_count) {
  const auto change = [&](auto& levels) {
    const auto level = levels.try_emplace(order.price).first;
    level->second.quantity += quantity;
    level->second.order_count += order_count;
    if (level->second.order_count == 0) {
      levels.erase(level);
    }
  };
  BookInstrument& instrument = instruments_[order.locate];
  order.is_buy ? change(instrument.bids) : change(instrument.offers);
}

void MarketBook::add_trade(std::uint16_t locate, const auto& message, Price price) {
  instruments_[locate].trades.push_front(
      {MatchNumber{+message.match_number}, message.header.timestamp, message.quantity, price,
       std::same_as<decltype(message), const itch::CrossTrade&>});
}

}  // namespace kestrel

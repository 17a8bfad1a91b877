#pragma once

#include <boost/circular_buffer.hpp>
#include <map>
#include <set>
#include <string_view>
#include <vector>

#include "client/book_order_table.h"
#include "wire/itch.h"

namespace kestrel {

struct BookLevel {
  std::uint64_t quantity = 0;
  std::uint32_t order_count = 0;

  bool operator==(const BookLevel&) const = default;
};

struct BookTrade {
  MatchNumber match_number{};
  std::uint64_t timestamp = 0;  // Nanoseconds since midnight UTC.
  std::uint64_t quantity = 0;
  Price price{};
  /// It has an auction's total and last match number. The feed does not say how much of it a break
  /// voids, so no break removes it.
  bool is_auction = false;
};

struct BookInstrument {
  static constexpr std::size_t kMaxTradeCount = 32;

  std::uint16_t locate = 0;  // 0 if the feed has not listed it.
  Symbol symbol{};
  itch::TradingState state = itch::TradingState::kHalted;
  itch::Reason reason = itch::kNoReason;
  std::map<Price, BookLevel, std::greater<>> bids;  // The best first.
  std::map<Price, BookLevel> offers;
  boost::circular_buffer<BookTrade> trades;  // The newest first. A snapshot has none.
  std::set<MatchNumber> unmatched_breaks;    // They removed no trade, so an auction may have them.
};

/// The displayed orders of one engine's instruments, as its ITCH messages describe them.
class MarketBook {
 public:
  /// Without `keeps_levels`, `bids` and `offers` stay empty, and a message costs less.
  explicit MarketBook(bool keeps_levels = true) : keeps_levels_{keeps_levels} {}

  /// Returns false, and changes nothing, if `message` contradicts the book. Ignores an unknown
  /// type.
  [[nodiscard]] bool apply_message(Bytes message);
  /// Starts loading what apply_message will need.
  void prefetch_message(Bytes message) const {
    if (message.size() >= sizeof(itch::OrderDelete)) {  // Each message about an order starts so.
      orders_.prefetch_order(
          reinterpret_cast<const itch::OrderDelete*>(message.data())->order_reference);
    }
  }
  void clear() { *this = MarketBook{keeps_levels_}; }

  /// Returns null if the feed has not listed it. The result is valid until the next message.
  [[nodiscard]] const BookInstrument* find_instrument(std::string_view symbol) const;
  /// Indexed by locate, so it includes unlisted entries.
  [[nodiscard]] const std::vector<BookInstrument>& get_instruments() const { return instruments_; }
  [[nodiscard]] const BookOrder* find_order(std::uint64_t order_reference) const {
    return orders_.find_order(order_reference);
  }
  void visit_orders(auto&& visitor) const { orders_.visit_orders(visitor); }
  /// Returns them by ascending reference.
  [[nodiscard]] std::vector<BookOrder> list_orders() const;
  [[nodiscard]] std::size_t get_order_count() const { return orders_.get_size(); }
  [[nodiscard]] const std::vector<itch::SystemCode>& get_system_codes() const {
    return system_codes_;
  }
  [[nodiscard]] std::uint64_t get_timestamp() const { return timestamp_; }

 private:
  bool apply(const itch::SystemEvent& message);
  bool apply(const itch::Directory& message);
  bool apply(const itch::TradingAction& message);
  bool apply(const itch::AddOrder& message);
  bool apply(const itch::OrderExecuted& message);
  bool apply(const itch::OrderExecutedWithPrice& message);
  bool apply(const itch::OrderCancel& message);
  bool apply(const itch::OrderDelete& message);
  bool apply(const itch::OrderReplace& message);
  bool apply(const itch::CrossTrade& message);
  bool apply(const itch::BrokenTrade& message);
  static bool apply(const itch::Imbalance& /*message*/) { return true; }
  static bool apply(const itch::AuctionCollar& /*message*/) { return true; }

  [[nodiscard]] BookInstrument* find_listed(std::uint16_t locate);
  [[nodiscard]] bool can_add(const BookOrder& order);
  /// Returns null unless the order has at least `quantity`.
  [[nodiscard]] BookOrder* find_reducible(std::uint64_t order_reference, Quantity quantity);
  void add_order(const BookOrder& order);
  void reduce_order(BookOrder& order, Quantity quantity);
  void change_level(const BookOrder& order, std::int64_t quantity, int order_count);
  void add_trade(std::uint16_t locate, const auto& message, Price price);

  bool keeps_levels_;
  BookOrderTable orders_;
  std::vector<BookInstrument> instruments_;
  std::map<Symbol, std::uint16_t> locates_;
  std::vector<itch::SystemCode> system_codes_;
  itch::Timestamp timestamp_{};
};

}  // namespace kestrel

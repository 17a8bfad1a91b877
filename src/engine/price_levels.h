#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <bit>
#include <memory_resource>
#include <vector>

#include "core/money.h"
#include "core/prefetch.h"
#include "engine/order_node.h"

namespace kestrel {

/// Each instrument has a book of each kind.
enum class BookLane : std::uint8_t {
  kDisplayed,
  kHidden,       // Entered in a call. A remainder is displayed after the auction.
  kAuctionOnly,  // Entered in a call. A remainder is canceled.
  kOnClose,      // As kAuctionOnly, but entered at any time, and only for the closing auction.
};

inline constexpr std::array kBookLanes{BookLane::kDisplayed, BookLane::kHidden,
                                       BookLane::kAuctionOnly, BookLane::kOnClose};

/// Orders the resting orders of every book by price and time. The levels of 64 consecutive ticks
/// form a page with a bitmap, so finding a level or the best price needs no search. Only adding or
/// removing a page, or using one that its book has not cached, searches a tree.
class PriceLevels {
 public:
  /// A price on one side of an instrument.
  struct Key {
    std::uint32_t book_index = 0;
    std::uint32_t rank = 0;  // In ticks. A lower rank is a better price.

    /// Returns the same price on the other side.
    [[nodiscard]] Key get_opposite() const { return {book_index ^ 1, ~rank}; }
  };

  explicit PriceLevels(OrderNodes& nodes) : nodes_{nodes} { clear(); }

  /// Removes all orders and instruments.
  void clear();
  /// Adds the instrument if it is new. `tick_size` is positive, and never changes.
  void add_instrument(InstrumentId instrument_id, Price tick_size);

  [[nodiscard]] static std::uint32_t get_book_index(InstrumentId instrument_id, bool is_bid,
                                                    BookLane lane = BookLane::kDisplayed) {
    return 2 * (kBookLanes.size() * to_underlying(instrument_id) + to_underlying(lane)) + is_bid;
  }

  /// The instrument has been added, and `price` is a multiple of its tick size.
  [[nodiscard]] Key make_key(InstrumentId instrument_id, bool is_bid, Price price) const {
    const std::uint32_t book_index = get_book_index(instrument_id, is_bid);
    return {book_index,
            to_underlying(price) / books_[book_index].tick_size ^ -std::uint32_t{is_bid}};
  }

  /// Returns whether an order is priced at `limit` or better.
  [[nodiscard]] bool has_order_within(Key limit) const {
    const Page& page = pages_[books_[limit.book_index].best_page];
    return std::uint64_t{page.number} * kPageLength + page.get_best_offset() <= limit.rank;
  }

  /// Returns the order with the highest priority in the book, or kNoOrder.
  [[nodiscard]] OrderIndex find_best_order(std::uint32_t book_index) const {
    const Page& page = pages_[books_[book_index].best_page];
    return page.levels[page.get_best_offset()].get_first();
  }

  /// Returns the order that follows the resting order `node` in its book's priority, or kNoOrder.
  [[nodiscard]] OrderIndex find_next_order(const OrderNode& node) const {
    return node.level_links.next != kNoOrder ? node.level_links.next
                                             : find_order_behind(node.level_index);
  }

  /// Adds the order behind the others at `key`.
  void insert_order(OrderNode& node, OrderIndex index, Key key) {
    PageIndex& page_index = books_[key.book_index].cached_pages[get_cache_index(key)];
    if (const Page& page = pages_[page_index];
        page.number != key.rank / kPageLength || page.book_index != key.book_index) [[unlikely]] {
      page_index = find_or_add_page(key);
    }
    Page& page = pages_[page_index];
    const std::uint32_t offset = key.rank % kPageLength;
    node.level_index = page_index * kPageLength + offset;
    page.occupancy |= std::uint64_t{1} << offset;
    page.levels[offset].append_order(nodes_, node, index);
  }

  void erase_order(const OrderNode& node) {
    const LevelIndex level_index = node.level_index;
    Page& page = pages_[level_index / kPageLength];
    Level& level = page.levels[level_index % kPageLength];
    level.remove_order(nodes_, node);
    page.occupancy ^= std::uint64_t{level.get_first() == kNoOrder} << level_index % kPageLength;
    if (page.occupancy == 0) [[unlikely]] {
      remove_page(level_index / kPageLength);
    }
  }

  [[nodiscard]] bool has_instrument(InstrumentId instrument_id) const {
    return get_book_index(instrument_id, true) < books_.size();
  }

  /// Prefetches what find_best_order on the opposite side and insert_order will touch.
  void prefetch_insertion(Key key) const {
    prefetch_line(&pages_[books_[key.book_index ^ 1].best_page]);
    const Page& page = pages_[books_[key.book_index].cached_pages[get_cache_index(key)]];
    prefetch_line(&page);
    prefetch_line(&nodes_[page.levels[key.rank % kPageLength].get_last()]);
  }

  void prefetch_level(LevelIndex level_index) const {
    const Page& page = pages_[level_index / kPageLength];
    prefetch_line(&page);
    prefetch_line(&page.levels[level_index % kPageLength]);
  }

 private:
  using PageIndex = std::uint32_t;
  using Level = OrderList<&OrderNode::level_links>;

  static constexpr std::uint32_t kPageLength = 64;
  static constexpr std::uint32_t kCachedPageCount = 6;
  static constexpr std::uint32_t kNoPageNumber = UINT32_MAX;  // Its ranks exceed every Key::rank.
  static constexpr PageIndex kEmptyBookPage = 0;

  struct Page {
    std::uint64_t occupancy = 0;           // One bit for each level that has an order.
    std::uint32_t number = kNoPageNumber;  // Its ranks / kPageLength; kNoPageNumber while unused.
    std::uint32_t book_index = 0;          // While unused, the index of the next unused page.
    std::array<Level, kPageLength> levels{};

    [[nodiscard]] unsigned get_best_offset() const { return __builtin_ctzll(occupancy); }
  };

  /// One side of an instrument.
  struct alignas(32) Book {
    std::uint32_t tick_size = 1;
    PageIndex best_page = kEmptyBookPage;
    std::array<PageIndex, kCachedPageCount> cached_pages{};  // Direct-mapped; may be stale.
  };

  using PageKey = std::pair<std::uint32_t, std::uint32_t>;  // The book index and the page number.

  [[nodiscard]] static std::uint32_t get_cache_index(Key key) {
    return key.rank / kPageLength % kCachedPageCount;
  }

  [[nodiscard]] OrderIndex find_order_behind(LevelIndex level_index) const;
  PageIndex find_or_add_page(Key key);
  PageIndex allocate_page();
  void remove_page(PageIndex page_index);

  OrderNodes& nodes_;
  std::vector<Book> books_;
  StableVector<Page> pages_;
  PageIndex first_free_page_ = kEmptyBookPage;
  std::pmr::unsynchronized_pool_resource tree_memory_;
  absl::btree_map<PageKey, PageIndex, std::less<PageKey>,
                  std::pmr::polymorphic_allocator<std::pair<const PageKey, PageIndex>>>
      page_tree_{&tree_memory_};
};

}  // namespace kestrel

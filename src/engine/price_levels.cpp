#include "engine/price_levels.h"

#include <algorithm>

namespace kestrel {

void PriceLevels::clear() {
  books_.clear();
  first_free_page_ = kEmptyBookPage;
  page_tree_.clear();
  pages_.clear();
  pages_.push_back({.occupancy = 1});  // kEmptyBookPage.
}

void PriceLevels::add_instrument(InstrumentId instrument_id, Price tick_size) {
  const std::size_t book_index = get_book_index(instrument_id, false);
  books_.resize(std::max(books_.size(), book_index + 2 * kBookLanes.size()));
  books_[book_index].tick_size = to_underlying(tick_size);
  books_[book_index + 1].tick_size = to_underlying(tick_size);
}

OrderIndex PriceLevels::find_order_behind(LevelIndex level_index) const {
  const Page& page = pages_[level_index / kPageLength];
  if (const std::uint64_t later = page.occupancy & ~std::uint64_t{1} << level_index % kPageLength) {
    return page.levels[std::countr_zero(later)].get_first();
  }
  const auto next = page_tree_.upper_bound({page.book_index, page.number});
  if (next == page_tree_.end() || next->first.first != page.book_index) {
    return kNoOrder;
  }
  const Page& next_page = pages_[next->second];
  return next_page.levels[next_page.get_best_offset()].get_first();
}

PriceLevels::PageIndex PriceLevels::find_or_add_page(Key key) {
  const std::uint32_t number = key.rank / kPageLength;
  const auto [entry, is_new] = page_tree_.try_emplace({key.book_index, number});
  if (!is_new) {
    return entry->second;
  }
  const PageIndex page_index = entry->second = allocate_page();
  pages_[page_index].number = number;
  pages_[page_index].book_index = key.book_index;
  if (PageIndex& best_page = books_[key.book_index].best_page; number < pages_[best_page].number) {
    best_page = page_index;
  }
  return page_index;
}

PriceLevels::PageIndex PriceLevels::allocate_page() {
  if (first_free_page_ == kEmptyBookPage) {
    KESTREL_ASSERT(pages_.size() <= UINT32_MAX / kPageLength, "{} pages overflow a LevelIndex",
                   pages_.size());
    pages_.push_back({});
    return static_cast<PageIndex>(pages_.size() - 1);
  }
  return std::exchange(first_free_page_, pages_[first_free_page_].book_index);
}

void PriceLevels::remove_page(PageIndex page_index) {
  Page& page = pages_[page_index];
  const auto next = page_tree_.erase(page_tree_.find({page.book_index, page.number}));
  if (PageIndex& best_page = books_[page.book_index].best_page; best_page == page_index) {
    const bool has_next = next != page_tree_.end() && next->first.first == page.book_index;
    best_page = has_next ? next->second : kEmptyBookPage;
  }
  page.number = kNoPageNumber;
  page.book_index = std::exchange(first_free_page_, page_index);
}

}  // namespace kestrel

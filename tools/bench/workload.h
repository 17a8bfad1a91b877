#pragma once

#include "bench/request_source.h"
#include "bench/workload_shape.h"

namespace kestrel::bench {

/// The built-in workload of one load thread. Day orders rest on either side of a fixed middle
/// price, and IOC orders cross it. Every day order is tracked until it closes, and the number of
/// tracked orders is bounded, so the books cannot grow.
class Workload final : public RequestSource {
 public:
  /// `account_shares` holds each AccountSlot's fraction of the rate in `config`.
  Workload(const WorkloadConfig& config, std::span<const Instrument> instruments,
           std::span<const double> account_shares, std::uint64_t stream_index);

  void on_start(const OrderView& orders) override;
  [[nodiscard]] RunTime get_next_time() const override { return next_time_; }
  ScheduledRequest take_request(const OrderView& orders) override;

 private:
  struct Book {
    Symbol symbol{};
    std::uint32_t middle_price = 0;
    std::uint32_t tick_size = 0;
    std::uint32_t level_count = 0;  // On each side.
  };

  struct DayOrder {
    AccountSlot account_slot = 0;
    OrderId order_id{};
    OrderId original_order_id{};  // Of the last replace, if any.
    std::uint16_t book_index = 0;
    Side side = Side::kBuy;
    std::uint8_t quantity = 0;
  };

  [[nodiscard]] ScheduledRequest draw_request(const OrderView& orders);
  [[nodiscard]] ScheduledRequest draw_new_order(TimeInForce time_in_force, const OrderView& orders);
  [[nodiscard]] AccountSlot draw_account_slot(const OrderView& orders);
  /// Returns a uniformly distributed index of `day_orders_`.
  [[nodiscard]] std::size_t draw_day_order_index(const OrderView& orders);
  [[nodiscard]] ScheduledRequest draw_replace(DayOrder order);
  [[nodiscard]] Price draw_price(const Book& book, Side side, TimeInForce time_in_force);
  /// Removes a random order from `day_orders_`. Returns std::nullopt if that order has closed.
  [[nodiscard]] std::optional<DayOrder> remove_day_order(const OrderView& orders);
  [[nodiscard]] OrderId allocate_order_id(AccountSlot slot) {
    return OrderId{next_order_ids_[slot]++};
  }

  WorkloadShape shape_;
  Random random_;
  ArrivalSchedule schedule_;
  AliasTable account_table_;
  AliasTable book_table_;
  std::vector<Book> books_;
  std::vector<std::uint32_t> next_order_ids_;  // Indexed by AccountSlot.
  std::vector<DayOrder> day_orders_;
  std::size_t max_day_order_count_;
  DrawQueue<std::uint64_t>
      account_bits_;  // For account_table_, whose results enter account_slots_.
  DrawQueue<AccountSlot> account_slots_;
  DrawQueue<std::uint32_t> day_order_indexes_;  // Below max_day_order_count_.
  RunTime next_time_;
};

}  // namespace kestrel::bench

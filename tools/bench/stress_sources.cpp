#include "bench/stress_sources.h"

#include <algorithm>
#include <deque>
#include <functional>
#include <utility>

namespace kestrel::bench {
namespace {

/// Returns a price that no order of the standard workload reaches.
Price get_passive_price(const Instrument& instrument, Side side) {
  const std::uint32_t tick_size = to_underlying(instrument.tick_size);
  const std::uint32_t middle_price = to_underlying(get_middle_price(instrument));
  const std::uint32_t offset =
      (middle_price - to_underlying(instrument.lower_band)) / tick_size * tick_size / 2;
  const std::uint32_t rounded_offset = offset - offset % tick_size;
  return Price{is_buy(side) ? middle_price - rounded_offset : middle_price + rounded_offset};
}

/// Draws arrival times and accounts, and numbers each account's orders.
class StressSource : public RequestSource {
 public:
  StressSource(const WorkloadConfig& config, std::span<const Instrument> instruments,
               std::vector<StressAccount> accounts)
      : config_{config},
        instruments_{instruments.begin(), instruments.end()},
        accounts_{std::move(accounts)},
        random_{config.seed + 1, accounts_.front().index},
        schedule_{config.rates, accounts_.front().traffic_share * std::ssize(accounts_),
                  config.seed},
        next_time_{schedule_.draw_next_time(random_)} {}

  void on_start(const OrderView& orders) override {
    for (const StressAccount& account : accounts_) {
      next_order_ids_.push_back(to_underlying(orders.get_next_order_id(account.slot)));
    }
  }

  [[nodiscard]] RunTime get_next_time() const override { return next_time_; }

  ScheduledRequest take_request(const OrderView& orders) override {
    account_index_ = (account_index_ + 1) % accounts_.size();
    ScheduledRequest request = draw_request(orders);
    request.account_slot = get_account().slot;
    request.time = std::exchange(next_time_, draw_next_time(orders));
    return request;
  }

 protected:
  /// Returns the next request of get_account().
  virtual ScheduledRequest draw_request(const OrderView& orders) = 0;
  virtual RunTime draw_next_time(const OrderView& /*orders*/) {
    return schedule_.draw_next_time(random_);
  }

  [[nodiscard]] const StressAccount& get_account() const { return accounts_[account_index_]; }
  OrderId allocate_order_id() { return OrderId{next_order_ids_[account_index_]++}; }
  const Instrument& draw_instrument() {
    return instruments_[random_.draw_index(instruments_.size())];
  }

  ScheduledRequest make_passive_order(const Instrument& instrument, Side side, Quantity quantity) {
    return {.symbol = instrument.symbol,
            .order_id = allocate_order_id(),
            .price = get_passive_price(instrument, side),
            .quantity = quantity,
            .side = side};
  }

  WorkloadConfig config_;
  std::vector<Instrument> instruments_;
  std::vector<StressAccount> accounts_;
  std::size_t account_index_ = 0;
  Random random_;
  ArrivalSchedule schedule_;
  RunTime next_time_;

 private:
  std::vector<std::uint32_t> next_order_ids_;
};

/// Market makers whose balance funds 95% of their quotes. They renew the oldest quote with a
/// replace, or with a cancel and an order for another instrument, without waiting for answers.
class QuoteSource final : public StressSource {
 public:
  using StressSource::StressSource;

 private:
  static constexpr Duration kQuoteLifetime = 2ms;
  static constexpr double kRequestsPerRenewal = 1.5;
  static constexpr double kFundedShare = 0.95;

  struct Quote {
    ScheduledRequest order;
    OrderId original_order_id{};  // Stays open if the replace was rejected.
  };

  ScheduledRequest draw_request(const OrderView& orders) override {
    std::deque<Quote>& quotes = quotes_[account_index_];
    if (quotes.size() < quote_count_) {
      return enter_quote(quotes);
    }
    Quote quote = quotes.front();
    quotes.pop_front();
    const auto is_open = [&](OrderId order_id) {
      return order_id != OrderId{} && !orders.is_order_closed(get_account().slot, order_id);
    };
    if (!is_open(quote.order.order_id)) {
      quote.order.order_id = std::exchange(quote.original_order_id, OrderId{});
    }
    if (!is_open(quote.order.order_id)) {
      return enter_quote(quotes);
    }
    // Until a replace is answered, either order can be the one that rests.
    if (is_open(quote.original_order_id)) {
      quotes.push_front({quote.order});
      quotes.front().order.order_id = quote.original_order_id;
    } else if (random_.draw_index(2) == 0) {
      return replace_quote(quotes, quote.order);
    }
    return {.order_id = quote.order.order_id, .action = Action::kCancel};
  }

  ScheduledRequest enter_quote(std::deque<Quote>& quotes) {
    const Side side = random_.draw_index(2) == 0 ? Side::kBuy : Side::kSell;
    ScheduledRequest order = make_passive_order(draw_instrument(), side, 0);
    order.quantity = draw_quantity(order.price);
    return quotes.emplace_back(order).order;
  }

  ScheduledRequest replace_quote(std::deque<Quote>& quotes, ScheduledRequest order) {
    order.original_order_id = std::exchange(order.order_id, allocate_order_id());
    order.quantity = draw_quantity(order.price);
    order.action = Action::kReplace;
    return quotes.emplace_back(order, order.original_order_id).order;
  }

  Quantity draw_quantity(Price price) {
    const double mean_notional = static_cast<double>(get_account().balance.units) / kFundedShare /
                                 static_cast<double>(quote_count_);
    const double quantity =
        mean_notional * (0.75 + random_.draw_fraction() / 2) / to_underlying(price);
    return static_cast<Quantity>(std::clamp<double>(quantity, 1, kMaxQuantity));
  }

  std::size_t quote_count_ = std::max<std::size_t>(
      2, static_cast<std::size_t>(config_.rates.rate* accounts_.front().traffic_share /
                                  kRequestsPerRenewal * to_seconds(kQuoteLifetime)));
  std::vector<std::deque<Quote>> quotes_{accounts_.size()};
};

/// Accounts that each rest orders for 2 s.
class LargeBookSource final : public StressSource {
 public:
  using StressSource::StressSource;

 private:
  ScheduledRequest draw_request(const OrderView& /*orders*/) override {
    if (remaining_order_count_ > 0) {
      --remaining_order_count_;
      return make_passive_order(draw_instrument(), Side::kBuy, 1);
    }
    account_index_ = event_index_++;
    if (get_account().index == kMassCancelingAccountIndex) {
      return {.order_id = allocate_order_id(), .action = Action::kMassCancel};
    }
    return {.action = Action::kMove};
  }

  RunTime draw_next_time(const OrderView& orders) override {
    if (remaining_order_count_ > 0) {
      return StressSource::draw_next_time(orders);
    }
    const bool has_event =
        event_index_ < accounts_.size() && accounts_[event_index_].index <= kMovingAccountIndex;
    return has_event ? std::max(next_time_,
                                get_large_book_event_time(config_, accounts_[event_index_].index))
                     : kNever;
  }

  std::size_t remaining_order_count_ =
      accounts_.size() *
      (1 + static_cast<std::size_t>(2 * config_.rates.rate * config_.shape.stress.traffic_share) /
               config_.shape.stress.account_count);
  std::size_t event_index_ = 0;
};

/// Each account rests the orders of 1/150 s of the whole load, 20,000 at 3M orders/s, in an
/// instrument of its own, and then buys them all with one order.
class SweepSource final : public StressSource {
 public:
  SweepSource(const WorkloadConfig& config, std::span<const Instrument> instruments,
              std::vector<StressAccount> accounts)
      : StressSource{config, instruments, std::move(accounts)} {
    std::erase_if(instruments_, std::not_fn(is_swept));
    for (std::size_t index = 0; index < accounts_.size(); ++index) {
      books_.push_back({.target_count = 1 + random_.draw_index(fill_count_)});  // Staggers them.
    }
  }

 private:
  struct Book {
    Quantity order_count = 0;
    Quantity target_count = 0;
  };

  ScheduledRequest draw_request(const OrderView& /*orders*/) override {
    Book& book = books_[account_index_];
    const Instrument& instrument = instruments_[get_account().index % instruments_.size()];
    ScheduledRequest order = make_passive_order(instrument, Side::kSell, 1);
    if (++book.order_count > book.target_count) {
      order.side = Side::kBuy;
      order.quantity = std::exchange(book, {0, fill_count_}).target_count;
      order.time_in_force = TimeInForce::kImmediateOrCancel;
    }
    return order;
  }

  Quantity fill_count_ = static_cast<Quantity>(std::min(1 + config_.rates.rate / 150, 20'000.0));
  std::vector<Book> books_;
};

/// Sends orders that do not trade, as fast as its connection takes them.
class FloodSource final : public StressSource {
 public:
  using StressSource::StressSource;

 private:
  ScheduledRequest draw_request(const OrderView& /*orders*/) override {
    ScheduledRequest order = make_passive_order(draw_instrument(), Side::kBuy, 1);
    order.time_in_force = TimeInForce::kImmediateOrCancel;
    return order;
  }

  RunTime draw_next_time(const OrderView& orders) override {
    return orders.has_backlog() ? orders.get_run_time() + 100us
                                : std::max(next_time_, orders.get_run_time() - 1us);
  }
};

class MergedSource final : public RequestSource {
 public:
  explicit MergedSource(std::vector<std::unique_ptr<RequestSource>> sources)
      : sources_{std::move(sources)} {
    select_next_source();
  }

  void on_start(const OrderView& orders) override {
    for (const auto& source : sources_) {
      source->on_start(orders);
    }
  }

  [[nodiscard]] RunTime get_next_time() const override { return next_source_->get_next_time(); }

  ScheduledRequest take_request(const OrderView& orders) override {
    const ScheduledRequest request = next_source_->take_request(orders);
    select_next_source();
    return request;
  }

 private:
  void select_next_source() {
    next_source_ = std::ranges::min_element(sources_, {}, &RequestSource::get_next_time)->get();
  }

  std::vector<std::unique_ptr<RequestSource>> sources_;
  RequestSource* next_source_ = nullptr;
};

}  // namespace

RunTime get_large_book_event_time(const WorkloadConfig& config, std::size_t index) {
  return config.end_time * static_cast<int>(5 + index) / 8;
}

std::unique_ptr<RequestSource> make_stress_source(StressKind kind, const WorkloadConfig& config,
                                                  std::span<const Instrument> instruments,
                                                  std::vector<StressAccount> accounts) {
  switch (kind) {
    case StressKind::kQuotes:
      return std::make_unique<QuoteSource>(config, instruments, std::move(accounts));
    case StressKind::kLargeBooks:
      return std::make_unique<LargeBookSource>(config, instruments, std::move(accounts));
    case StressKind::kSweeps:
      return std::make_unique<SweepSource>(config, instruments, std::move(accounts));
    default:
      return std::make_unique<FloodSource>(config, instruments, std::move(accounts));
  }
}

std::unique_ptr<RequestSource> merge_sources(std::vector<std::unique_ptr<RequestSource>> sources) {
  return sources.size() == 1 ? std::move(sources.front())
                             : std::make_unique<MergedSource>(std::move(sources));
}

}  // namespace kestrel::bench

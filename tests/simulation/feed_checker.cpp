#include "simulation/feed_checker.h"

#include "engine/book_orders.h"

namespace kestrel::simulation {

void FeedChecker::observe_engine(Engine& engine) {
  const FeedPosition position = engine.get_feed().get_next_position();
  if (position <= end_ || engine.has_unfinished_command()) {
    return;
  }
  end_ = position;
  books_[{get_session(position.day_number), position.message_number}] = list_book_orders(engine);
}

void FeedChecker::observe_packet(Bytes packet) {
  const Checks& checks = environment_.checks;
  checks.require(packet.size() <= kMaxFeedPacketSize, Check::kFeed, "a packet has {} bytes",
                 packet.size());
  const MoldHeader header = consume_value<MoldHeader>(packet).value();
  for (std::uint64_t number = header.message_number; !packet.empty(); ++number) {
    const Bytes message = consume_block(packet);
    const auto [entry, is_new] =
        messages_.try_emplace({header.session, number}, message.begin(), message.end());
    checks.require(std::ranges::equal(entry->second, message), Check::kFeed,
                   "message {} of session {} has changed", number, trim_text(header.session));
    environment_.coverage["sim_feed_repeated_messages"] += is_new ? 0 : 1;
  }
}

void FeedChecker::check_book(const FeedSession& session, std::uint64_t next_number,
                             const MarketBook& book) {
  if (const auto entry = books_.find({session, next_number}); entry != books_.end()) {
    environment_.checks.require(
        book.list_orders() == entry->second, Check::kFeed,
        "before message {} of session {}, a subscriber's {} orders differ from the engine's {}",
        next_number, trim_text(session), book.get_order_count(), entry->second.size());
    ++environment_.coverage["sim_feed_compared_books"];
  }
}

void FeedChecker::check_trade(const BookTrade& trade) const {
  const auto is_side = [&](const TrueExecution& execution) {
    return execution.match_number == trade.match_number && execution.quantity == trade.quantity &&
           execution.price == to_underlying(trade.price);
  };
  environment_.checks.require(
      std::ranges::any_of(
          truth_.accounts,
          [&](const auto& entry) { return std::ranges::any_of(entry.second.executions, is_side); }),
      Check::kFeed, "the feed has match {} of {} at {}, which no account has", trade.match_number,
      trade.quantity, trade.price);
  ++environment_.coverage["sim_feed_compared_trades"];
}

FeedSession FeedChecker::get_session(std::uint64_t day_number) const {
  return make_feed_session(environment_.scenario.genesis.generation, day_number, engine_id_);
}

}  // namespace kestrel::simulation

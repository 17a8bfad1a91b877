#pragma once

#include <map>

#include "client/market_book.h"
#include "engine/engine.h"
#include "simulation/ground_truth.h"
#include "wire/feed_packets.h"

namespace kestrel::simulation {

/// Compares what one engine's replicas send, and the books of its subscribers, with the engine.
class FeedChecker {
 public:
  FeedChecker(const GroundTruth& truth, EngineId engine_id)
      : truth_{truth}, engine_id_{engine_id} {}

  /// Takes any replica's engine after each step.
  void observe_engine(Engine& engine);
  /// Takes each live packet and each reply. A number must always stand for the same message.
  void observe_packet(Bytes packet);
  /// `book` is a subscriber's, which lacks the messages from `next_number` on.
  void check_book(const FeedSession& session, std::uint64_t next_number, const MarketBook& book);
  /// `trade` is what a subscriber has made of an OrderExecuted.
  void check_trade(const BookTrade& trade) const;

  /// Returns the position of the replica that is furthest.
  [[nodiscard]] FeedPosition get_end() const { return end_; }
  [[nodiscard]] FeedSession get_session(std::uint64_t day_number) const;

 private:
  using Key = std::pair<FeedSession, std::uint64_t>;

  const GroundTruth& truth_;
  Environment& environment_ = truth_.environment;
  EngineId engine_id_;
  std::map<Key, ByteBuffer> messages_;
  std::map<Key, std::vector<BookOrder>> books_;  // The engine's, before the message of that key.
  FeedPosition end_;
};

}  // namespace kestrel::simulation

#pragma once

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>
#include <vector>

#include "wire/sequencer_messages.h"

namespace kestrel {

/// Accounts are Zipf-distributed with exponent 1, in a random order.
inline std::vector<Trade> generate_trades(std::uint32_t account_count) {
  std::mt19937_64 random{std::random_device{}()};
  std::vector<std::uint32_t> account_ids(account_count);
  std::iota(account_ids.begin(), account_ids.end(), 0);
  std::ranges::shuffle(account_ids, random);
  const auto draw_party = [&](std::uint64_t price) {
    const double rank = std::pow(account_count, std::uniform_real_distribution{}(random));
    return TradeParty{AccountId{account_ids[static_cast<std::size_t>(rank) - 1]},
                      OrderId(random() % 1'000'000), Price(price + random() % 10'000)};
  };
  std::vector<Trade> trades(2'000'000);
  for (Trade& trade : trades) {
    const std::uint64_t price = 1 + random() % 1'000'000;
    const bool is_maker_buying = random() % 2 == 0;
    trade = {.maker_side = is_maker_buying ? Side::kBuy : Side::kSell,
             .taker_side = is_maker_buying ? Side::kSell : Side::kBuy,
             .instrument_id = InstrumentId(random() % 6000),
             .quantity = static_cast<Quantity>(1 + random() % 1000),
             .price = Price(price),
             .maker = draw_party(price),
             .taker = draw_party(price)};
  }
  return trades;
}

/// Makes `trade` the engine's match `number`, within a millisecond after `time`.
inline void stamp_trade(Trade& trade, EngineId engine_id, std::uint64_t number, WallTime time) {
  trade.match_number = MatchNumber{std::uint64_t{to_underlying(engine_id)} << 56 | number};
  trade.time = time + Duration{number * 977 % 1'000'000};
}

}  // namespace kestrel

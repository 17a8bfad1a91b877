#pragma once

#include "admin/api/call.h"

namespace kestrel::admin {

/// The feed has an auction as one trade, and a break without its quantity. This subtracts breaks
/// from such rows, with the terms that the trade journal has.
class AuctionBreaks {
 public:
  explicit AuctionBreaks(Call& call) : call_{call} {}

  /// `trades` are a feed's rows, the newest first. Keeps at most `max_count`, and removes an
  /// auction of which nothing remains. A row that has lost shares gets `broken_quantity`. Its
  /// `quantity` is null if the journal does not supply every break within the limits of one query.
  void correct_trades(Json& trades, std::size_t max_count = SIZE_MAX);

 private:
  static constexpr int kMaxSearchCount = 128;

  [[nodiscard]] std::optional<std::uint64_t> fetch_broken_quantity(const Json& trade);

  Call& call_;
  int search_count_ = 0;
};

}  // namespace kestrel::admin

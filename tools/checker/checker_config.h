#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/reference_data.h"
#include "wire/stream_messages.h"

namespace kestrel::history {

inline constexpr std::size_t kDefaultRetainedTradeCount = 1 << 22;

struct AccountConfig {
  AccountId id{};
  std::uint16_t shard_index = 0;             // The shard that gets all of the account's sessions.
  Flag has_automatic_cancels = false;        // Self-trade prevention or cancel-on-disconnect is on.
  ExposureMode mode = ExposureMode::kGross;  // At genesis.
  Money balance;                             // At genesis.
  Money filled;                              // At genesis.
};

struct CheckerConfig {
  std::size_t shard_count = 1;
  std::size_t engine_count = 0;
  /// An account that is not listed belongs to shard `id % shard_count`.
  std::vector<AccountConfig> accounts;
  /// At genesis. An account that is not listed has all engines.
  std::vector<EngineSetChange> engine_sets;
  /// The listings, limits and firms at genesis, as events with sequence 0.
  std::vector<StreamEvent> genesis_events;
  /// The first stream event to be fed is `start_sequence` + 1.
  Sequence start_sequence{};
  /// If false, each account's first balance answer replaces its genesis amounts, so clients should
  /// query each balance before they trade.
  bool starts_at_genesis = true;
  bool has_stream = true;       // Without it, P1, P3 and wrong refusals are mostly unchecked.
  bool has_engine_logs = true;  // Without them, P2 and P4 are mostly unchecked.
  /// Clients outside this history trade other accounts, and may go on after on_quiescence.
  bool has_other_clients = false;
  /// Of all shards together, at most. It bounds how far the stream may lead a gateway's answer.
  std::size_t retained_trade_count = kDefaultRetainedTradeCount;
  /// What LogFeeder fetches from another host. It must select every account of this history.
  AccountFilter fetched_accounts;
};

/// Returns the narrowest filter that selects all of `account_ids`, which must not be empty.
[[nodiscard]] AccountFilter make_account_filter(std::span<const AccountId> account_ids);

/// Returns the config for a new cluster, with one shard and all sources.
[[nodiscard]] CheckerConfig make_checker_config(const Genesis& genesis, std::size_t engine_count);

}  // namespace kestrel::history

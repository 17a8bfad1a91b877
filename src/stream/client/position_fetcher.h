#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "core/node_context.h"
#include "stream/account_shards.h"
#include "stream/client/request_window.h"
#include "stream/client/retry_timer.h"
#include "stream/execution_totals.h"

namespace kestrel {

/// An account's executions of the day, through its event `last_sequence`.
struct PositionSnapshot {
  Sequence last_sequence{};
  ExecutionTotals totals;
};

/// Fetches accounts' positions from the account services of their shards, other than this node.
class PositionFetcher {
 public:
  /// Gets std::nullopt once if no service supplies the snapshot promptly. The query then continues
  /// at longer intervals. May start and cancel queries.
  using SnapshotHandler = std::function<void(std::optional<PositionSnapshot>)>;

  explicit PositionFetcher(const NodeContext& context);

  /// Returns whether every node's release has these messages.
  [[nodiscard]] bool is_supported() const;
  /// The account has no query. `on_snapshot` runs in a later on_reply or on_poll.
  void start_query(AccountId account_id, SnapshotHandler on_snapshot);
  /// Does nothing if the query has ended.
  void cancel_query(AccountId account_id);
  /// Asks the services to keep the account's positions. The message can be lost.
  void subscribe_account(AccountId account_id, Sequence day_start);
  [[nodiscard]] std::span<const NodeId> get_services(std::uint32_t shard) const {
    return services_[shard];
  }

  /// Handles a kPositionReply.
  void on_reply(const Datagram& datagram, MonotonicTime now);
  void on_poll(MonotonicTime now);
  [[nodiscard]] bool is_idle() const { return queries_.empty() && subscriptions_.empty(); }
  /// Returns whether some query's handler has yet to run.
  [[nodiscard]] bool has_prompt_queries() const { return prompt_count_ > 0; }

 private:
  struct Query {
    SnapshotHandler on_snapshot;
    PositionSnapshot snapshot;  // The parts so far, of any attempts.
    std::size_t first_service_index = 0;
    std::size_t attempt_count = 0;
    bool is_prompt = true;
  };

  void send_requests(MonotonicTime now);
  void send_subscriptions();

  NodeContext context_;
  AccountShards shards_;
  std::vector<std::vector<NodeId>> services_;   // By shard.
  std::vector<std::size_t> preferred_indexes_;  // Likewise: the last that supplied a snapshot.
  std::map<AccountId, Query> queries_;
  std::size_t prompt_count_ = 0;
  RequestWindow<AccountId> requests_{32};
  RetryTimer timer_{5ms};
  std::map<std::uint32_t, std::vector<AccountId>> subscriptions_;  // Unsent, by shard.
  Sequence day_start_{};                                           // Of the newest subscription.
  std::vector<PositionEntry> reply_entries_;
  Metric& snapshot_count_;
  Metric& malformed_count_;
};

}  // namespace kestrel

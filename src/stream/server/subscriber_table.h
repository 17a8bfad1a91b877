#pragma once

#include <map>

#include "core/node_context.h"
#include "stream/account_shards.h"
#include "stream/running_timer.h"
#include "wire/stream_messages.h"

namespace kestrel {

/// The latest StatusRequest of each gateway and account service. Its times exclude this process's
/// own pauses.
class SubscriberTable {
 public:
  /// A subscriber renews its request well within this time.
  static constexpr Duration kSubscriptionTimeout = 3s;
  /// An account service that is silent this long no longer holds back the retention limit, if two
  /// others have ledgers that it can copy.
  static constexpr Duration kReleaseTimeout = 10min;

  struct Subscriber {
    StatusRequest request;
    Duration arrival_time{};
  };

  explicit SubscriberTable(const ClusterConfig& config) : shards_{config} {}

  void add_request(NodeId source, const StatusRequest& request) {
    subscribers_[source] = {request, timer_.get_elapsed()};
  }
  void on_poll(MonotonicTime now) { timer_.advance(now); }

  [[nodiscard]] bool is_subscribed(NodeId node_id) const {
    const auto entry = subscribers_.find(node_id);
    return entry != subscribers_.end() &&
           timer_.get_elapsed() - entry->second.arrival_time < kSubscriptionTimeout;
  }
  /// Calls `visit(node_id)` for each subscriber that is presumably running.
  void visit_subscribers(auto&& visit) const {
    for (const auto& [node_id, subscriber] : subscribers_) {
      if (is_subscribed(node_id)) {
        visit(node_id);
      }
    }
  }
  /// Returns the sequence through which the account services need no event.
  [[nodiscard]] Sequence get_released_sequence() const;

 private:
  [[nodiscard]] Sequence get_released_sequence(std::uint32_t shard) const;

  AccountShards shards_;
  std::map<NodeId, Subscriber> subscribers_;
  RunningTimer timer_{2s};
};

}  // namespace kestrel

#pragma once

#include <array>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "stream/server/stream_lane.h"
#include "stream/server/subscriber_table.h"
#include "stream/server/trade_store.h"

namespace kestrel {

/// Sends the live trade stream. A full datagram leaves at once, a partly filled one when the link
/// is ready, and a heartbeat after heartbeat_interval.
///
/// A new leader first asks the subscribers what they have, and publishes from the lowest recent
/// answer: one copy of what its predecessor did not send costs less than a repair for each gateway.
/// For the same reason it repeats the last few milliseconds if an answer is late.
class StreamPublisher {
 public:
  /// How long a new leader waits for the subscribers' answers.
  static constexpr Duration kAnswerTimeout = 2ms;

  StreamPublisher(const NodeContext& context, const TradeStore& store,
                  const SubscriberTable& subscribers);

  void on_status_request(NodeId source, const StatusRequest& request);
  /// `view` is the one that this replica leads, also while no backup confirms that; otherwise 0.
  void on_poll(MonotonicTime now, bool is_leader, std::uint64_t view);
  /// Repeats the last poll, if the unsent events fill half of the store's memory.
  void send_backlog();

  [[nodiscard]] bool has_deferred_work() const { return has_deferred_work_; }
  [[nodiscard]] MonotonicTime get_next_deadline() const;

 private:
  void ask_subscribers(MonotonicTime now);
  void restart_stream(Sequence after);
  [[nodiscard]] EventSpan find_events(SequenceRange range) const;
  void publish_whole_stream(Sequence last, MonotonicTime now);
  void push_to_services(std::size_t max_count);
  void send_heartbeat(MonotonicTime now);
  void send_mold_packet(Sequence after, EventSpan events, MonotonicTime now);
  void push_range(NodeId service, SequenceRange range, EventSpan events);
  void publish_partitions(Sequence last, MonotonicTime now);
  /// Calls `task(lane, transport)` in that lane.
  void run_in_lane(std::size_t lane_index, auto task);

  NodeContext context_;
  const TradeStore& store_;
  const SubscriberTable& subscribers_;
  bool is_partitioned_;
  std::size_t mold_capacity_;
  std::size_t burst_event_count_;
  bool is_leader_ = false;
  std::optional<std::uint64_t> view_;  // In which it has started publishing.
  Sequence inherited_sequence_{};      // The stream's end before this replica led.
  bool has_deferred_work_ = false;
  std::set<NodeId> awaited_subscribers_;
  std::optional<MonotonicTime> answer_deadline_;  // Set until a new leader starts publishing.
  MonotonicTime poll_time_;
  Sequence polled_sequence_{};
  Sequence sent_sequence_{};  // With partitions, sent or queued.
  MonotonicTime heartbeat_time_;
  ByteBuffer packet_;
  std::array<std::shared_ptr<StreamLane>, kSendLaneCount> lanes_;
  std::set<GatewayId> added_gateway_ids_;
  std::uint64_t lane_packet_count_ = 0;     // That `packet_count_` includes.
  std::vector<Sequence> pushed_sequences_;  // By account service; kMaxSequence without a push.
  AccountShards shards_;
  Metric& packet_count_;
  Metric& lag_gauge_;
};

}  // namespace kestrel

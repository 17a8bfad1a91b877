#pragma once

#include "core/node_context.h"
#include "simulation/commit_observer.h"
#include "simulation/simulated_feed.h"

namespace kestrel::simulation {

/// An EngineNode or a SequencerNode whose commits are observed before any output arrives anywhere.
template <typename ReplicaNode>
class ObservedReplica final : public Node {
 public:
  ObservedReplica(const NodeContext& context, Disk& disk, CommitObserver& observer)
      : node_{context, disk}, disk_{disk}, node_id_{context.node_id}, observer_{observer} {
    if constexpr (requires { node_.set_slice_size(1); }) {
      // Differs among the replicas and their restarts, which must still agree.
      node_.set_slice_size(1 << context.nonce % 6);
    }
  }

  /// For an engine, before its first poll.
  void attach_feed(SimulatedFeed& feed, const NodeContext& context, Poller& poller) {
    feed_process_.emplace(feed, context, node_, poller);
  }

  [[nodiscard]] ReplicaNode& get_node() { return node_; }

  void on_datagram(const Datagram& datagram, ClockReading now) override {
    node_.on_datagram(datagram, now);
  }
  void on_poll(ClockReading now) override { node_.on_poll(now); }
  bool has_deferred_work() const override { return node_.has_deferred_work(); }
  void on_stop() override { node_.on_stop(); }

  void on_flush(ClockReading now) override {
    node_.on_flush(now);
    if (feed_process_) {
      feed_process_->run_step(now);
    }
    if (!node_.get_replica().is_open()) {
      return;
    }
    observer_.observe_log(node_id_, node_.get_replica().get_log(), cursor_);
    if constexpr (requires { node_.get_stream_server(); }) {
      observer_.observe_stream(node_.get_stream_server(), disk_, cursor_);
      if (node_.get_replica().is_leader()) {
        observer_.set_trading_blocked(node_.get_replica().is_blocked());
      }
      if (const std::uint64_t index = node_.get_replica().get_applied_index();
          std::exchange(observed_index_, index) != index) {
        observer_.observe_kill_audit_rows(node_.get_sequencer().get_admin_processor());
      }
    }
  }

 private:
  ReplicaNode node_;
  std::optional<FeedProcess> feed_process_;
  Disk& disk_;
  NodeId node_id_;
  CommitObserver& observer_;
  CommitObserver::Cursor cursor_;
  std::uint64_t observed_index_ = 0;
};

}  // namespace kestrel::simulation

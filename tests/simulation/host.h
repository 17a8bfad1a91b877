#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "core/node_context.h"
#include "core/version_state.h"
#include "simulation/network.h"
#include "simulation/poller.h"
#include "support/memory_disk.h"

namespace kestrel::simulation {

/// One simulated machine: a disk, clocks and a socket buffer, and at most one node process.
class Host final : private Transport {
 public:
  using NodeFactory = std::function<std::unique_ptr<Node>(Host&, const NodeContext&)>;

  Host(Environment& environment, Network& network, NodeId node_id, NodeFactory factory);

  void start_process() { start_with_genesis(environment_.scenario.genesis); }
  /// `genesis` must outlive the process.
  void start_with_genesis(const Genesis& genesis);
  /// As SIGKILL: pending disk operations are canceled.
  void kill_process();
  /// As SIGTERM.
  void stop_process();

  /// Installs the release whose newest rules are `version`, and restarts a running process.
  void change_release(RuleVersion version);
  [[nodiscard]] RuleVersion get_release() const { return release_; }
  /// Of the running process, or else the last one.
  [[nodiscard]] const VersionState& get_versions() const { return *context_->versions; }

  void set_disk_stalled(bool is_stalled) { is_disk_stalled_ = is_stalled; }
  /// Unless 0, the disk ends its pending operations only once in each `interval`.
  void set_slow_disk_interval(Duration interval) { slow_disk_interval_ = interval; }
  /// `monotonic_step` is not negative.
  void step_clocks(Duration monotonic_step, Duration wall_step);

  [[nodiscard]] NodeId get_node_id() const { return node_id_; }
  [[nodiscard]] std::string get_name() const { return format_node_name(node_id_); }
  [[nodiscard]] bool is_healthy() const { return node_ && metrics_->is_healthy(); }
  [[nodiscard]] std::string_view get_state() const {
    return node_ ? metrics_->get_state() : "down";
  }
  [[nodiscard]] bool has_metric(const std::string& name) const {
    return node_ && metrics_->find_metric(name) != nullptr;
  }
  // These return 0 while no process runs.
  [[nodiscard]] std::uint64_t get_nonce() const { return node_ ? context_->nonce : 0; }
  [[nodiscard]] std::uint64_t get_metric_value(const std::string& name) const {
    return node_ ? metrics_->get_value(name) : 0;
  }
  /// Read by the next process.
  ClusterConfig& get_config() { return next_config_; }
  MemoryDisk& get_disk() { return disk_; }
  Poller& get_poller() { return poller_; }

 private:
  void send(NodeId destination, MessageKind kind, Bytes header, Bytes body) override;
  bool is_link_ready(NodeId destination, Urgency urgency) override;
  void on_packet(PacketPointer packet);
  void deliver_packet(const Packet& packet, ClockReading now);
  void run_step();
  void schedule_disk_completion();
  void collect_counters();

  Environment& environment_;
  Network& network_;
  NodeId node_id_;
  NodeFactory factory_;
  ClusterConfig next_config_ = environment_.scenario.config;
  ClusterConfig config_;
  RuleVersion release_ = environment_.scenario.genesis.rule_version;
  MemoryDisk disk_;
  Poller poller_;
  ClockReading clock_origin_;
  std::deque<PacketPointer> socket_buffer_;
  bool is_disk_stalled_ = false;
  bool is_disk_busy_ = false;
  Duration slow_disk_interval_{};
  Duration slow_disk_time_{};  // When a slow disk last ended its operations.
  std::unique_ptr<Metrics> metrics_;
  std::optional<NodeContext> context_;
  std::unique_ptr<Node> node_;
};

}  // namespace kestrel::simulation

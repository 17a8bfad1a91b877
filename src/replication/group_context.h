#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "core/node_context.h"
#include "core/result.h"
#include "core/version_state.h"
#include "replication/group_clock.h"
#include "replication/log_entry.h"
#include "replication/replica_metrics.h"
#include "replication/stall_meter.h"

namespace kestrel::replication {

/// What all parts of one replica share.
struct GroupContext {
  explicit GroupContext(const NodeContext& context) : node{context} {}

  template <WireValue Header>
  void send_message(std::uint8_t peer_index, const Header& header, Bytes body = {}) const {
    node.transport.send(get_replica(node.node_id, peer_index), MessageKind::kReplication,
                        to_bytes(header), body);
  }

  [[nodiscard]] bool is_link_ready(std::uint8_t peer_index, Urgency urgency) const {
    return node.transport.is_link_ready(get_replica(node.node_id, peer_index), urgency);
  }

  template <WireValue Message>
  void broadcast_message(const Message& message) const {
    for (const std::uint8_t peer_index : peer_indexes) {
      send_message(peer_index, message);
    }
  }

  /// Returns whether `result` is a success. Otherwise records the first error in `failure`.
  template <typename Value>
  bool check_result(const Result<Value>& result) {
    if (!result && !failure) {
      failure = result.error();
    }
    return result.has_value();
  }

  void record_read_error(const std::optional<Error>& error) {
    read_error = read_error ? read_error : error;
  }

  /// Records in `failure` that the stored state is not this group's.
  void record_divergence(std::string_view reason) {
    if (!failure) {
      failure = Error{std::string{reason}};
      has_diverged = true;
    }
  }

  /// Fails if stored data with `stored_id` is another cluster's.
  [[nodiscard]] Result<> check_genesis_id(std::uint64_t stored_id) const {
    if (stored_id != genesis_id) {
      return make_error(
          "the data directory belongs to another cluster: its genesis id is {:016x}, not {:016x}",
          stored_id, genesis_id);
    }
    return {};
  }

  /// `cursor` is committed. Fails if this release is too old for its rules.
  [[nodiscard]] Result<> observe_rule_version(const LogCursor& cursor) const {
    return node.versions->observe_version(cursor.context.rule_version)
               ? Result<>{}
               : node.versions->check_release();
  }

  [[nodiscard]] Result<> check_genesis_id(const LogCursor& cursor) const {
    const bool has_id = cursor.context.history_id != HistoryId{};
    return has_id ? check_genesis_id(cursor.context.genesis_id) : Result<>{};
  }

  void advance_clock(ClockReading reading) {
    if (reading.monotonic >= now.monotonic) {
      active_time += std::min(reading.monotonic - now.monotonic, get_max_poll_interval());
      stall_meter.add_interval(reading.monotonic - now.monotonic);
      now = reading;
    }
  }

  /// This replica proved unfit to lead: it takes no handover for a time that doubles, unless it
  /// has since been fit for kStableFactor times as long.
  void start_backoff() {
    constexpr int kStableFactor = 8;
    const bool was_stable = active_time - backoff_end_time >= kStableFactor * backoff_duration;
    backoff_duration = std::clamp<Duration>(was_stable ? 0s : 2 * backoff_duration, 10s, 10min);
    backoff_end_time = active_time + backoff_duration;
  }

  /// A longer time between two calls counts as a stall of this process.
  [[nodiscard]] Duration get_max_poll_interval() const { return 2 * config.heartbeat_interval; }
  [[nodiscard]] LogTime get_log_time() const { return clock.get_time(now.monotonic); }
  [[nodiscard]] bool is_fsync() const { return config.durability == Durability::kFsync; }

  const NodeContext node;
  const std::uint64_t genesis_id = node.genesis.id;
  const ReplicationConfig& config = node.config.replication;
  const std::string name = format_node_name(node.node_id);
  const std::uint8_t replica_index = node.node_id.replica_index;
  const std::array<std::uint8_t, 2> peer_indexes{
      static_cast<std::uint8_t>((replica_index + 1) % kReplicaCount),
      static_cast<std::uint8_t>((replica_index + 2) % kReplicaCount)};
  ReplicaMetrics metrics{node.metrics};
  const std::array<Metric*, 2> link_down_gauges{
      &metrics.add_link_gauge(get_replica(node.node_id, peer_indexes[0])),
      &metrics.add_link_gauge(get_replica(node.node_id, peer_indexes[1]))};

  ClockReading now;
  GroupClock clock;
  /// The clock of every timer. It omits this process's stalls, which must not time out its peers.
  Duration active_time = 1ns;
  StallMeter stall_meter;
  std::array<Duration, kReplicaCount> contact_times{};  // Of each peer's last message.
  /// The one peer that has long been silent, according to the last leader.
  std::optional<std::uint8_t> down_peer_index;
  std::uint64_t sent_ack_count = 0;
  /// After a handover for slowness, the replica takes no handover until this time.
  Duration backoff_end_time{};
  Duration backoff_duration{};
  /// Once set, the replica leaves its group until the process restarts.
  std::optional<Error> failure;
  bool has_diverged = false;
  /// A failed read of the latest attempt to load the storage.
  std::optional<Error> read_error;
};

}  // namespace kestrel::replication

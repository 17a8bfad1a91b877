#pragma once

#include <fmt/core.h>

#include "core/metrics.h"
#include "core/node_id.h"

namespace kestrel::replication {

struct ReplicaMetrics {
  [[nodiscard]] Metric& add_link_gauge(NodeId peer) const {
    return registry.add_gauge(
        fmt::format("replication_link_down{{peer=\"{}\"}}", format_node_name(peer)),
        "1 while this replica expects messages from the peer and gets none");
  }

  Metrics& registry;

  Metric& view = registry.add_gauge("replication_view", "Current view");
  Metric& commit_index =
      registry.add_gauge("replication_commit_index", "Highest log index known to be committed");
  Metric& rule_version =
      registry.add_gauge("replication_rule_version", "Rule version of the last applied entry");
  Metric& unsynced_bytes = registry.add_gauge("replication_unsynced_bytes",
                                              "Log bytes appended since the last completed sync");
  Metric& unapplied_entries =
      registry.add_gauge("replication_unapplied_entries", "Committed entries not applied yet");
  Metric& clock_skew_seconds = registry.add_gauge(
      "replication_clock_skew_seconds",
      "On a leader, the largest difference between its wall clock and a backup's or the log's");
  Metric& leader_timeout_microseconds = registry.add_gauge(
      "replication_leader_timeout_microseconds", "Leader timeout, including backoff");
  Metric& stall_percent = registry.add_gauge(
      "replication_stall_percent", "Share of the last second that a busy replica spent in stalls");

  Metric& view_changes = registry.add_counter("replication_view_changes_total", "Views entered");
  Metric& leader_timeouts = registry.add_counter(
      "replication_leader_timeouts_total", "Times the leader was silent for the leader timeout");
  Metric& elections_won = registry.add_counter("replication_elections_won_total", "Views led");
  Metric& resignations = registry.add_counter("replication_resignations_total",
                                              "Times this replica resigned as leader or candidate");
  Metric& handovers = registry.add_counter("replication_handovers_total",
                                           "Times a leader offered this replica the leadership");
  Metric& responder_changes = registry.add_counter("replication_responder_changes_total",
                                                   "Times this leader named another responder");
  Metric& group_restarts = registry.add_counter("replication_group_restarts_total",
                                                "Elections won without two intact replicas");
  Metric& has_witness =
      registry.add_gauge("replication_has_witness",
                         "1 while a peer is down, but this replica could reboot and rejoin");
  Metric& witnessed_restarts = registry.add_counter("replication_witnessed_restarts_total",
                                                    "Restarts that one peer's answer made a voter");
  Metric& recoveries = registry.add_counter("replication_recoveries_total",
                                            "Times this replica caught up and became a voter");
  Metric& refused_proposals = registry.add_counter("replication_refused_proposals_total",
                                                   "Proposals refused by back-pressure");
  Metric& append_stalls = registry.add_counter("replication_append_stalls_total",
                                               "Appends refused because the disk is behind");
  Metric& probes = registry.add_counter("replication_probes_total",
                                        "Probes sent after a retransmission timeout");
  Metric& retransmits =
      registry.add_counter("replication_retransmits_total", "Datagrams sent again to fill a gap");
  Metric& reordered_datagrams = registry.add_counter("replication_reordered_datagrams_total",
                                                     "Datagrams received after a gap");
  Metric& malformed_datagrams = registry.add_counter("replication_malformed_datagrams_total",
                                                     "Datagrams that could not be decoded");
  Metric& truncations =
      registry.add_counter("replication_truncations_total", "Uncommitted log suffixes removed");
  Metric& corruptions = registry.add_counter(
      "replication_corruptions_total", "Corrupt log entries, checkpoints and state files found");
  Metric& checkpoints =
      registry.add_counter("replication_checkpoints_total", "Checkpoints taken and stored");
  Metric& skipped_checkpoints = registry.add_counter(
      "replication_skipped_checkpoints_total",
      "Checkpoints skipped because the previous one or the buffer was not ready");
  Metric& checkpoint_failures = registry.add_counter(
      "replication_checkpoint_failures_total", "Checkpoint writes that failed and are repeated");
  Metric& checkpoint_transfers = registry.add_counter("replication_checkpoint_transfers_total",
                                                      "Checkpoint transfers started as leader");
  Metric& installed_checkpoints = registry.add_counter("replication_installed_checkpoints_total",
                                                       "Checkpoints received and loaded");
  Metric& digest_matches =
      registry.add_counter("replication_digest_matches_total", "State digests equal to a peer's");
  Metric& digest_mismatches = registry.add_counter("replication_digest_mismatches_total",
                                                   "State digests different from a peer's");
  Metric& failures = registry.add_counter("replication_failures_total",
                                          "Disk errors and divergences that stopped this replica");
};

}  // namespace kestrel::replication

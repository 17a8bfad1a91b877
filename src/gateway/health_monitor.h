#pragma once

#include <optional>
#include <span>
#include <vector>

#include "channel/channel_client.h"
#include "core/node_context.h"
#include "gateway/orders/engine_link.h"
#include "stream/account_shards.h"
#include "wire/stream_messages.h"

namespace kestrel::gateway {

/// Finds the replica groups that do not serve this gateway, and decides whether its clients should
/// leave. The outage of a group is no reason: no login completes anywhere during it.
class HealthMonitor {
 public:
  HealthMonitor(const NodeContext& node, const ChannelClient& sequencer,
                std::span<EngineLink> engines);

  void on_group_datagram() { silence_ = Duration{}; }
  /// Handles another gateway's kExposureReply.
  void on_peer_reply(const Datagram& datagram, MonotonicTime now);
  /// Asks one other gateway for its status if a group is silent. Call it every few milliseconds.
  void run_timers(MonotonicTime now);

  /// Asks each account service for a reply, for can_complete_login.
  void probe_account_services(MonotonicTime now);
  void on_snapshot_reply(const Datagram& datagram, MonotonicTime now);
  /// Returns whether every group answers, and an account service of each shard has since
  /// `probe_time`.
  [[nodiscard]] bool can_complete_login(MonotonicTime probe_time) const {
    return std::ranges::min(snapshot_reply_times_) >= probe_time &&
           find_unavailable_state() == nullptr;
  }
  /// Returns whether the sequencer is silent, and no other gateway reports that it has every group.
  [[nodiscard]] bool is_sequencer_down() const;
  /// If the sequencer is down, asks each engine which logins have changed above `sequence`.
  void request_credential_changes(Sequence sequence);
  /// Returns whether, since `time`, an engine of `market` has answered that the gateway lacks no
  /// change of `username`, and none has answered otherwise.
  [[nodiscard]] bool is_credential_confirmed(const Username& username, MonotonicTime time,
                                             const MarketState& market) const;

  /// Returns the state that names the first group that does not answer, or null if all do.
  [[nodiscard]] const char* find_unavailable_state() const;
  /// Returns whether no group reaches this gateway, or another gateway has a group that it lacks.
  [[nodiscard]] bool is_isolated() const;
  /// Returns the engines that do not answer, or std::nullopt if every session needs what is
  /// missing.
  [[nodiscard]] std::optional<EngineSet> find_missing_engines() const;

 private:
  struct ServiceLink {
    int unanswered_count = 0;      // Of consecutive periodic probes.
    Metric* down_gauge = nullptr;  // Appears at the first fault.
  };

  /// Probes once a second, because only a login would otherwise use these links.
  void check_service_links(MonotonicTime now);

  const NodeContext& node_;
  const ChannelClient& sequencer_;
  std::span<EngineLink> engines_;
  Duration silence_timeout_;
  std::optional<Duration> silence_;  // Of all groups. Absent until the first datagram.
  MonotonicTime last_time_;
  Duration outage_duration_{};  // Since the sequencer or a gateway with every group last answered.
  AccountShards shards_{node_.config};
  std::vector<MonotonicTime> snapshot_reply_times_{shards_.get_count()};  // By shard.
  MonotonicTime link_check_time_;
  std::vector<ServiceLink> service_links_{node_.config.account_service_count};
  std::size_t peer_index_ = 0;  // Of the last request.
  /// The start of the period in which this gateway has lacked a group, and others have had all.
  std::optional<MonotonicTime> peer_service_start_time_;
  MonotonicTime peer_service_end_time_;
};

}  // namespace kestrel::gateway

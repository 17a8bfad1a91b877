#include "gateway/health_monitor.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <string>
#include <utility>

#include "wire/exposure_messages.h"
#include "wire/stream_messages.h"

namespace kestrel::gateway {
namespace {

/// Exceeds the time in which any gateway notices an outage, or the end of one.
constexpr Duration kPeerServiceDuration = 1500ms;
/// Exceeds one round of requests to 100 gateways.
constexpr Duration kPeerReplyTimeout = 700ms;
constexpr Duration kLinkCheckInterval = 1s;
constexpr int kMaxUnansweredCount = 3;
/// Exceeds the time in which a silent sequencer makes an idle gateway ask two others.
constexpr Duration kOutageConfirmationDelay = 150ms;

const char* get_unavailable_state(std::size_t engine_index) {
  static const auto kStates = [] {
    std::array<std::string, kMaxEngineCount> states;
    for (std::size_t index = 0; index < states.size(); ++index) {
      states[index] = fmt::format("engine-{}-unavailable", index);
    }
    return states;
  }();
  return kStates[engine_index].c_str();
}

}  // namespace

HealthMonitor::HealthMonitor(const NodeContext& node, const ChannelClient& sequencer,
                             std::span<EngineLink> engines)
    : node_{node},
      sequencer_{sequencer},
      engines_{engines},
      silence_timeout_{std::max(2 * node.config.stream.silence_timeout,
                                5 * node.config.channel.heartbeat_interval)} {}

void HealthMonitor::on_peer_reply(const Datagram& datagram, MonotonicTime now) {
  Bytes payload = datagram.payload;
  const auto reply = consume_value<ExposureReply>(payload);
  if (reply && reply->has_all_groups && datagram.source.role == Role::kGateway) {
    peer_service_start_time_ = peer_service_start_time_.value_or(now);
    peer_service_end_time_ = now;
    outage_duration_ = {};
  }
}

void HealthMonitor::run_timers(MonotonicTime now) {
  const Duration elapsed = now - std::exchange(last_time_, now);
  if (silence_) {  // A stall of this process counts as at most one heartbeat interval.
    *silence_ += std::min(elapsed, node_.config.channel.heartbeat_interval);
  }
  check_service_links(now);
  // A stall of this process must not confirm an outage.
  outage_duration_ = sequencer_.is_answering()
                         ? Duration{}
                         : outage_duration_ + std::min(elapsed, kOutageConfirmationDelay / 3);
  const bool has_all_groups = find_unavailable_state() == nullptr;
  if (has_all_groups || now - peer_service_end_time_ > kPeerReplyTimeout) {
    peer_service_start_time_.reset();
  }
  const std::size_t gateway_count =
      std::max(node_.config.gateway_count, node_.transport.get_gateway_count());
  if (!has_all_groups && gateway_count > 1) {
    do {
      peer_index_ = (peer_index_ + 1) % gateway_count;
    } while (peer_index_ == node_.node_id.index);
    node_.transport.send(make_gateway_node(static_cast<GatewayId>(peer_index_)),
                         MessageKind::kExposureRequest, to_bytes(ExposureRequest{}), {});
  }
}

void HealthMonitor::probe_account_services(MonotonicTime now) {
  for (std::size_t index = 0; index < node_.config.account_service_count; ++index) {
    node_.transport.send(make_account_service_node(index), MessageKind::kSnapshotRequest,
                         to_bytes(SnapshotRequest{now}), {});
  }
}

void HealthMonitor::on_snapshot_reply(const Datagram& datagram, MonotonicTime now) {
  Bytes payload = datagram.payload;
  if (const auto reply = consume_value<SnapshotReply>(payload); reply && reply->is_ready) {
    snapshot_reply_times_[shards_.get_service_shard(datagram.source)] = now;
  }
  if (datagram.source.index < service_links_.size()) {
    ServiceLink& link = service_links_[datagram.source.index];
    link.unanswered_count = 0;
    if (link.down_gauge != nullptr) {
      link.down_gauge->set(0);
    }
  }
}

void HealthMonitor::request_credential_changes(Sequence sequence) {
  if (is_sequencer_down()) {
    for (EngineLink& engine : engines_) {
      engine.request_credential_changes(sequence);
    }
  }
}

bool HealthMonitor::is_credential_confirmed(const Username& username, MonotonicTime time,
                                            const MarketState& market) const {
  // An added engine gets no changes before its first market open.
  const std::size_t engine_count = std::max(node_.genesis.engine_count, market.engine_count);
  const auto has_answer = [&](bool is_changed) {
    return std::ranges::any_of(engines_.first(std::min(engine_count, engines_.size())),
                               [&](const EngineLink& engine) {
                                 return engine.find_credential_change(username, time) == is_changed;
                               });
  };
  return has_answer(false) && !has_answer(true);
}

void HealthMonitor::check_service_links(MonotonicTime now) {
  if (now < link_check_time_) {
    return;
  }
  link_check_time_ = now + kLinkCheckInterval;
  for (std::size_t index = 0; index < service_links_.size(); ++index) {
    if (ServiceLink& link = service_links_[index]; link.unanswered_count++ == kMaxUnansweredCount) {
      link.down_gauge =
          &node_.metrics.add_gauge(fmt::format("snapshot_link_down{{peer=\"{}\"}}",
                                               format_node_name(make_account_service_node(index))),
                                   "1 while the account service does not answer this gateway");
      link.down_gauge->set(1);
    }
  }
  probe_account_services(now);
}

const char* HealthMonitor::find_unavailable_state() const {
  for (std::size_t index = 0; index < engines_.size(); ++index) {
    if (!engines_[index].get_channel().is_answering()) {
      return get_unavailable_state(index);
    }
  }
  return sequencer_.is_answering() ? nullptr : "sequencer-unavailable";
}

std::optional<EngineSet> HealthMonitor::find_missing_engines() const {
  if (silence_ >= silence_timeout_ || !sequencer_.is_answering()) {
    return std::nullopt;
  }
  EngineSet engines;
  for (std::size_t index = 0; index < engines_.size(); ++index) {
    engines[index] = !engines_[index].get_channel().is_answering();
  }
  return engines;
}

bool HealthMonitor::is_sequencer_down() const {
  return outage_duration_ >= kOutageConfirmationDelay;
}

bool HealthMonitor::is_isolated() const {
  return silence_ >= silence_timeout_ ||
         (peer_service_start_time_ &&
          peer_service_end_time_ - *peer_service_start_time_ >= kPeerServiceDuration);
}

}  // namespace kestrel::gateway

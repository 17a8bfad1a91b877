#include "channel/path_selector.h"

#include <fmt/format.h>
#include <utility>

namespace kestrel {
namespace {

Metric& get_link_gauge(Metrics& metrics, NodeId peer) {
  return metrics.add_gauge(
      fmt::format("channel_link_down{{peer=\"{}\"}}", format_node_name(peer)),
      "1 while this node's channel to the peer is relayed or makes no progress");
}

}  // namespace

PathSelector::PathSelector(const NodeContext& context, SegmentRouter& router, NodeId peer)
    : router_{router},
      metrics_{context.metrics},
      heartbeat_interval_{context.config.channel.heartbeat_interval},
      path_{make_direct_path(context.node_id, peer)} {}

void PathSelector::send_probe(Probe probe, MonotonicTime now) {
  const bool is_relayed = path_.get_relay_count() > 0;
  const bool is_early = now >= early_deadline_;
  const bool is_path_working = std::exchange(is_answered_, false) && !is_relayed && !is_early;
  if (is_early) {
    early_deadline_ = MonotonicTime::max();
    next_early_time_ = now + heartbeat_interval_;
  }
  stalled_duration_ +=
      std::min(now - probe_times_[probe_number_ % kTimedProbeCount], retry_interval_);
  probe.number = ++probe_number_;
  probe_times_[probe_number_ % kTimedProbeCount] = now;
  if (is_path_working) {
    router_.send_segment(path_, to_bytes(probe), {});
  } else {
    for (std::uint8_t exit_index = 0; exit_index < get_member_count(path_.sender); ++exit_index) {
      for (std::uint8_t index = 0; index < get_member_count(path_.entry); ++index) {
        Path path = make_direct_path(path_.sender, get_replica(path_.entry, index));
        path.exit_index = exit_index;
        router_.send_segment(path, to_bytes(probe), {});
      }
    }
  }
  if (now >= heartbeat_deadline_) {
    heartbeat_deadline_ = get_next_tick(now, heartbeat_interval_);
    const bool is_faulty = is_relayed || !is_peer_answering();
    report_faulty_link(is_faulty ? std::optional{path_.get_receiver()} : std::nullopt);
  }
  // After the timeout, only heartbeats probe.
  retry_deadline_ = is_peer_answering() ? now + retry_interval_ : heartbeat_deadline_;
}

void PathSelector::request_probe() {
  heartbeat_deadline_ = {};
  required_number_ = probe_number_ + 1;
}

void PathSelector::on_progress(bool is_complete, MonotonicTime now) {
  stalled_duration_ = {};
  retry_deadline_ = is_complete && is_answered_ ? MonotonicTime::max() : now + retry_interval_;
  early_deadline_ = is_complete ? MonotonicTime::max() : get_early_deadline(now);
}

bool PathSelector::on_ack(const Path& path, const Ack& ack, MonotonicTime now) {
  if (ack.view < view_) {
    return false;
  }
  const bool is_new_leader = ack.view > view_;
  // A higher number than the newest probe's is for an earlier sender on this node.
  const std::uint64_t number = ack.probe_number <= probe_number_ ? ack.probe_number : 0;
  if (number > answered_number_) {
    measure_round_trip(number, now);
  }
  const bool is_shorter =
      number == answered_number_ && path.get_relay_count() < path_.get_relay_count();
  if (is_new_leader || number > answered_number_ || is_shorter) {
    path_ = path;
    path_.is_reversed = false;
    answered_number_ = std::max(answered_number_, number);
  }
  is_answered_ = is_answered_ || number >= required_number_;
  if (is_new_leader) {
    view_ = ack.view;
    request_probe();  // It takes no messages before a probe, and may lack those in flight.
  }
  return true;
}

/// For a probe that is no longer timed, the age of the oldest timed one is a lower bound.
void PathSelector::measure_round_trip(std::uint64_t number, MonotonicTime now) {
  const bool is_timed = probe_number_ - number < kTimedProbeCount;
  const MonotonicTime send_time =
      probe_times_[(is_timed ? number : probe_number_ + 1) % kTimedProbeCount];
  retry_interval_ = std::max(kProbeInterval, std::min(now - send_time, heartbeat_interval_));
}

void PathSelector::report_faulty_link(std::optional<NodeId> peer) {
  if (peer == faulty_peer_) {
    return;
  }
  if (faulty_peer_) {
    get_link_gauge(metrics_, *faulty_peer_).set(0);
  }
  if (peer) {
    get_link_gauge(metrics_, *peer).set(1);
  }
  faulty_peer_ = peer;
}

}  // namespace kestrel

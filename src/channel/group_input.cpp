#include "channel/group_input.h"

#include <spdlog/spdlog.h>
#include <algorithm>
#include <utility>

#include "channel/path_selector.h"

namespace kestrel {
namespace {

// Once this many of the gateways' messages are unapplied, each gateway gets an equal share of it.
// A light gateway is thus never delayed by admission, and waits behind a few milliseconds of work.
constexpr std::uint64_t kMaxUnappliedCount = 8192;

// Timer entries are this many times as far apart as the leader takes to commit and apply one.
constexpr int kTimerPeriodFactor = 4;
constexpr Duration kMaxTimerPeriod = 20ms;

// Leaves the rest of a second for the commit and the cancels.
constexpr Duration kPeerSilenceTimeout = 700ms;
constexpr int kMinSilentHeartbeatCount = 4;

// After this time, the check of one peer group, or of a backup, is enough.
constexpr Duration kVerificationTimeout = 2s;

bool is_newer(const Confirmation& next, const Confirmation& previous) {
  return next.session > previous.session ||
         (next.session == previous.session && next.received_count > previous.received_count) ||
         next.own_position.index > previous.own_position.index;
}

}  // namespace

GroupInput::GroupInput(HostContext& host, bool is_verified)
    : host_{host},
      config_{host.node.config.channel},
      view_{host.replica.get_view() + 1},
      is_verified_{is_verified} {}

void GroupInput::on_data(const Segment& segment, ClockReading now) {
  Peer& peer = get_peer(segment.path.sender);
  peer.on_contact();
  peer.receiver.on_data(
      segment, [&](const MessageBatch& batch) { return propose_messages(peer, batch, now); });
  if (peer.receiver.has_kept_segments()) [[unlikely]] {
    propose_kept_messages(peer, now);
    send_due_ack(peer, now.monotonic);
  }
}

void GroupInput::on_probe(const Segment& segment, ClockReading now) {
  const auto probe = load_value<Probe>(segment.bytes);
  Peer& peer = get_peer(segment.path.sender);
  peer.on_contact();
  flush_channel(peer.channel, now.monotonic);
  // Without an answer, the peer repeats the probe.
  if (peer.is_session_ending) {
    return;
  }
  if (!propose_confirmation(peer, probe.confirmation, now)) {
    // The peer has made progress, which only this leader has failed to record.
    peer.stalled_duration = {};
    peer.input.stalled_duration = {};
    return;
  }
  if (probe.confirmation.session == peer.session) {
    peer.input.on_probe(probe.sent_count, probe.confirmation.discarded_count);
  }
  // This is a compare-and-swap: a delayed duplicate cannot end a later session.
  if (probe.opening_nonce != 0 && probe.confirmation.session == peer.session && is_verified_ &&
      !is_replicated(peer.channel.peer.role)) {
    peer.is_session_ending =
        propose_command(CommandType::kOpen, peer.channel.peer, to_bytes(probe.opening_nonce), now);
    host_.closed_count.add(peer.is_session_ending && peer.channel.state.is_open() ? 1 : 0);
  }
  peer.receiver.answer_probe(segment.path, probe, make_ack(peer, now.monotonic));
}

void GroupInput::flush_channel(const Channel& channel, MonotonicTime now) {
  if (channel.state.session == 0 && !channel.state.is_open()) {
    return;
  }
  Peer& peer = get_peer(channel.peer);
  if (peer.session != channel.state.session) [[unlikely]] {
    restart_session(peer, now);
  }
  count_unapplied_messages(peer);
  send_due_ack(peer, now);
  if (!is_verified_) [[unlikely]] {
    deadline_ = {};
  }
}

void GroupInput::restart_session(Peer& peer, MonotonicTime now) {
  peer.receiver.restart_session();
  peer.session = peer.channel.state.session;
  peer.is_session_ending = false;
  peer.confirmation.reset();
  peer.silent_duration = {};
  peer.stalled_duration = {};
  peer.input = {};
  announce_state(peer, now);
}

/// Nothing on the way from an admin node to an engine is bulk.
replication::ProposalKind GroupInput::classify_messages(const Peer& peer, Bytes messages) const {
  const Role role = peer.channel.peer.role;
  if (role == (host_.node.node_id.role == Role::kEngine ? Role::kGateway : Role::kEngine)) {
    return ProposalKind::kBulk;
  }
  return role == Role::kAdmin && host_.service.has_urgent_message(messages)
             ? ProposalKind::kUrgent
             : ProposalKind::kControl;
}

bool GroupInput::propose_messages(Peer& peer, const MessageBatch& batch, ClockReading now) {
  const Bytes messages = batch.get_new_messages();
  if (!is_admissible(peer) || !propose_command(CommandType::kMessages, peer.channel.peer, messages,
                                               now, classify_messages(peer, messages)))
      [[unlikely]] {
    if (!std::exchange(peer.is_waiting, true)) {
      waiting_peers_.push_back(&peer);
    }
    return false;
  }
  if (peer.channel.peer.role == Role::kGateway) {
    const std::uint64_t count = batch.last_count - peer.receiver.get_accepted_count();
    peer.unapplied_count += count;
    unapplied_count_ += count;
    host_.transit_timer.add_item(batch.time, messages.size());
    host_.transit_timer.finish_batch(now.wall);
  } else if (peer.channel.peer.role == Role::kAdmin) [[unlikely]] {
    clock_readings_.add_requests(peer.channel.peer, messages, host_.replica.get_log().get_tail());
  }
  return true;
}

/// Returns true also if `confirmation` has nothing new.
bool GroupInput::propose_confirmation(Peer& peer, const Confirmation& confirmation,
                                      ClockReading now) {
  if (peer.confirmation && !is_newer(confirmation, *peer.confirmation)) {
    return true;
  }
  if (!propose_command(CommandType::kConfirmation, peer.channel.peer, to_bytes(confirmation),
                       now)) {
    return false;
  }
  peer.confirmation = confirmation;
  peer.stalled_duration = {};
  return true;
}

bool GroupInput::is_admissible(const Peer& peer) const {
  const Role role = peer.channel.peer.role;
  if (!peer.confirmation || peer.is_session_ending) {
    return false;
  }
  if (is_replicated(role)) {
    return true;
  }
  if (!is_verified_ || has_output_backlog(peer) ||
      (peer.is_throttled && peer.unapplied_count > 0)) {
    return false;
  }
  return unapplied_count_ < kMaxUnappliedCount ||
         peer.unapplied_count * gateway_count_ < kMaxUnappliedCount;
}

/// Each message may queue more output, so the input of such a client waits.
bool GroupInput::has_output_backlog(const Peer& peer) const {
  return peer.channel.state.outbound.get_size() > config_.max_unconfirmed_bytes;
}

void GroupInput::count_unapplied_messages(Peer& peer) {
  if (peer.channel.peer.role == Role::kGateway) {
    unapplied_count_ -= peer.unapplied_count;
    peer.unapplied_count = peer.receiver.get_accepted_count() - peer.channel.state.received_count;
    unapplied_count_ += peer.unapplied_count;
  }
}

void GroupInput::propose_kept_messages(Peer& peer, ClockReading now) {
  const auto propose = [&](const MessageBatch& batch) {
    return propose_messages(peer, batch, now);
  };
  while (!peer.is_waiting && peer.receiver.take_kept_segment(propose)) {
  }
  peer.is_throttled = peer.is_waiting && (peer.is_throttled || has_output_backlog(peer));
}

void GroupInput::run_deferred_work(ClockReading now) {
  if (now.monotonic >= tick_deadline_) {
    run_tick(now);
  }
  if (!is_verification_logged_) {
    verify_history(now);
  }
  // A peer that must wait again goes to the end, so the peers take turns.
  for (std::size_t count = waiting_peers_.size(); count > 0; --count) {
    Peer& peer = *waiting_peers_.front();
    waiting_peers_.pop_front();
    peer.is_waiting = !is_admissible(peer);
    if (peer.is_waiting) {
      waiting_peers_.push_back(&peer);
    }
    propose_kept_messages(peer, now);
  }
  if (now.monotonic >= deadline_) {
    deadline_ = tick_deadline_;
    for (auto& [node_id, peer] : peers_.get_values()) {
      send_due_ack(peer, now.monotonic);
    }
  }
}

/// Only one is unapplied at a time, and an idle interval follows it. The responder also sends each
/// entry's output, so without that interval it would lag ever further, and delay every other
/// response.
void GroupInput::propose_timer(ClockReading now) {
  if (!is_verified_ || host_.channels.get_timer_count() < timer_count_) {
    return;
  }
  if (const auto start_time = std::exchange(timer_start_time_, std::nullopt)) {
    next_timer_time_ =
        *start_time + std::min(kTimerPeriodFactor * (now.monotonic - *start_time), kMaxTimerPeriod);
  }
  if (now.monotonic < next_timer_time_) {
    deadline_ = std::min(deadline_, next_timer_time_);
  } else if (propose_command(CommandType::kTimer, make_sequencer_node(), {}, now)) {
    timer_count_ = host_.channels.get_timer_count() + 1;
    timer_start_time_ = now.monotonic;
  }
}

/// Timeouts count ticks, so a pause of this process adds one interval at most.
void GroupInput::run_tick(ClockReading now) {
  const bool is_first_tick = tick_deadline_ == MonotonicTime{};
  tick_deadline_ = get_next_tick(now.monotonic, config_.heartbeat_interval);
  if (is_first_tick) {
    for (const NodeId group : host_.list_peer_groups()) {
      get_peer(group);
    }
  }
  const std::uint64_t applied_index = host_.replica.get_applied_index();
  const bool has_applied = std::exchange(applied_index_, applied_index) != applied_index;
  const bool is_stalled = !has_applied && host_.replica.has_unapplied_entries();
  stalled_duration_ = is_stalled ? stalled_duration_ + config_.heartbeat_interval : 0s;
  unconfirmed_tick_count_ = is_confirmation_late(now.monotonic) ? unconfirmed_tick_count_ + 1 : 0;
  const Duration elapsed = measure_connected_time();
  gateway_count_ = 0;
  for (auto& [node_id, channel] : host_.channels.get_channels()) {
    if (!channel.state.is_open()) {
      continue;
    }
    gateway_count_ += node_id.role == Role::kGateway ? 1 : 0;
    if (is_first_tick) {
      announce_state(get_peer(node_id), now.monotonic);
    } else if (!is_replicated(node_id.role)) {
      check_client(get_peer(node_id), elapsed, now);
    }
  }
  if (!is_verified_ && unverified_duration_ < kVerificationTimeout) {
    unverified_duration_ += config_.heartbeat_interval;
    if (unverified_duration_ >= kVerificationTimeout) {
      spdlog::warn("a peer group has not checked this log; clients are served once one has");
    }
  }
}

/// Returns for how much of the last tick this leader heard a backup. A client can also reach it
/// through a backup, so only that time counts against a client: the rest is the leader's own fault.
Duration GroupInput::measure_connected_time() {
  const LogTime confirmed_time = host_.replica.get_confirmed_time();
  const Duration max_step =
      config_.heartbeat_interval + 2 * host_.node.config.replication.heartbeat_interval;
  const Duration step = confirmed_time - std::exchange(confirmed_time_, confirmed_time);
  uncounted_time_ = std::clamp(uncounted_time_ + step, Duration{}, max_step);
  const Duration elapsed = std::min(uncounted_time_, config_.heartbeat_interval);
  uncounted_time_ -= elapsed;
  return elapsed;
}

void GroupInput::check_client(Peer& peer, Duration elapsed, ClockReading now) {
  const MessageQueue& queue = peer.channel.state.outbound;
  // The responder withholds an admin node's output until the sync.
  const bool is_withheld =
      peer.channel.peer.role == Role::kAdmin &&
      host_.replica.get_synced_index() < host_.replica.get_log().get_requested_sync_index();
  const bool is_behind = peer.confirmation && !is_withheld &&
                         peer.confirmation->received_count < queue.get_end_count();
  peer.silent_duration += elapsed;
  peer.stalled_duration = is_behind ? peer.stalled_duration + elapsed : 0s;
  // A client that receives no ack never resends what was lost, but may have confirmed all output.
  const bool is_input_stalled =
      peer.input.discarded_count < peer.input.sent_count && !peer.is_waiting &&
      peer.receiver.get_accepted_count() == peer.channel.state.received_count;
  peer.input.stalled_duration = is_input_stalled ? peer.input.stalled_duration + elapsed : 0s;
  if (peer.is_session_ending) {
    return;
  }
  const Duration silence_timeout =
      std::max(kPeerSilenceTimeout, kMinSilentHeartbeatCount * config_.heartbeat_interval);
  if (std::max({peer.silent_duration, peer.stalled_duration, peer.input.stalled_duration}) >
      config_.timeout) {
    peer.is_session_ending = propose_command(CommandType::kClose, peer.channel.peer, {}, now);
    host_.closed_count.add(peer.is_session_ending ? 1 : 0);
  } else if (peer.silent_duration >= silence_timeout && !peer.is_silence_logged &&
             peer.channel.peer.role == Role::kGateway) {
    peer.is_silence_logged = propose_command(CommandType::kPeerSilent, peer.channel.peer, {}, now);
  }
}

/// Every engine holds a recent position of the sequencer's history, so a dead one does not block
/// the others. It is still checked before any message passes between it and the sequencer. A
/// backup may have missed the last entries, so the peer groups get the time to object first.
void GroupInput::verify_history(ClockReading now) {
  if (!is_verified_) {
    const std::vector<NodeId> groups = host_.list_peer_groups();
    const auto checked_count = std::ranges::count_if(groups, [&](NodeId group) {
      return host_.channels.get_channel(group).state.is_peer_checked;
    });
    is_verified_ =
        checked_count == std::ssize(groups) || ((checked_count > 0 || is_checked_by_backup_) &&
                                                unverified_duration_ >= kVerificationTimeout);
  }
  is_verification_logged_ =
      is_verified_ && propose_command(CommandType::kVerified, {}, to_bytes(view_), now);
}

void GroupInput::send_due_ack(Peer& peer, MonotonicTime now) {
  if (peer.receiver.is_ack_due(now)) {
    peer.receiver.send_ack(make_ack(peer, now));
  }
  deadline_ = std::min(deadline_, peer.receiver.get_deadline());
}

/// Tells the peer of a new leader or session sooner than its next probe would.
void GroupInput::announce_state(Peer& peer, MonotonicTime now) {
  const NodeId node_id = peer.channel.peer;
  for (std::uint8_t index = 0; index < get_member_count(node_id); ++index) {
    peer.receiver.announce_state(make_direct_path(get_replica(node_id, index), host_.node.node_id),
                                 make_ack(peer, now));
  }
}

/// Returns whether a commit would take kChannelStallTimeout, judging by the heartbeats.
bool GroupInput::is_confirmation_late(MonotonicTime now) const {
  return host_.replica.get_log_time({.monotonic = now}) - host_.replica.get_confirmed_time() >=
         kChannelStallTimeout + host_.node.config.replication.heartbeat_interval;
}

Ack GroupInput::make_ack(const Peer& peer, MonotonicTime now) const {
  // One late tick may follow a pause of this process.
  const bool is_stalled =
      (stalled_duration_ >= kChannelStallTimeout &&
       host_.replica.get_applied_index() == applied_index_) ||
      (unconfirmed_tick_count_ > 1 && is_confirmation_late(now)) ||
      host_.replica.get_refusal_time(classify_messages(peer, {})) >= kChannelStallTimeout;
  return {.is_stalled = is_stalled,
          .view = view_,
          .log_time = host_.replica.get_log_time({.monotonic = now}),
          .own_position = host_.get_position(peer.channel)};
}

}  // namespace kestrel

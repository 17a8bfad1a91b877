#include "sequencer/sequencer_node.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "core/checkpoint_section.h"
#include "wire/trade_lookup.h"

namespace kestrel {

SequencerNode::SequencerNode(const NodeContext& context, Disk& disk)
    : config_{context.config},
      transport_{context.transport},
      sequencer_{context, channels_,
                 [this](EventSpan events) {
                   stream_server_->append_events(events);
                   report_errors();
                 }},
      host_{context, disk, channels_, *this},
      upgrade_poll_{context} {
  if (get_replica().check_directory()) {
    stream_server_.emplace(context, disk);
  }
}

void SequencerNode::on_datagram(const Datagram& datagram, ClockReading now) {
  if (datagram.kind == MessageKind::kReplication || datagram.kind == MessageKind::kChannel ||
      datagram.kind == MessageKind::kCrashHint || datagram.kind == kVerifiedPositionKind) {
    host_.on_datagram(datagram, now);
  } else if (datagram.kind == MessageKind::kOutcomeRequest && get_replica().is_serving()) {
    sequencer_.answer_outcome_request(datagram, transport_);
  } else if (datagram.kind == kTradeLookupKind && get_replica().is_serving()) {
    sequencer_.answer_trade_lookup(datagram, transport_);
  } else if (datagram.kind == kVersionReplyKind) {
    const auto version = upgrade_poll_.on_reply(datagram, now.monotonic);
    if (version && get_replica().is_leader()) {
      host_.get_replica().propose_rule_version(*version);
    }
  } else if (!has_failed()) {
    stream_server_->on_datagram(datagram, now.monotonic);
  }
}

void SequencerNode::on_flush(ClockReading now) {
  host_.on_flush(now);
  if (has_failed()) {
    return;
  }
  Replica& replica = host_.get_replica();
  if (replica.is_leader()) {
    upgrade_poll_.poll(now.monotonic);
  }
  if (stream_server_->has_new_barrier_requests()) [[unlikely]] {
    replica.request_heartbeat(now);
  }
  const StreamRole backup_role =
      replica.has_recent_leader_contact(now) ? StreamRole::kCurrentBackup : StreamRole::kNone;
  const std::uint64_t finished_index =
      replica.get_applied_index() - (has_unfinished_command() ? 1 : 0);
  if (has_unfinished_command()) [[unlikely]] {
    long_command_backlog_index_ = replica.get_log().get_commit_index();
  }
  const LogProgress progress{finished_index, replica.get_leader_progress(now),
                             finished_index < long_command_backlog_index_};
  answer_unapplied_clock_readings(finished_index);
  if (replica.is_blocked() != stream_server_->is_trading_blocked()) [[unlikely]] {
    stream_server_->set_trading_blocked(replica.is_blocked());
    spdlog::warn(replica.is_blocked() ? "stopping trading, because a control cannot apply in time"
                                      : "resuming trading");
  }
  stream_server_->on_poll(now.monotonic,
                          replica.is_leadership_confirmed(now) ? StreamRole::kLeader : backup_role,
                          progress);
  report_errors();
}

void SequencerNode::answer_unapplied_clock_readings(std::uint64_t finished_index) {
  PendingClockReadings* const readings = host_.find_clock_readings();
  if (readings == nullptr) {
    return;
  }
  const ActionClock& clock = sequencer_.get_admin_processor().get_action_clock();
  while (const auto reading = readings->take_unapplied_reading(
             finished_index, get_replica().get_log().get_commit_index())) {
    const ActionTimeReply reply{.tag = reading->tag,
                                .time = clock.predict_time(reading->entry_time)};
    transport_.send(reading->peer, kActionTimeReplyKind, to_bytes(reply), {});
  }
}

void SequencerNode::report_errors() {
  Replica& replica = host_.get_replica();
  if (const auto& divergence = stream_server_->get_divergence();
      divergence && !replica.has_failed()) {
    replica.stop_on_divergence(divergence->message);
  }
  if (const std::size_t engine_count = sequencer_.get_state().get_market().engine_count;
      engine_count > config_.engine_count && !replica.has_failed()) {
    replica.stop_on_failure(
        {fmt::format("the log has {} engines, but the config has {}; restore the removed engines",
                     engine_count, config_.engine_count)});
  }
  replica.set_write_error(stream_server_->get_write_error());
  replica.set_application_backlog(stream_server_->is_journal_behind(),
                                  stream_server_->is_backlogged());
  replica.set_apply_paused(stream_server_->is_memory_full());
}

void SequencerNode::on_stop() {
  if (stream_server_) {
    stream_server_->on_stop();
  }
  host_.on_stop();
}

void SequencerNode::on_messages(NodeId peer, Bytes messages, EntryTime time) {
  sequencer_.on_messages(peer, messages, time);
}

void SequencerNode::save_state(CheckpointWriter& checkpoint) const {
  sequencer_.save_state(checkpoint);
  save_section(checkpoint, SectionTag::kStream, *stream_server_);  // Last: see StreamState.
  checkpoint_sequence_ = stream_server_->get_last_sequence();
}

void SequencerNode::load_state(Bytes& checkpoint) {
  sequencer_.load_state(checkpoint);
  load_section(checkpoint, SectionTag::kStream, *stream_server_);
}

// A checkpoint lets the log be trimmed, after which no replay can rebuild the events before it.
bool SequencerNode::is_checkpoint_releasable() {
  return stream_server_->release_checkpoint(checkpoint_sequence_);
}

}  // namespace kestrel

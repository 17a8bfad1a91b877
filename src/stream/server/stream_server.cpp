#include "stream/server/stream_server.h"

#include <algorithm>

#include "stream/send_array.h"

namespace kestrel {

StreamServer::StreamServer(const NodeContext& context, Disk& disk)
    : transport_{context.transport},
      max_poll_interval_{context.config.replication.leader_timeout},
      state_{context.genesis},
      store_{context, disk},
      quorum_{context, store_},
      reads_{context.metrics, disk, store_.get_catalog()},
      copy_server_{context, disk, store_.get_catalog(), reads_},
      repairer_{context, disk, store_},
      subscribers_{context.config},
      publisher_{context, store_, subscribers_},
      replay_server_{context, store_, reads_, repairer_, state_},
      barrier_server_{context},
      ledger_backup_{context, disk},
      malformed_count_{add_malformed_counter(context.metrics)} {}

void StreamServer::append_events(EventSpan events) {
  while (!events.empty()) {
    const EventSpan part = consume_prefix(events, store_.get_batch_remainder());
    const Sequence reference_sequence = state_.get_last_reference_sequence();
    store_.append_events(part);
    state_.append_events(part);
    if (state_.get_last_reference_sequence() != reference_sequence && !get_divergence())
        [[unlikely]] {
      record_day_starts(part);
    }
    // A long run of commands must not overwrite events in memory before they are sent.
    if (store_.is_at_batch_end()) [[unlikely]] {
      publisher_.send_backlog();
    }
  }
}

void StreamServer::record_day_starts(EventSpan events) {
  for (const StreamEvent& event : events) {
    if (is_day_start(event)) {
      store_.get_catalog().add_day_start(event.sequence);
    }
  }
}

void StreamServer::on_datagram(const Datagram& datagram, MonotonicTime now) {
  if (get_divergence()) {
    return;
  }
  switch (datagram.kind) {
    case MessageKind::kRetransmitReply:
      store_.on_reply(datagram, now);
      repairer_.on_reply(datagram, now);
      break;
    case MessageKind::kJournalStatus:
      quorum_.on_status(datagram);
      break;
    case MessageKind::kStatusRequest:
      on_status_request(datagram, now);
      break;
    case MessageKind::kBarrierRequest:
      malformed_count_.add(barrier_server_.on_request(datagram) ? 0 : 1);
      break;
    case MessageKind::kBarrierReply:
      malformed_count_.add(barrier_server_.on_reply(datagram) ? 0 : 1);
      break;
    case MessageKind::kLedgerTransfer:
      malformed_count_.add(ledger_backup_.on_request(datagram, now) ? 0 : 1);
      break;
    case MessageKind::kSnapshotReply:
      ledger_backup_.on_reply(datagram, now);
      break;
    default:
      if (datagram.kind == kJournalCopyRequestKind) {
        const bool is_leader = role_ == StreamRole::kLeader;
        malformed_count_.add(copy_server_.on_request(datagram, now, is_leader) ? 0 : 1);
      } else if (datagram.kind == kJournalCopyReplyKind) {
        repairer_.on_copy_reply(datagram, now);
      } else {
        replay_server_.on_request(datagram, now);
      }
  }
}

void StreamServer::on_poll(MonotonicTime now, StreamRole role, const LogProgress& progress) {
  if (get_divergence()) {
    return;
  }
  role_ = role;
  has_long_command_ = progress.has_long_command;
  poll_time_ = now;
  subscribers_.on_poll(now);
  publisher_.on_poll(now, role == StreamRole::kLeader, progress.leader.view);
  barrier_server_.on_poll(role == StreamRole::kLeader, progress, state_);
  replay_server_.on_poll(now);
  if (now >= ledger_backup_.get_poll_time()) {
    update_trim_limit(now);
  }
  store_.on_poll(now);
  quorum_.on_poll(now);
  repairer_.on_poll(now, role != StreamRole::kNone);
  reads_.on_poll(now);
}

void StreamServer::update_trim_limit(MonotonicTime now) {
  const Sequence trimmed_sequence = store_.get_catalog().get_trimmed_sequence();
  const Sequence due_sequence = store_.exceeds_retention_limit() ? released_sequence_ : Sequence{};
  ledger_backup_.on_poll(now, {.required_sequence = std::max(trimmed_sequence, due_sequence),
                               .synced_sequence = store_.get_synced_range().last,
                               .is_serving = role_ != StreamRole::kNone});
  store_.set_trim_limit(std::min(released_sequence_, ledger_backup_.get_trim_limit()));
}

MonotonicTime StreamServer::get_next_deadline(MonotonicTime now) const {
  if (get_divergence()) {
    return MonotonicTime::max();
  }
  const bool has_requests = !replay_server_.is_idle() || !reads_.is_idle();
  return std::min({has_requests ? now + 100us : MonotonicTime::max(),
                   ledger_backup_.is_idle() ? MonotonicTime::max() : ledger_backup_.get_poll_time(),
                   publisher_.get_next_deadline(), store_.get_next_deadline(now),
                   repairer_.get_next_deadline(now)});
}

void StreamServer::load_state(Bytes& checkpoint) {
  state_.load_state(checkpoint);
  store_.load_checkpoint(state_.get_last_event());
}

bool StreamServer::is_checkpoint_installable(Bytes checkpoint, bool has_unapplied_entries) {
  return has_unapplied_entries
             ? quorum_.is_durable_through(StreamState::read_last_sequence(checkpoint))
             : store_.sync_through(get_last_sequence());
}

/// Answered at once, because a new leader and a gateway after silence wait for it.
void StreamServer::on_status_request(const Datagram& datagram, MonotonicTime now) {
  Bytes payload = datagram.payload;
  const auto request = consume_value<StatusRequest>(payload);
  if (!request || !payload.empty()) {
    malformed_count_.add();
    return;
  }
  const NodeId source = datagram.source;
  if (source.role == Role::kGateway || source.role == Role::kAccountService) {
    subscribers_.add_request(source, *request);
    publisher_.on_status_request(source, *request);
  }
  if (source.role == Role::kAccountService) {
    // A replica that starts on a full disk cannot replay its log, so its state may be of an earlier
    // day.
    const Sequence day_start =
        std::max(state_.get_trading_day().start_sequence.value_or(Sequence{}),
                 store_.get_catalog().get_last_day_start());
    released_sequence_ = std::min(subscribers_.get_released_sequence(), day_start);
    ledger_backup_.on_service_position(source, state_.check_position(request->position));
  }
  // After a pause of this process, its role may have ended.
  const StreamRole role = now - poll_time_ <= max_poll_interval_ ? role_ : StreamRole::kNone;
  const bool is_blocked =
      is_trading_blocked_ && source.role == Role::kGateway && role != StreamRole::kNone;
  // In a long command, a backup can be seconds behind a replica that has confirmed it, or as far
  // ahead of the leader, whose stream would then seem to have a gap.
  const bool is_end_unknown = has_long_command_ && source.role == Role::kGateway;
  const StatusReply reply{
      .request_time = request->request_time,
      .last_sequence = get_last_sequence(),
      .position = state_.get_position(std::min(request->applied_sequence, get_last_sequence())),
      .check = state_.check_position(request->position),
      .is_leader = !is_blocked && role == StreamRole::kLeader,
      .is_current_backup = !is_blocked && !is_end_unknown && role == StreamRole::kCurrentBackup,
      .is_trading_blocked = is_blocked};
  transport_.send(source, MessageKind::kStatusReply, to_bytes(reply), {});
}

}  // namespace kestrel

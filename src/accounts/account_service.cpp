#include "accounts/account_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "accounts/ledger_checkpoint.h"
#include "core/version_state.h"
#include "stream/account_shards.h"

namespace kestrel {
namespace {

constexpr Duration kCheckpointRetryInterval = 1s;
constexpr Duration kOtherShardCacheTime = 10s;

}  // namespace

AccountService::AccountService(const NodeContext& context, Disk& disk)
    : context_{context},
      disk_{disk},
      table_{context.genesis, AccountShards{context.config}.get_filter(context.node_id)},
      receiver_{context,
                [this](EventSpan events, Sequence) {
                  table_.apply_events(events);
                  positions_.apply_events(events);
                }},
      positions_{context, table_, receiver_.get_fetcher().get_selector()},
      checkpoints_{disk, format_checkpoint_name(table_.get_filter()), kLedgerCheckpointVersion},
      saved_sequence_{get_base_sequence(context.genesis)},
      snapshot_count_{
          context.metrics.add_counter("snapshots_served_total", "Account snapshots sent")},
      checkpoint_count_{
          context.metrics.add_counter("ledger_checkpoints_total", "Ledger checkpoints started")},
      transfer_count_{context.metrics.add_counter(
          "ledger_transfers_total", "Times that the ledgers were copied from a peer")},
      malformed_count_{add_malformed_counter(context.metrics)} {
  load_checkpoint();
}

void AccountService::on_datagram(const Datagram& datagram, ClockReading now) {
  bool is_valid = true;
  switch (datagram.kind) {
    case MessageKind::kSnapshotRequest:
      is_valid = send_snapshots(datagram.source, datagram.payload);
      break;
    case MessageKind::kLedgerTransfer:
      is_valid = !is_ready_ || send_page(datagram.source, datagram.payload, now.monotonic);
      break;
    case MessageKind::kSnapshotReply:
      on_transfer_reply(datagram, now.monotonic);
      break;
    default:
      if (!is_ready_ && datagram.kind == MessageKind::kPositionRequest) {
        break;
      }
      if (!positions_.on_datagram(datagram, now.monotonic)) {
        receiver_.on_datagram(datagram, now.monotonic);
      }
  }
  if (!is_valid) {
    malformed_count_.add();
  }
}

void AccountService::on_poll(ClockReading now) {
  receiver_.on_poll(now.monotonic);
  update_state(now.monotonic);
  if (should_repeat_load_ && receiver_.get_fetcher().is_gap_unfillable() &&
      now.monotonic >= load_retry_time_) {
    load_retry_time_ = now.monotonic + kCheckpointRetryInterval;
    load_checkpoint();
  }
  run_transfer(now.monotonic);
  if (ready_sequence_) {
    positions_.request_list(now.monotonic);
  }
  if (is_ready_) {
    positions_.on_poll(get_applied_sequence(), now.monotonic);
  }
  if (now.monotonic >= other_shards_expiry_time_) {
    other_shards_.clear();
  }
  load_.observe_sequence(get_applied_sequence(), now.monotonic);
  if (get_applied_sequence() - saved_sequence_ >=
          load_.scale_count(context_.config.stream.ledger_checkpoint_event_count) ||
      (has_disk_error_ ? now.monotonic >= retry_time_
                       : has_unsaved_transfer_ && saved_sequence_ < consistent_sequence_)) {
    retry_time_ = now.monotonic + kCheckpointRetryInterval;
    save_checkpoint();
  }
  // Releases the journal through the older checkpoint only, in case the newer one is corrupt.
  receiver_.set_released_sequence(Sequence{checkpoints_.get_fallback_index()});
}

MonotonicTime AccountService::get_next_deadline(MonotonicTime now) const {
  // The state must also notice silence and a failed checkpoint.
  return std::clamp(transfer_ || !positions_.is_idle() ? now : receiver_.get_next_poll_time(),
                    now + 1ms, now + 100ms);
}

void AccountService::on_stop() { save_checkpoint(); }

/// An unusable checkpoint only costs time, unless the journal is trimmed and no other node has
/// the ledgers.
void AccountService::load_checkpoint() {
  auto checkpoint = checkpoints_.load_newest();
  should_repeat_load_ = !checkpoint || !*checkpoint || checkpoints_.get_read_error();
  if (!checkpoint) {
    spdlog::error("ignoring the ledger checkpoints: {}", checkpoint.error().message);
    return;
  }
  // This shard's own files may be from an earlier time with as many services.
  if (auto enclosing = load_enclosing_checkpoint(disk_, table_.get_filter());
      enclosing && (!*checkpoint || enclosing->index > (*checkpoint)->index)) {
    *checkpoint = std::move(enclosing);
  }
  if (!*checkpoint ||
      Sequence{(*checkpoint)->index} <= std::max(saved_sequence_, get_applied_sequence())) {
    return;  // None of this generation is ahead.
  }
  saved_sequence_ = Sequence{(*checkpoint)->index};
  const StoredLedgers stored = decode_ledgers(**checkpoint, table_.get_filter());
  receiver_.resume_after(saved_sequence_, stored.position);
  install_ledgers(stored.copy);
}

void AccountService::install_ledgers(const LedgerCopy& copy) {
  table_.replace_ledgers(copy.ledgers);
  positions_.clear();
  receiver_.get_fetcher().skip_through(copy.first_sequence);
  consistent_sequence_ = copy.last_sequence;
  has_initial_state_ = true;
  is_ready_ = false;
}

void AccountService::save_checkpoint() {
  const Sequence sequence = get_applied_sequence();
  if ((sequence == saved_sequence_ && !has_disk_error_) || sequence < consistent_sequence_ ||
      checkpoints_.is_saving()) {
    return;
  }
  checkpoint_buffer_->clear();
  append_value(*checkpoint_buffer_, receiver_.get_position());
  append_bytes(*checkpoint_buffer_, std::as_bytes(table_.get_ledgers()));
  checkpoints_.save(to_underlying(sequence), context_.versions->get_active_version(),
                    [buffer = checkpoint_buffer_] { return buffer; });
  saved_sequence_ = sequence;
  checkpoint_count_.add();
}

void AccountService::update_state(MonotonicTime now) {
  if (!ready_sequence_ && receiver_.is_live(now)) {
    ready_sequence_ = receiver_.get_fetcher().get_last_sequence();
  }
  is_ready_ = ready_sequence_ && !receiver_.get_error() &&
              get_applied_sequence() >= std::max(*ready_sequence_, consistent_sequence_);
  const bool is_lagging =
      receiver_.is_silent(now) ||
      receiver_.get_fetcher().get_lag() > context_.config.stream.retention_event_count;
  const std::optional<Error> disk_error = checkpoints_.get_error();
  if (disk_error && !has_disk_error_) {
    spdlog::error("cannot write a ledger checkpoint: {}", disk_error->message);
  }
  has_disk_error_ = disk_error || (has_disk_error_ && checkpoints_.is_saving());
  has_unsaved_transfer_ =
      has_unsaved_transfer_ && (saved_sequence_ < consistent_sequence_ ||
                                checkpoints_.is_saving() || checkpoints_.get_error());
  if (receiver_.get_error()) {
    context_.metrics.set_state("failed", false);
  } else if (has_disk_error_) {
    context_.metrics.set_state("degraded", false);  // It still serves snapshots.
  } else if (!is_ready_ || has_unsaved_transfer_ || positions_.is_copying()) {
    context_.metrics.set_state("recovering", false);
  } else {
    context_.metrics.set_state(is_lagging ? "lagging" : "ready", !is_lagging);
  }
}

/// A transfer runs beside the replay, and the first to catch up wins. Two services that start with
/// empty disks therefore never wait for each other.
void AccountService::run_transfer(MonotonicTime now) {
  const bool needs_transfer =
      (!is_ready_ && !has_initial_state_) || receiver_.get_fetcher().is_gap_unfillable();
  if (!needs_transfer || receiver_.get_error()) {
    transfer_.reset();
    return;
  }
  if (!transfer_) {
    transfer_.emplace(context_, table_.get_filter().remainder, get_applied_sequence() + 1);
  }
  if (receiver_.get_fetcher().is_gap_unfillable()) {
    transfer_->add_stored_sources();
  }
  transfer_->on_poll(now);
}

void AccountService::on_transfer_reply(const Datagram& datagram, MonotonicTime now) {
  auto copy = transfer_ ? transfer_->on_reply(datagram, now) : std::nullopt;
  if (!copy) {
    return;
  }
  transfer_.reset();
  if (copy->first_sequence > get_applied_sequence()) {
    spdlog::info("copied {} ledgers at sequence {} from {}", copy->ledgers.size(),
                 copy->first_sequence, format_node_name(datagram.source));
    install_ledgers(*copy);
    has_unsaved_transfer_ = true;
    transfer_count_.add();
  }
}

bool AccountService::send_snapshots(NodeId destination, Bytes payload) {
  const auto request = consume_value<SnapshotRequest>(payload);
  if (!request || !decode_array(payload, request_account_ids_) ||
      request_account_ids_.size() > kMaxSnapshotCount ||
      !std::ranges::all_of(request_account_ids_, [&](AccountId account_id) {
        return table_.get_filter().selects(account_id);
      })) {
    return false;
  }
  if (!is_ready_ && !request_account_ids_.empty()) {
    return true;
  }
  reply_ledgers_.clear();
  for (const AccountId account_id : request_account_ids_) {
    reply_ledgers_.push_back(table_.get_ledger(account_id));
  }
  snapshot_count_.add(reply_ledgers_.size());
  // Events are applied on this thread too, so the ledgers and their sequence are one atomic cut.
  send_ledgers(context_, destination,
               {.request_time = request->request_time,
                .sequence = get_applied_sequence(),
                .account_count = static_cast<std::uint32_t>(table_.get_ledgers().size()),
                .is_ready = is_ready_},
               reply_ledgers_);
  return true;
}

bool AccountService::send_page(NodeId destination, Bytes payload, MonotonicTime now) {
  const auto request = consume_value<LedgerPageRequest>(payload);
  const auto other_shard = consume_value<std::uint32_t>(payload);
  if (!request || !payload.empty() || request->ledger_count > kMaxSnapshotCount ||
      other_shard >= table_.get_filter().modulus) {
    return false;
  }
  const LedgerCopy* const copy = other_shard ? &load_other_shard(*other_shard, now) : nullptr;
  const Sequence sequence = copy != nullptr ? copy->first_sequence : get_applied_sequence();
  snapshot_count_.add(send_ledger_page(context_, destination, *request, sequence,
                                       copy != nullptr ? copy->ledgers : table_.get_ledgers()));
  return true;
}

/// A split can leave a shard only new services. Without a checkpoint, the copy has sequence 0,
/// which no transfer accepts.
const LedgerCopy& AccountService::load_other_shard(std::uint32_t shard, MonotonicTime now) {
  const auto [entry, is_new] = other_shards_.try_emplace(shard);
  if (is_new || entry->second.first_sequence != Sequence{}) {  // A failed load must expire.
    other_shards_expiry_time_ = now + kOtherShardCacheTime;
  }
  const AccountFilter accounts{table_.get_filter().modulus, shard};
  if (const auto checkpoint = is_new ? load_enclosing_checkpoint(disk_, accounts) : std::nullopt) {
    entry->second = decode_ledgers(*checkpoint, accounts).copy;
  }
  return entry->second;
}

}  // namespace kestrel

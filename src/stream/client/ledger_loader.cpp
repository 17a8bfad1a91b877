#include "stream/client/ledger_loader.h"

#include <algorithm>
#include <map>

#include "stream/client/range_fetcher.h"
#include "stream/send_array.h"

namespace kestrel {
namespace {

constexpr Duration kNewerSnapshotDelay = 5ms;
constexpr Duration kStaleSnapshotInterval = 200ms;
constexpr std::uint32_t kMaxHistoryAttemptCount = 4 * kReplicaCount;
constexpr std::size_t kMaxReplayCountPerStep = 512;

}  // namespace

LedgerLoader::LedgerLoader(const NodeContext& context, const PartitionState& partition,
                           ChainWalker& walker, StreamListener& listener)
    : transport_{context.transport},
      partition_{partition},
      walker_{walker},
      listener_{listener},
      generation_{context.genesis.generation},
      shards_{context.config},
      max_fresh_lag_{context.config.stream.retention_event_count},
      preferred_copy_indexes_(shards_.get_count(), context.node_id.index),
      request_count_{context.metrics.add_counter("snapshot_requests_total",
                                                 "Account snapshots requested, with retries")},
      ahead_count_{context.metrics.add_counter(
          "snapshots_ahead_total", "Snapshots that were ahead of the gateway's stream")},
      discard_count_{context.metrics.add_counter(
          "snapshots_discarded_total", "Snapshots whose later events could not be replayed")},
      replayed_count_{context.metrics.add_counter("snapshot_replayed_events_total",
                                                  "Events replayed onto snapshots")},
      malformed_count_{add_malformed_counter(context.metrics)} {}

void LedgerLoader::start_load(AccountId account_id, Sequence min_sequence) {
  cancel_load(account_id);
  loads_.emplace(account_id, Load{.min_sequence = min_sequence});
  queued_account_ids_.push_back(account_id);
}

void LedgerLoader::start_optional_load(AccountId account_id) {
  start_load(account_id, {});
  loads_.at(account_id).is_optional = true;
}

void LedgerLoader::reuse_ledger(const AccountLedger& ledger, Sequence sequence) {
  if (sequence >= partition_.join_sequence) {
    loads_.at(ledger.account_id).is_queued = false;
    requests_.add_request(ledger.account_id);
    on_snapshot(ledger, sequence);
  }
}

void LedgerLoader::cancel_load(AccountId account_id) {
  if (const auto load = loads_.extract(account_id)) {
    requests_.remove_request(account_id);
    waiting_loads_.erase({load.mapped().min_sequence, account_id});
    walker_.cancel_walk(load.mapped().walk_id);
  }
}

void LedgerLoader::on_reply(const Datagram& datagram, MonotonicTime now) {
  Bytes payload = datagram.payload;
  const auto header = consume_value<SnapshotReply>(payload);
  if (!header || datagram.source.role != Role::kAccountService ||
      !decode_array(payload, reply_ledgers_)) {
    malformed_count_.add();
    return;
  }
  if (reply_ledgers_.empty()) {
    return;  // Every service answers a probe, and the slowest does so last.
  }
  timer_.on_reply(header->request_time, now);
  preferred_copy_indexes_[shards_.get_service_shard(datagram.source)] =
      shards_.get_copy_index(datagram.source) +
      (get_lag(header->sequence) > max_fresh_lag_ ? 1 : 0);
  for (const AccountLedger& ledger : reply_ledgers_) {
    on_snapshot(ledger, header->sequence);
  }
}

void LedgerLoader::on_poll(MonotonicTime now) {
  poll_time_ = now;
  const std::size_t max_count = budget_.start_poll(now);
  for (std::size_t count = 0; count < max_count && !waiting_loads_.empty() &&
                              waiting_loads_.begin()->first <= partition_.applied_sequence;
       ++count) {
    continue_replay(waiting_loads_.extract(waiting_loads_.begin()).value().second);
  }
  admit_loads(max_count);
  if (!requests_.is_empty()) {
    send_requests(now, max_count);
  }
}

void LedgerLoader::admit_loads(std::size_t max_count) {
  for (; max_count > 0 && !queued_account_ids_.empty(); --max_count) {
    const auto entry = loads_.find(queued_account_ids_.front());
    queued_account_ids_.pop_front();
    if (entry != loads_.end() && std::exchange(entry->second.is_queued, false)) {
      requests_.add_request(entry->first);
    }
  }
}

void LedgerLoader::send_requests(MonotonicTime now, std::size_t max_count) {
  std::map<NodeId, std::vector<AccountId>> batches;  // By account service.
  requests_.send_due_requests(
      now, timer_.get_timeout(),
      [&](AccountId account_id) {
        const std::uint32_t shard = shards_.get_account_shard(account_id);
        std::optional<std::size_t>& copy_index = loads_.at(account_id).copy_index;
        copy_index = copy_index ? *copy_index + 1 : preferred_copy_indexes_[shard];
        batches[shards_.get_service(shard, *copy_index)].push_back(account_id);
        request_count_.add();
      },
      max_count);
  for (const auto& [service, account_ids] : batches) {
    send_array(transport_, service, MessageKind::kSnapshotRequest, SnapshotRequest{now},
               account_ids, kMaxSnapshotCount);
  }
}

/// Any snapshot is exact at its sequence, so the reply to an earlier request serves as well. The
/// replay onto a stale one can take long, so the other services are asked meanwhile.
void LedgerLoader::on_snapshot(const AccountLedger& ledger, Sequence snapshot_sequence) {
  const AccountId account_id = ledger.account_id;
  if (!requests_.contains(account_id)) {
    return;
  }
  Load& load = loads_.at(account_id);
  const std::uint64_t lag = get_lag(snapshot_sequence);
  if (load.is_replaying && lag > get_lag(load.snapshot_sequence) / 2) {
    requests_.add_request(account_id, poll_time_ + kStaleSnapshotInterval);
    return;
  }
  if (std::exchange(load.is_replaying, true)) {
    waiting_loads_.erase({load.min_sequence, account_id});
    walker_.cancel_walk(load.walk_id);
  }
  if (lag > max_fresh_lag_ && shards_.count_copies(0) > 1 && !load.is_optional) {
    requests_.add_request(account_id, poll_time_ + kNewerSnapshotDelay);
  } else {
    requests_.remove_request(account_id);
  }
  if (ledger.last_sequence >= load.ledger.last_sequence) {
    load.ledger = ledger.epoch == Epoch{} ? make_ledger({account_id}, generation_) : ledger;
  }
  load.snapshot_sequence = std::max(load.snapshot_sequence, snapshot_sequence);
  load.min_sequence = std::max(load.min_sequence, snapshot_sequence);
  waiting_loads_.emplace(load.min_sequence, account_id);
  ahead_count_.add(snapshot_sequence > partition_.applied_sequence ? 1 : 0);
}

void LedgerLoader::continue_replay(AccountId account_id) {
  Load& load = loads_.at(account_id);
  if (!replay_events(load)) {
    waiting_loads_.emplace(load.min_sequence, account_id);
    return;
  }
  const Sequence last_sequence = load.ledger.last_sequence;
  std::erase_if(load.chain_heads, [&](Sequence sequence) { return sequence <= last_sequence; });
  const Sequence chain_head = partition_.get_chain_head(account_id);
  if (!load.events.empty() && load.events.back().previous_sequence < last_sequence) {
    load.events.clear();  // The snapshot is not on this chain.
    request_newer_snapshot(account_id);
  } else if (!load.events.empty()) {
    start_walk(account_id, load.events.back().previous_sequence);
  } else if (!load.chain_heads.empty()) {
    start_walk(account_id, load.chain_heads.back());
  } else if (chain_head > last_sequence) {
    start_walk(account_id, chain_head);
  } else if (chain_head == Sequence{} && load.snapshot_sequence < partition_.join_sequence) {
    // Nothing shows whether the account had events between the snapshot and the join.
    request_newer_snapshot(account_id);
  } else {
    requests_.remove_request(account_id);
    listener_.on_ledger_loaded(loads_.extract(account_id).mapped().ledger);
  }
}

/// Applies the buffered events that continue the ledger. Returns false if it needs another step.
bool LedgerLoader::replay_events(Load& load) {
  for (std::size_t count = 0; count < kMaxReplayCountPerStep; ++count) {
    if (load.events.empty()) {
      return true;
    }
    if (load.events.back().sequence > load.ledger.last_sequence) {
      if (!apply_event(load.ledger, load.events.back())) {
        return true;
      }
      replayed_count_.add();
    }
    load.events.pop_back();
  }
  return false;
}

void LedgerLoader::start_walk(AccountId account_id, Sequence chain_head) {
  Load& load = loads_.at(account_id);
  const auto add_event = [&load](const StreamEvent& event) {
    if (load.events.size() == kMaxBufferedCount) {
      load.chain_heads.push_back(load.events.front().sequence);
      load.events.clear();
    }
    load.events.push_back(event);
    return true;
  };
  load.walk_id = walker_.start_walk(
      account_id, {load.ledger.last_sequence, chain_head}, add_event,
      [this, account_id](bool is_complete) { on_walk_completion(account_id, is_complete); },
      load.is_optional ? 0 : kMaxHistoryAttemptCount);
}

void LedgerLoader::on_walk_completion(AccountId account_id, bool is_complete) {
  if (is_complete) {
    continue_replay(account_id);
  } else {
    request_newer_snapshot(account_id);
  }
}

void LedgerLoader::request_newer_snapshot(AccountId account_id) {
  discard_count_.add();
  if (loads_.at(account_id).is_optional) {
    loads_.erase(account_id);
  } else {
    loads_.at(account_id).is_replaying = false;
    requests_.add_request(account_id, poll_time_ + kNewerSnapshotDelay);
  }
}

}  // namespace kestrel

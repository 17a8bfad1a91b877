#include "stream/client/position_fetcher.h"

#include <algorithm>
#include <utility>

#include "core/version_state.h"
#include "stream/client/range_fetcher.h"
#include "stream/send_array.h"

namespace kestrel {
namespace {

constexpr std::size_t kPromptAttemptsPerService = 3;
constexpr Duration kLateRequestInterval = 200ms;

bool is_valid_entry(const PositionEntry& entry) {
  return entry.id != 0 && to_underlying(entry.engine_id) < kMaxEngineCount;
}

}  // namespace

PositionFetcher::PositionFetcher(const NodeContext& context)
    : context_{context},
      shards_{context.config},
      services_(shards_.get_count()),
      preferred_indexes_(shards_.get_count(), context.node_id.index),
      snapshot_count_{context.metrics.add_counter(
          "position_snapshots_total", "Accounts' positions that an account service supplied")},
      malformed_count_{add_malformed_counter(context.metrics)} {
  for (std::uint32_t shard = 0; shard < shards_.get_count(); ++shard) {
    for (std::size_t index = 0; index < shards_.count_copies(shard); ++index) {
      if (const NodeId service = shards_.get_service(shard, index); service != context.node_id) {
        services_[shard].push_back(service);
      }
    }
  }
}

bool PositionFetcher::is_supported() const {
  return context_.versions->get_active_version() >= RuleVersion::kRelease041;
}

void PositionFetcher::start_query(AccountId account_id, SnapshotHandler on_snapshot) {
  const bool is_new = queries_.emplace(account_id, Query{std::move(on_snapshot)}).second;
  KESTREL_ASSERT(is_new, "account {} already has a position query", account_id);
  ++prompt_count_;
  requests_.add_request(account_id);
}

void PositionFetcher::cancel_query(AccountId account_id) {
  if (const auto query = queries_.extract(account_id)) {
    prompt_count_ -= query.mapped().is_prompt ? 1 : 0;
    requests_.remove_request(account_id);
  }
}

void PositionFetcher::subscribe_account(AccountId account_id, Sequence day_start) {
  if (is_supported()) {
    subscriptions_[shards_.get_account_shard(account_id)].push_back(account_id);
    day_start_ = day_start;
  }
}

void PositionFetcher::on_reply(const Datagram& datagram, MonotonicTime now) {
  Bytes payload = datagram.payload;
  const auto reply = consume_value<PositionReply>(payload);
  if (!reply || datagram.source.role != Role::kAccountService ||
      !decode_array(payload, reply_entries_) ||
      !std::ranges::all_of(reply_entries_, is_valid_entry)) {
    return malformed_count_.add();
  }
  const auto entry = queries_.find(reply->account_id);
  if (entry == queries_.end()) {
    return;
  }
  Query& query = entry->second;
  if (reply->is_refusal) {
    if (query.is_prompt) {
      requests_.add_request(reply->account_id);
    }
    return;
  }
  PositionSnapshot& snapshot = query.snapshot;
  if (reply->last_sequence != snapshot.last_sequence) {
    snapshot = {reply->last_sequence};
  }
  for (const PositionEntry& position : reply_entries_) {
    snapshot.totals.insert_entry(position);
  }
  if (snapshot.totals.get_entry_count() != reply->entry_count) {
    return;
  }
  timer_.on_reply(reply->request_time, now);
  const std::uint32_t shard = shards_.get_account_shard(reply->account_id);
  preferred_indexes_[shard] =
      std::ranges::find(services_[shard], datagram.source) - services_[shard].begin();
  snapshot_count_.add();
  Query completed = std::move(query);
  cancel_query(reply->account_id);
  completed.on_snapshot(std::move(completed.snapshot));
}

void PositionFetcher::on_poll(MonotonicTime now) {
  send_subscriptions();
  if (!requests_.is_empty()) {
    send_requests(now);
  }
}

void PositionFetcher::send_requests(MonotonicTime now) {
  std::vector<AccountId> late_account_ids;
  requests_.send_due_requests(now, timer_.get_timeout(), [&](AccountId account_id) {
    Query& query = queries_.at(account_id);
    const std::uint32_t shard = shards_.get_account_shard(account_id);
    const std::span<const NodeId> services = services_[shard];
    if (query.attempt_count >= kPromptAttemptsPerService * services.size()) {
      late_account_ids.push_back(account_id);
    }
    if (query.attempt_count == 0) {
      query.first_service_index = preferred_indexes_[shard];
    }
    if (!services.empty()) {
      context_.transport.send(
          services[(query.first_service_index + query.attempt_count++) % services.size()],
          MessageKind::kPositionRequest, to_bytes(PositionRequest{now, account_id}), {});
    }
  });
  for (const AccountId account_id : late_account_ids) {
    const auto entry = queries_.find(account_id);
    if (entry == queries_.end()) {
      continue;
    }
    requests_.add_request(account_id, now + kLateRequestInterval);
    if (std::exchange(entry->second.is_prompt, false)) {
      --prompt_count_;
      const SnapshotHandler on_snapshot = entry->second.on_snapshot;  // It may cancel the query.
      on_snapshot(std::nullopt);
    }
  }
}

void PositionFetcher::send_subscriptions() {
  for (const auto& [shard, account_ids] : subscriptions_) {
    for (const NodeId service : services_[shard]) {
      send_array(context_.transport, service, MessageKind::kPositionSubscription,
                 PositionSubscription{day_start_}, account_ids,
                 get_array_capacity<PositionSubscription, AccountId>(context_.config));
    }
  }
  subscriptions_.clear();
}

}  // namespace kestrel

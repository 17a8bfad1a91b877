#include "accounts/position_cache.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <ranges>

#include "stream/client/range_fetcher.h"
#include "stream/send_array.h"

namespace kestrel {
namespace {

constexpr std::size_t kMaxLoadStartsPerPoll = 256;
constexpr std::size_t kListAttemptsPerPeer = 4;
constexpr Duration kListTimeout = 50ms;

}  // namespace

PositionCache::PositionCache(const NodeContext& context, const LedgerTable& ledgers,
                             ReplicaSelector& selector)
    : context_{context},
      ledgers_{ledgers},
      walker_{context, retention_, selector},
      journal_{context, selector},
      snapshots_{context},
      account_count_{context.metrics.add_gauge(
          "position_accounts", "Accounts whose positions this account service has loaded")},
      malformed_count_{add_malformed_counter(context.metrics)} {}

// Each pass overlaps the cache misses of the next one.
void PositionCache::update_trackers(EventSpan events) {
  while (!events.empty()) {
    boost::container::static_vector<std::pair<PositionTracker*, const StreamEvent*>,
                                    kPrefetchBatchSize>
        updates;
    for (const StreamEvent& event : consume_prefix(events, kPrefetchBatchSize)) {
      if (const auto entry = trackers_.find(event.account_id); entry != trackers_.end()) {
        updates.emplace_back(entry->second.get(), &event);
        prefetch_object(*entry->second);
      }
    }
    for (const auto& [tracker, event] : updates) {
      tracker->prefetch_entry(*event);
    }
    for (const auto& [tracker, event] : updates) {
      tracker->on_live_event(*event);
    }
  }
}

void PositionCache::clear() {
  trackers_.clear();
  queued_account_ids_.clear();
  account_count_.set(0);
  is_copying_ = true;
  has_list_ = false;
  list_attempt_count_ = 0;
}

bool PositionCache::on_datagram(const Datagram& datagram, MonotonicTime now) {
  bool is_valid = true;
  switch (datagram.kind) {
    case MessageKind::kPositionRequest:
      is_valid = send_positions(datagram.source, datagram.payload);
      break;
    case MessageKind::kPositionSubscription:
      is_valid = on_subscription(datagram.source, datagram.payload);
      break;
    case MessageKind::kPositionReply:
      snapshots_.on_reply(datagram, now);
      break;
    case MessageKind::kHistoryReply:
      walker_.on_reply(datagram, now);
      break;
    case MessageKind::kAccountReply:
      journal_.on_reply(datagram, now);
      break;
    default:
      return false;
  }
  malformed_count_.add(is_valid ? 0 : 1);
  return true;
}

void PositionCache::on_poll(Sequence applied_sequence, MonotonicTime now) {
  // Until then, a ledger can be of the previous day.
  if (applied_sequence >= day_start_) {
    start_loads();
  }
  snapshots_.on_poll(now);
  walker_.on_poll(now);
  journal_.on_poll(now);
  is_copying_ = is_copying();
}

bool PositionCache::is_idle() const {
  return !is_copying() && queued_account_ids_.empty() && snapshots_.is_idle() &&
         walker_.is_idle() && journal_.is_idle();
}

void PositionCache::start_loads() {
  const PositionSources sources{context_.genesis, snapshots_, walker_, journal_};
  for (std::size_t count = 0; count < kMaxLoadStartsPerPoll && !queued_account_ids_.empty();
       ++count) {
    const AccountLedger ledger = ledgers_.get_ledger(queued_account_ids_.front());
    queued_account_ids_.pop_front();
    PositionTracker& tracker = *trackers_.at(ledger.account_id);
    tracker.start_load(sources, ledger, day_start_, /*may_have_snapshot=*/true, [this, &tracker] {
      account_count_.add(tracker.get_state() == PositionTracker::State::kLoaded ? 1 : 0);
    });
  }
}

bool PositionCache::send_positions(NodeId destination, Bytes payload) {
  const auto request = consume_value<PositionRequest>(payload);
  if (!request || !payload.empty()) {
    return false;
  }
  PositionReply reply{.request_time = request->request_time, .account_id = request->account_id};
  std::vector<PositionEntry> entries;
  const auto entry = trackers_.find(request->account_id);
  reply.is_refusal =
      entry == trackers_.end() || entry->second->get_state() != PositionTracker::State::kLoaded;
  if (!reply.is_refusal) {
    entries = entry->second->get_totals().list_entries();
    reply.last_sequence = entry->second->get_last_sequence();
    reply.entry_count = entries.size();
  }
  if (entries.empty()) {
    context_.transport.send(destination, MessageKind::kPositionReply, to_bytes(reply), {});
  }
  send_array(context_.transport, destination, MessageKind::kPositionReply, reply, entries,
             get_array_capacity<PositionReply, PositionEntry>(context_.config));
  return true;
}

bool PositionCache::on_subscription(NodeId source, Bytes payload) {
  const auto header = consume_value<PositionSubscription>(payload);
  std::vector<AccountId> account_ids;
  if (!header || !decode_array(payload, account_ids) ||
      !std::ranges::all_of(account_ids, [&](AccountId account_id) {
        return account_id != kNoAccount && ledgers_.get_filter().selects(account_id);
      })) {
    return false;
  }
  day_start_ = std::max(day_start_, header->day_start);
  for (const AccountId account_id : account_ids) {
    if (std::unique_ptr<PositionTracker>& tracker = trackers_[account_id]; !tracker) {
      tracker = std::make_unique<PositionTracker>();
      queued_account_ids_.push_back(account_id);
    }
  }
  has_list_ = has_list_ || header->is_list_end;
  if (header->is_list_request) {
    send_list(source);
  }
  return true;
}

// The gateways' next subscriptions make up for a lost part.
void PositionCache::send_list(NodeId destination) {
  const auto keys = std::views::keys(trackers_);
  send_array(context_.transport, destination, MessageKind::kPositionSubscription,
             PositionSubscription{day_start_}, std::vector<AccountId>{keys.begin(), keys.end()},
             get_array_capacity<PositionSubscription, AccountId>(context_.config));
  context_.transport.send(destination, MessageKind::kPositionSubscription,
                          to_bytes(PositionSubscription{.is_list_end = true}), {});
}

void PositionCache::request_list(MonotonicTime now) {
  if (has_list_ || now < list_request_time_) {
    return;
  }
  const std::span<const NodeId> peers = snapshots_.get_services(ledgers_.get_filter().remainder);
  has_list_ =
      !snapshots_.is_supported() || list_attempt_count_ == kListAttemptsPerPeer * peers.size();
  if (!has_list_) {
    list_request_time_ = now + kListTimeout;
    context_.transport.send(peers[list_attempt_count_++ % peers.size()],
                            MessageKind::kPositionSubscription,
                            to_bytes(PositionSubscription{.is_list_request = true}), {});
  }
}

}  // namespace kestrel

#include "gateway/queries/order_id_lookups.h"

#include <algorithm>

namespace kestrel::gateway {
namespace {

constexpr Duration kStartDelay = 1ms;  // A session without other accounts has ended by then.
constexpr Duration kRetryInterval = 50ms;

}  // namespace

void OrderIdLookups::start_lookup(const Account& account) {
  if (queries_.is_waiting_for_fence(account) && tags_.try_emplace(&account, ++last_tag_).second) {
    lookups_[last_tag_] = {.account = &account, .send_time = context_.now.monotonic + kStartDelay};
  }
}

void OrderIdLookups::cancel_lookup(const Account& account) {
  if (const auto entry = tags_.find(&account); entry != tags_.end()) {
    stream_.cancel_execution_load(entry->second, account.get_id());
    lookups_.erase(entry->second);
    tags_.erase(entry);
  }
}

void OrderIdLookups::on_acquire_reply(const AcquireReply& reply, const EngineScope& scope) {
  if (const auto entry = lookups_.find(reply.tag); entry != lookups_.end()) {
    entry->second.min_epoch = reply.epoch;
    entry->second.scope = scope;
    send_requests(reply.tag, entry->second);
  }
}

void OrderIdLookups::on_engine_reply(const OrderIdReply& reply) {
  const auto entry = lookups_.find(reply.tag);
  if (entry == lookups_.end()) {
    return;
  }
  Lookup& lookup = entry->second;
  // No session has had an account with the initial epoch, so no fence is due.
  lookup.has_stale_reply |=
      (reply.epoch < lookup.min_epoch && !is_initial_epoch(lookup.min_epoch)) ||
      reply.day_number > lookup.day_number;
  if (reply.day_number == lookup.day_number) {
    lookup.highest_order_id = std::max(lookup.highest_order_id, reply.highest_order_id);
  }
  if (--lookup.unanswered_count > 0) {
    return;
  }
  if (lookup.has_stale_reply || !context_.day.lacks_inherited_order_ids()) {
    return finish_lookup(lookup, /*is_lower_bound=*/false);
  }
  // Without positions, the replay has only the executions of earlier generations.
  stream_.replay_day_executions(reply.tag, lookup.account->get_id(), Sequence{}, lookup.day_number,
                                {});
}

void OrderIdLookups::on_execution_page(std::uint64_t tag, EventSpan reports, ReplayStatus status) {
  const auto entry = lookups_.find(tag);
  if (entry == lookups_.end()) {
    return;
  }
  Lookup& lookup = entry->second;
  for (const StreamEvent& event : reports) {
    lookup.highest_order_id =
        std::max(lookup.highest_order_id, event.get_body<TradeReport>().order_id);
  }
  if (status == ReplayStatus::kMore) {
    stream_.continue_execution_replay(tag, lookup.account->get_id());
  } else {
    finish_lookup(lookup, /*is_lower_bound=*/status == ReplayStatus::kUnavailable);
  }
}

void OrderIdLookups::finish_lookup(Lookup& lookup, bool is_lower_bound) {
  if (lookup.has_stale_reply || lookup.day_number != context_.day.get_number()) {
    lookup.send_time = context_.now.monotonic + kRetryInterval;
    if (context_.reference_data.get_risk_settings().has_engine_sets()) {
      lookup.min_epoch = {};  // An engine may have left the set, and then gets no later fence.
    }
  } else {
    queries_.report_highest_order_id(*lookup.account, lookup.highest_order_id, is_lower_bound);
    cancel_lookup(*lookup.account);
  }
}

// A new tag keeps the other engines' replies to the earlier requests from counting.
void OrderIdLookups::on_engine_reset() {
  tags_.clear();
  for (const auto& [tag, lookup] : std::exchange(lookups_, {})) {
    stream_.cancel_execution_load(tag, lookup.account->get_id());
    start_lookup(*lookup.account);
  }
}

void OrderIdLookups::on_sequencer_reset() {
  for (auto& [tag, lookup] : lookups_) {
    if (lookup.min_epoch == Epoch{}) {
      lookup.send_time = context_.now.monotonic;
    }
  }
}

void OrderIdLookups::run_timers() {
  for (auto& [tag, lookup] : lookups_) {
    if (lookup.send_time <= context_.now.monotonic) {
      send_requests(tag, lookup);
    }
  }
}

void OrderIdLookups::send_requests(std::uint64_t tag, Lookup& lookup) {
  const AccountId account_id = lookup.account->get_id();
  const EngineSet engines = context_.get_all_engines() & EngineSet{lookup.scope.engines};
  lookup = {.account = lookup.account,
            .min_epoch = lookup.min_epoch,
            .scope = lookup.scope,
            .send_time = MonotonicTime::max(),
            .day_number = context_.day.get_number(),
            .unanswered_count = engines.count(),
            .has_stale_reply = lookup.scope.day_number > context_.day.get_number()};
  if (lookup.min_epoch == Epoch{}) {
    // No account has this epoch, and the refusal has the current one.
    return sequencer_.send_message(
        AcquireRequest{.account_id = account_id, .expected_epoch = Epoch{UINT64_MAX}, .tag = tag});
  }
  for (std::size_t index = 0; index < context_.engines.size(); ++index) {
    if (engines[index]) {
      context_.engines[index].request_order_id({.account_id = account_id, .tag = tag});
    }
  }
}

}  // namespace kestrel::gateway

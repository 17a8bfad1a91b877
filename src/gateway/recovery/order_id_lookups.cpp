#include "gateway/recovery/order_id_lookups.h"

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
    lookups_.erase(entry->second);
    tags_.erase(entry);
  }
}

void OrderIdLookups::on_acquire_reply(const AcquireReply& reply) {
  if (const auto entry = lookups_.find(reply.tag); entry != lookups_.end()) {
    entry->second.min_epoch = reply.epoch;
    send_requests(reply.tag, entry->second);
  }
}

void OrderIdLookups::on_engine_reply(const OrderIdReply& reply) {
  const auto entry = lookups_.find(reply.tag);
  if (entry == lookups_.end()) {
    return;
  }
  Lookup& lookup = entry->second;
  lookup.has_stale_reply |= reply.epoch < lookup.min_epoch || reply.day_number > lookup.day_number;
  if (reply.day_number == lookup.day_number) {
    lookup.highest_order_id = std::max(lookup.highest_order_id, reply.highest_order_id);
  }
  if (--lookup.unanswered_count > 0) {
    return;
  }
  if (lookup.has_stale_reply || lookup.day_number != get_day_number()) {
    lookup.send_time = context_.now.monotonic + kRetryInterval;
  } else {
    queries_.report_highest_order_id(*lookup.account, lookup.highest_order_id);
    cancel_lookup(*lookup.account);
  }
}

// The reset of an engine's channel closes every session, and so cancels every lookup.
void OrderIdLookups::on_sequencer_reset() {
  for (auto& [tag, lookup] : lookups_) {
    if (lookup.min_epoch == Epoch{}) {
      lookup.send_time = context_.now.monotonic;
    }
  }
}

void OrderIdLookups::run_timers() {
  for (auto& [tag, lookup] : lookups_) {
    // No engine knows the order ids that an earlier generation used today.
    if (lookup.send_time <= context_.now.monotonic && !queries_.is_day_inherited()) {
      send_requests(tag, lookup);
    }
  }
}

void OrderIdLookups::send_requests(std::uint64_t tag, Lookup& lookup) {
  const AccountId account_id = lookup.account->get_id();
  lookup = {.account = lookup.account,
            .min_epoch = lookup.min_epoch,
            .send_time = MonotonicTime::max(),
            .day_number = get_day_number(),
            .unanswered_count = context_.engines.size()};
  if (lookup.min_epoch == Epoch{}) {
    // No account has this epoch, and the refusal has the current one.
    return sequencer_.send_message(
        AcquireRequest{.account_id = account_id, .expected_epoch = Epoch{UINT64_MAX}, .tag = tag});
  }
  for (EngineLink& engine : context_.engines) {
    engine.request_order_id({.account_id = account_id, .tag = tag});
  }
}

}  // namespace kestrel::gateway

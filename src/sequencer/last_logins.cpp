#include "sequencer/last_logins.h"

#include <algorithm>

namespace kestrel {
namespace {

constexpr Duration kMaxTransitDuration = 1min;
constexpr int kDriftDivisor = 1000;  // NTP slews each clock by at most 500 ppm.

// It assumes a transit time of zero, so it depends on no wall clock.
LogTime get_max_arrival_time(const LoginAcquireRequest& request, EntryTime time) {
  return time.log - request.age_us * 1us;
}

Duration get_round_trip(const LoginAcquireRequest& request, EntryTime time) {
  return time.log - std::clamp(request.min_send_time, time.log - kMaxTransitDuration, time.log);
}

// The wall clocks give the transit time. They are trusted only within the round trip that ends with
// `request`, which bounds the effect of their skew.
LogTime estimate_arrival_time(const LoginAcquireRequest& request, EntryTime time) {
  const Duration round_trip = get_round_trip(request, time);
  const Duration transit =
      time.wall - std::clamp(request.send_time, time.wall - round_trip, time.wall);
  return get_max_arrival_time(request, time) - transit;
}

// A gateway closes a login with early requests whose reply is late, so a grant would end both
// sessions. Unless that reply is expected to be late, the order must hold without a wall clock.
bool must_yield_early(const LoginAcquireRequest& request, EntryTime time,
                      LogTime other_arrival_time) {
  return request.acquire.uses_v3_rules && request.has_early_requests &&
         (request.age_us * 1us + get_round_trip(request, time) > kLateGrantDelay ||
          get_max_arrival_time(request, time) < other_arrival_time);
}

}  // namespace

// A gateway orders its own logins. It has already ended its previous session, so a refusal would
// leave the account to nobody.
bool LastLogins::is_superseded(GatewayId gateway_id, const LoginAcquireRequest& request,
                               EntryTime time) const {
  const auto iterator = entries_.find(request.acquire.account_id);
  if (iterator == entries_.end() || iterator->second.gateway_id == gateway_id ||
      request.is_abandoned || request.acquire.expected_epoch != Epoch{}) {
    return false;
  }
  const Entry& entry = iterator->second;
  const LogTime arrival_time = estimate_arrival_time(request, time);
  return (time.log - arrival_time > kLateGrantDelay ||
          must_yield_early(request, time, entry.arrival_time)) &&
         arrival_time <
             (request.has_early_requests ? entry.arrival_time : entry.unconditional_arrival_time);
}

void LastLogins::add_login(GatewayId gateway_id, const LoginAcquireRequest& request, EntryTime time,
                           Sequence sequence, AcquireReply& reply) {
  Entry& entry = entries_[request.acquire.account_id];
  reply.previous_sequence = entry.sequence;
  const bool is_new_window = entry.window_start_time < time.log - kLateGrantDelay;
  if (is_new_window) {
    entry.window_start_time = time.log;
    entry.conflict_time = entry.grant_time;
  }
  if (entry.conflict_time != LogTime::min() && (!is_new_window || request.acquire.uses_grant_age)) {
    const Duration age = time.log - entry.conflict_time;
    const Duration drift = request.acquire.uses_grant_age ? age / kDriftDivisor : Duration{};
    reply.conflict_age_ms =
        static_cast<std::uint16_t>(std::clamp<std::int64_t>((age - drift) / 1ms, 0, UINT16_MAX));
  }
  const LogTime arrival_time = estimate_arrival_time(request, time);
  entry.arrival_time = std::max(entry.arrival_time, arrival_time);
  if (request.acquire.expected_epoch == Epoch{}) {
    entry.unconditional_arrival_time = std::max(entry.unconditional_arrival_time, arrival_time);
  }
  if (!request.is_abandoned || request.is_resumable) {  // A client can read its end marker.
    entry.conflict_time = std::max(entry.conflict_time, get_max_arrival_time(request, time));
    entry.grant_time = time.log;
    entry.sequence = sequence;
  }
  entry.gateway_id = gateway_id;
}

// The other times keep dead orders dead, so they must not depend on a wall clock.
void LastLogins::on_log_time_skipped(Duration duration) {
  for (auto& [account_id, entry] : entries_) {
    entry.arrival_time += duration;
    entry.unconditional_arrival_time += duration;
  }
}

// The time between two views is unknown, so their grants are never concurrent.
void LastLogins::on_view_started(Duration log_time_gap) {
  for (auto& [account_id, entry] : entries_) {
    entry.window_start_time = LogTime::min();
    if (entry.grant_time != LogTime::min()) {
      entry.grant_time += log_time_gap;
    }
  }
}

void LastLogins::save_state(CheckpointWriter& checkpoint) const {
  save_field(checkpoint, std::uint64_t{entries_.size()});
  for (const auto& [account_id, entry] : entries_) {
    save_fields(checkpoint, account_id, entry.arrival_time, entry.unconditional_arrival_time,
                entry.window_start_time, entry.conflict_time, entry.grant_time, entry.sequence,
                entry.gateway_id);
  }
}

void LastLogins::load_state(Bytes& checkpoint) {
  entries_.clear();
  std::uint64_t entry_count = 0;
  load_field(checkpoint, entry_count);
  while (entries_.size() < entry_count) {
    AccountId account_id{};
    Entry entry;
    load_fields(checkpoint, account_id, entry.arrival_time, entry.unconditional_arrival_time,
                entry.window_start_time, entry.conflict_time, entry.grant_time, entry.sequence,
                entry.gateway_id);
    entries_.emplace(account_id, entry);
  }
}

}  // namespace kestrel

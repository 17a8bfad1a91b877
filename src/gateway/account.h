#pragma once

#include <bitset>
#include <boost/circular_buffer.hpp>
#include <cstdint>
#include <list>
#include <map>
#include <variant>
#include <vector>

#include "gateway/account/exposure.h"
#include "gateway/account/rate_limiter.h"
#include "gateway/order_table.h"
#include "gateway/pending_requests.h"
#include "gateway/work_list.h"
#include "stream/account_ledger.h"
#include "wire/order_messages.h"
#include "wire/ouch_messages.h"

namespace kestrel::gateway {

struct Session;

using EngineSet = std::bitset<kMaxEngineCount>;

enum class AccountState : std::uint8_t {
  kAcquiring,  // Waiting for the sequencer to grant an epoch.
  kFencing,    // Waiting for fence replies or the ledger.
  kActive,     // The only state in which the gateway approves a spend.
  kKilled,     // The sequencer holds the epoch until reinstatement.
  kMoved,      // Another session owns the account. Final.
};

/// A request that takes an order id but that Kestrel does not implement.
struct UnsupportedRequest {
  OrderId order_id{};
};

struct HeldRequest {
  std::variant<ouch::EnterOrder, ouch::ReplaceOrder, ouch::MassCancel, UnsupportedRequest> request;
  MonotonicTime arrival_time;
  std::uint64_t sent_count = 0;  // Of the account's PendingRequests, at the arrival.
};

/// A cancel whose order may be held, or may yet be restated by an engine.
struct DeferredCancel {
  Quantity quantity = kMaxQuantity;
  bool follows_held_request = false;  // Otherwise it must not affect an order that arrives later.
};

struct AccountHolds {
  boost::circular_buffer<HeldRequest> requests;
  OrderId highest_order_id{};  // Of the requests held since the queue was last empty.
  std::map<OrderId, DeferredCancel> deferred_cancels;
};

struct PendingMassCancel {
  ouch::MassCancel request;
  std::size_t unanswered_count = 0;
};

struct PendingQuery {
  ouch::AccountQuery request;
  MonotonicTime arrival_time;
};

/// An engine's executions of the account before this session's first fence.
struct FencePosition {
  std::uint64_t execution_count = 0;
  MatchNumber last_match_number{};
};

struct ChangedTag;
struct HoldingTag;
struct KilledTag;

/// One account as held for one session. The fields that every order touches fill three cache lines.
struct alignas(64) Account : ListHook<ChangedTag>, ListHook<HoldingTag>, ListHook<KilledTag> {
  Account(AccountId account_id, Session* owning_session, std::uint8_t user_ref_index)
      : id{account_id}, account_index{user_ref_index}, session{owning_session} {}

  /// Returns whether this object has held `response_epoch`. Each epoch after the first is acquired
  /// conditionally, so no other session's epoch lies in between.
  [[nodiscard]] bool has_held(EpochTag tag) const {
    const Epoch response_epoch = tag.expand(epoch);
    return response_epoch == epoch || (first_epoch <= response_epoch && response_epoch < epoch);
  }

  /// A gateway does not see a killed account's events, so a request is refused only once the
  /// sequencer has confirmed that no reinstatement preceded its `arrival_time`.
  [[nodiscard]] bool was_killed_at(MonotonicTime arrival_time) const {
    return state == AccountState::kKilled && arrival_time <= kill_confirmation_time;
  }

  /// Starts loading the cache lines that an order or a response touches.
  void prefetch_fields() const {
    prefetch_line(&id);
    prefetch_line(&ledger);
    prefetch_line(&pending_requests);
  }

  alignas(64) AccountId id;
  AccountState state = AccountState::kAcquiring;
  std::uint8_t account_index;
  bool has_ledger = false;         // Whether `ledger` is exact at the stream's applied sequence.
  bool has_held_requests = false;  // Saves the order path a cache line of `holds`.
  Session* session;                // Null if the account was acquired for a withdrawal.
  Epoch epoch{};                   // The latest grant; 0 before the first.
  OrderId highest_order_id{};
  Exposure exposure;
  OrderTable orders;
  alignas(64) AccountLedger ledger;
  alignas(64) PendingRequests pending_requests;

  AccountHolds holds;
  RateLimiter rate_limiter;
  Epoch first_epoch{};
  Epoch expected_epoch{};  // Condition of the next acquire: `epoch`, or the kill that followed it.
  std::uint64_t acquire_tag = 0;  // Of the acquire request in flight; 0 for none.
  MonotonicTime acquire_time;
  MonotonicTime kill_confirmation_time;  // The account was killed at this time or later.
  MonotonicTime activation_time;
  EngineSet unfenced_engines;    // Have not replied to the fence of `epoch`.
  EngineSet unrestated_engines;  // Have not replied to any fence, so their orders are unknown.
  std::vector<FencePosition> fence_positions;  // Indexed by EngineId.
  std::map<OrderId, PendingMassCancel> mass_cancels;
  std::vector<Transfer> reserved_withdrawals;
  std::list<PendingQuery> queries;
  std::uint64_t execution_load_tag = 0;  // Of the load for the oldest query; 0 for none.
  bool is_cursor_missing = false;  // The client asked for its cursor while the account was killed.
};

}  // namespace kestrel::gateway

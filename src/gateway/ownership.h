#pragma once

#include "gateway/cancel_router.h"
#include "gateway/gateway_context.h"
#include "gateway/hold_queues.h"
#include "stream/client/stream_subscriber.h"
#include "wire/sequencer_messages.h"

namespace kestrel::gateway {

/// Acquires and releases accounts (P2). It makes every change of AccountState.
///
/// A takeover is a grant from the sequencer, then a fence at every engine and, meanwhile, a ledger
/// load through the grant. See journal/takeover-and-fencing.md.
class Ownership {
 public:
  Ownership(GatewayContext& context, StreamSubscriber& stream, HoldQueues& holds,
            CancelRouter& cancels);

  /// Starts a takeover, which is conditional if `account.expected_epoch` is set.
  void acquire_account(Account& account);
  void on_acquire_reply(const AcquireReply& reply);
  void on_fence_reply(Account& account, EngineId engine_id, const FenceReply& reply);
  void on_ledger_loaded(Account& account, const AccountLedger& ledger);

  /// The one recovery path: discards the ledger and exposure, and repeats the takeover on condition
  /// that the epoch is still this gateway's. The session and its reports continue.
  void reacquire_account(Account& account);

  /// Handles a kEpochGranted or kAccountKilled event.
  void on_epoch_event(Account& account, const StreamEvent& event);

  /// Asks the sequencer whether the killed accounts have been reinstated.
  void probe_killed_accounts();

  /// Must precede the destruction of an acquired account.
  void release_account(Account& account);

 private:
  void send_acquire_request(Account& account);
  void start_fencing(Account& account, const AcquireReply& grant);
  void activate_if_complete(Account& account);
  void on_later_epoch(Account& account, bool is_kill);
  void mark_killed(Account& account);
  void mark_moved(Account& account);
  void deactivate_account(Account& account, AccountState state);

  GatewayContext& context_;
  StreamSubscriber& stream_;
  HoldQueues& holds_;
  CancelRouter& cancels_;
  std::uint64_t acquire_count_ = 0;
  WorkList<Account, KilledTag> killed_accounts_;
  Metric& takeover_count_;
  Metric& reacquire_count_;
  Metric& move_count_;
  Metric& kill_count_;
};

}  // namespace kestrel::gateway

#include "gateway/ownership.h"

#include <algorithm>

#include "gateway/session.h"

namespace kestrel::gateway {
namespace {

/// Applies while none of the account's requests waits for the answer.
constexpr Duration kIdleKillProbeInterval = 1s;

Epoch get_next_epoch(Epoch epoch) { return Epoch{to_underlying(epoch) + 1}; }

}  // namespace

Ownership::Ownership(GatewayContext& context, StreamSubscriber& stream, HoldQueues& holds,
                     CancelRouter& cancels)
    : context_{context},
      stream_{stream},
      holds_{holds},
      cancels_{cancels},
      takeover_count_{
          context.node.metrics.add_counter("gateway_takeovers_total", "Account logins completed")},
      reacquire_count_{context.node.metrics.add_counter(
          "gateway_reacquires_total", "Conditional logins started to recover an account")},
      move_count_{context.node.metrics.add_counter("gateway_accounts_moved_total",
                                                   "Accounts lost to a later owner")},
      kill_count_{context.node.metrics.add_counter("gateway_accounts_killed_total",
                                                   "Accounts stopped by the kill switch")} {}

void Ownership::acquire_account(Account& account) {
  if (Account* const previous = context_.accounts.find_current(account.id)) {
    mark_moved(*previous);
  }
  account.unrestated_engines = context_.all_engines;
  account.fence_positions.resize(context_.engine_channels.size());
  context_.accounts.insert(account);
  send_acquire_request(account);
}

void Ownership::on_acquire_reply(const AcquireReply& reply) {
  Account* const account = context_.accounts.find_current(reply.account_id);
  if (account == nullptr || account->acquire_tag != reply.tag) {
    return;
  }
  account->acquire_tag = 0;
  if (reply.status == RequestStatus::kOk) {
    start_fencing(*account, reply);
  } else if (reply.status == RequestStatus::kAccountKilled) {
    account->kill_confirmation_time = account->acquire_time;
    account->expected_epoch = reply.epoch;
    mark_killed(*account);
  } else {
    mark_moved(*account);
  }
}

void Ownership::on_fence_reply(Account& account, EngineId engine_id, const FenceReply& reply) {
  const std::size_t engine_index = to_underlying(engine_id);
  if (account.unrestated_engines[engine_index]) {
    account.unrestated_engines.reset(engine_index);
    account.fence_positions[engine_index] = {reply.execution_count, reply.last_match_number};
    account.highest_order_id = std::max(account.highest_order_id, reply.highest_order_id);
    holds_.on_orders_restated(account);
  }
  if (reply.epoch == account.epoch) {
    account.exposure.add_fence_reply(reply.net_reserved);
    account.unfenced_engines.reset(engine_index);
    activate_if_complete(account);
  }
}

void Ownership::on_ledger_loaded(Account& account, const AccountLedger& ledger) {
  if (ledger.epoch != account.epoch) {
    on_later_epoch(account, ledger.owner == kNoGateway);
    return;
  }
  account.ledger = ledger;
  account.has_ledger = true;
  activate_if_complete(account);
}

void Ownership::reacquire_account(Account& account) {
  if (account.state != AccountState::kFencing && account.state != AccountState::kActive) {
    return;
  }
  reacquire_count_.add();
  deactivate_account(account, AccountState::kAcquiring);
  send_acquire_request(account);
}

void Ownership::on_epoch_event(Account& account, const StreamEvent& event) {
  const Epoch epoch = event.get_body<EpochChange>().epoch;
  if (account.expected_epoch == Epoch{} || epoch <= account.expected_epoch) {
    return;
  }
  // The stream can overtake an acquire reply, so the event may be this account's own grant or
  // follow it. The reply and the ledger load then determine the state.
  const bool is_kill = event.type == EventType::kAccountKilled;
  const bool prevents_own_grant = !is_kill && epoch == get_next_epoch(account.expected_epoch) &&
                                  make_gateway_node(event.owner) != context_.node.node_id;
  if (account.acquire_tag == 0 || prevents_own_grant) {
    on_later_epoch(account, is_kill);
  }
}

void Ownership::probe_killed_accounts() {
  killed_accounts_.drain([this](Account& account) {
    if (account.state != AccountState::kKilled) {
      return;
    }
    if (account.has_held_requests || !account.queries.empty() ||
        context_.now.monotonic >= account.acquire_time + kIdleKillProbeInterval) {
      send_acquire_request(account);  // A kAccountKilled reply adds it to the list again.
    } else {
      killed_accounts_.add(account);
    }
  });
}

void Ownership::release_account(Account& account) {
  if (account.state != AccountState::kMoved) {
    stream_.cancel_ledger_load(account.id);
  }
  context_.accounts.erase(account);
}

void Ownership::send_acquire_request(Account& account) {
  account.acquire_tag = ++acquire_count_;
  account.acquire_time = context_.now.monotonic;
  context_.sequencer_channel.send_message(AcquireRequest{.account_id = account.id,
                                                         .expected_epoch = account.expected_epoch,
                                                         .tag = account.acquire_tag});
}

void Ownership::start_fencing(Account& account, const AcquireReply& grant) {
  const bool is_first_grant = account.epoch == Epoch{};
  account.state = AccountState::kFencing;
  account.first_epoch = is_first_grant ? grant.epoch : account.first_epoch;
  account.epoch = grant.epoch;
  account.expected_epoch = grant.epoch;
  // Each earlier order is in a fence reply. Each earlier withdrawal precedes the grant or has
  // failed.
  account.exposure = {};
  account.reserved_withdrawals.clear();
  account.unfenced_engines = context_.all_engines;

  Session* const session = account.session;
  const bool cancel_on_disconnect = session != nullptr && session->cancel_on_disconnect;
  for (ChannelClient& channel : context_.engine_channels) {
    channel.send_message(FenceRequest{.cancel_on_disconnect = cancel_on_disconnect,
                                      .is_sessionless = session == nullptr,
                                      .account_id = account.id,
                                      .epoch = account.epoch});
  }
  stream_.load_ledger(account.id, grant.grant_sequence);

  if (cancel_on_disconnect && !session->connection_id) {
    cancels_.cancel_all_orders(account);
  }
  if (account.is_cursor_missing) {
    session->request_close(SessionState::kAborted);  // A new session recovers the executions.
  }
}

// P1 and P2: no earlier owner can spend at any engine, and everything that it spent is counted.
void Ownership::activate_if_complete(Account& account) {
  if (account.state != AccountState::kFencing || account.unfenced_engines.any() ||
      !account.has_ledger) {
    return;
  }
  account.state = AccountState::kActive;
  account.activation_time = context_.now.monotonic;
  takeover_count_.add();
  context_.accounts.mark_changed(account);
}

void Ownership::on_later_epoch(Account& account, bool is_kill) {
  if (is_kill) {
    mark_killed(account);  // Its probe reveals any move before the kill.
  } else {
    mark_moved(account);
  }
}

void Ownership::mark_killed(Account& account) {
  kill_count_.add(account.state != AccountState::kKilled ? 1 : 0);
  deactivate_account(account, AccountState::kKilled);
  killed_accounts_.add(account);
}

void Ownership::mark_moved(Account& account) {
  move_count_.add();
  deactivate_account(account, AccountState::kMoved);
  context_.accounts.retire(account);
}

void Ownership::deactivate_account(Account& account, AccountState state) {
  account.state = state;
  account.has_ledger = false;
  account.acquire_tag = 0;
  stream_.cancel_ledger_load(account.id);
  context_.accounts.mark_changed(account);
}

}  // namespace kestrel::gateway

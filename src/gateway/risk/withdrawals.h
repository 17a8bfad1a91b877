#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "gateway/ownership/ownership.h"
#include "wire/sequencer_messages.h"

namespace kestrel::gateway {

/// Reserves withdrawals, which spend a balance as orders do. The sequencer bounds their number.
class Withdrawals {
 public:
  Withdrawals(const AccountContext& context, const AccountTable& accounts, ChannelClient& sequencer,
              Ownership& ownership);

  void on_request(const WithdrawalRequest& request);
  /// Decides the waiting requests, and releases the accounts that no longer serve any.
  void decide_requests();
  [[nodiscard]] bool has_waiting_requests() const { return !waiting_requests_.empty(); }
  /// Handles the sequencer's answer to the oldest unanswered reservation.
  void on_reply(const AdminReply& reply);

  /// The sequencer has refused every request of the closed channel.
  void on_sequencer_reset();
  /// Releases each account that has no session and has fenced that engine.
  void on_engine_reset(EngineId engine_id);

 private:
  struct WaitingRequest {
    WithdrawalRequest request;
    MonotonicTime arrival_time;
    bool has_sent_barriers = false;
  };

  struct SessionlessAccount {
    Account* account = nullptr;
    MonotonicTime release_time;
  };

  void acquire_if_unowned(const WithdrawalRequest& request);
  /// Returns false if the request has to wait.
  bool decide_request(WaitingRequest& waiting);
  [[nodiscard]] std::optional<RequestStatus> try_reserve(Account* account,
                                                         WaitingRequest& waiting) const;
  /// `predicate` selects among the SessionlessAccounts.
  void release_accounts(const auto& predicate);

  const AccountContext& context_;
  const AccountTable& accounts_;
  ChannelClient& sequencer_;
  Ownership& ownership_;
  std::vector<WaitingRequest> waiting_requests_;
  std::deque<WithdrawalDecision> unanswered_decisions_;
  std::map<AccountId, SessionlessAccount> sessionless_accounts_;
  Metric& reserved_count_;
  Metric& refused_count_;
};

}  // namespace kestrel::gateway

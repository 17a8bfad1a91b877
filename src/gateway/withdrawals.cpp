#include "gateway/withdrawals.h"

#include <algorithm>

namespace kestrel::gateway {

Withdrawals::Withdrawals(GatewayContext& context, Ownership& ownership)
    : context_{context},
      ownership_{ownership},
      reserved_count_{context.node.metrics.add_counter("gateway_withdrawals_reserved_total",
                                                       "Withdrawals that fitted the balance")},
      refused_count_{context.node.metrics.add_counter("gateway_withdrawals_refused_total",
                                                      "Withdrawals that were refused")} {}

void Withdrawals::on_request(const WithdrawalRequest& request) {
  acquire_if_unowned(request);
  const WaitingRequest waiting{request, context_.now.monotonic};
  if (!decide_request(waiting)) {
    waiting_requests_.push_back(waiting);
  }
}

void Withdrawals::decide_requests() {
  std::erase_if(waiting_requests_,
                [this](const WaitingRequest& waiting) { return decide_request(waiting); });
  release_accounts_due_by(context_.now.monotonic);
}

void Withdrawals::on_reply(const AdminReply& reply) {
  KESTREL_ASSERT(!unanswered_decisions_.empty() &&
                     unanswered_decisions_.front().request_id == reply.request_id,
                 "withdrawal {} is not the oldest unanswered one", reply.request_id);
  const WithdrawalDecision decision = unanswered_decisions_.front();
  unanswered_decisions_.pop_front();
  // P1: after a commit, the reservation has to last until the ledger shows the lower balance.
  Account* const account = context_.accounts.find_current(decision.account_id);
  if (reply.status != RequestStatus::kOk && account != nullptr) {
    release_reservation(*account, decision.request_id);
  }
}

void Withdrawals::release_reservation(Account& account, RequestId request_id) {
  auto& reserved = account.reserved_withdrawals;
  const auto withdrawal = std::ranges::find(reserved, request_id, &Transfer::request_id);
  if (withdrawal != reserved.end()) {
    account.exposure.release_withdrawal(withdrawal->amount);
    reserved.erase(withdrawal);
  }
}

void Withdrawals::on_sequencer_reset() {
  waiting_requests_.clear();
  unanswered_decisions_.clear();
  release_accounts();
}

void Withdrawals::release_accounts() { release_accounts_due_by(MonotonicTime::max()); }

void Withdrawals::acquire_if_unowned(const WithdrawalRequest& request) {
  const Account* const current = context_.accounts.find_current(request.account_id);
  if (current != nullptr && current->session != nullptr) {
    return;
  }
  auto& [account, release_time] = sessionless_accounts_[request.account_id];
  release_time = context_.now.monotonic + context_.config.login_timeout;
  if (current != nullptr && current->state != AccountState::kKilled) {
    return;
  }
  if (account) {
    ownership_.release_account(*account);
  }
  account = std::make_unique<Account>(request.account_id, nullptr, 0);
  account->expected_epoch = request.epoch;
  ownership_.acquire_account(*account);
}

bool Withdrawals::decide_request(const WaitingRequest& waiting) {
  const WithdrawalRequest& request = waiting.request;
  Account* const account = context_.accounts.find_current(request.account_id);
  const std::optional<RequestStatus> status = check_request(account, waiting);
  if (!status) {
    return false;
  }
  const WithdrawalDecision decision{.status = *status,
                                    .account_id = request.account_id,
                                    .epoch = account != nullptr ? account->epoch : Epoch{},
                                    .request_id = request.request_id,
                                    .amount = request.amount,
                                    .sequence = request.sequence};
  if (decision.status == RequestStatus::kOk) {
    account->exposure.reserve_withdrawal(request.amount);
    account->reserved_withdrawals.push_back({request.request_id, request.amount});
    unanswered_decisions_.push_back(decision);
    reserved_count_.add();
  } else {
    refused_count_.add();
  }
  context_.sequencer_channel.send_message(decision);
  return true;
}

std::optional<RequestStatus> Withdrawals::check_request(const Account* account,
                                                        const WaitingRequest& waiting) const {
  if (account == nullptr || account->was_killed_at(waiting.arrival_time)) {
    return RequestStatus::kUnavailable;
  }
  const Duration wait_duration = context_.now.monotonic - waiting.arrival_time;
  if (account->state != AccountState::kActive ||
      context_.must_wait_for_stream(waiting.arrival_time) ||
      context_.applied_sequence < waiting.request.sequence) {
    const bool has_timed_out = wait_duration >= context_.config.login_timeout;
    return has_timed_out ? std::optional{RequestStatus::kUnavailable} : std::nullopt;
  }
  if (waiting.request.amount <= account->exposure.get_available(account->ledger)) {
    return RequestStatus::kOk;
  }
  const bool may_get_release =
      !account->pending_requests.is_empty() && wait_duration < context_.config.hold_timeout;
  return may_get_release ? std::nullopt : std::optional{RequestStatus::kInsufficientBalance};
}

void Withdrawals::release_accounts_due_by(MonotonicTime time) {
  std::erase_if(sessionless_accounts_, [&](const auto& entry) {
    const bool is_due = entry.second.release_time <= time;
    if (is_due) {
      ownership_.release_account(*entry.second.account);
    }
    return is_due;
  });
}

}  // namespace kestrel::gateway

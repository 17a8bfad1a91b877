#include "gateway/risk/withdrawals.h"

namespace kestrel::gateway {
namespace {

/// A gateway that cannot activate an account in this time lets another try. It exceeds the delay of
/// a slow snapshot, because the other gateway may be paused.
constexpr Duration kForwardTimeout = 1s;

bool can_forward(const WithdrawalRequest& request, const Account* account) {
  return !request.is_forwarded && account != nullptr && account->get_client().sink == nullptr;
}

}  // namespace

Withdrawals::Withdrawals(const AccountContext& context, const AccountTable& accounts,
                         ChannelClient& sequencer, Ownership& ownership)
    : context_{context},
      accounts_{accounts},
      sequencer_{sequencer},
      ownership_{ownership},
      reserved_count_{context.metrics.registry.add_counter("gateway_withdrawals_reserved_total",
                                                           "Withdrawals that fitted the balance")},
      refused_count_{context.metrics.registry.add_counter("gateway_withdrawals_refused_total",
                                                          "Withdrawals that were refused")} {}

void Withdrawals::on_request(const WithdrawalRequest& request) {
  acquire_if_unowned(request);
  WaitingRequest waiting{request, context_.now.monotonic};
  if (!decide_request(waiting)) {
    waiting_requests_.push_back(waiting);
  }
}

void Withdrawals::decide_requests() {
  for (WaitingRequest& waiting : std::exchange(waiting_requests_, {})) {
    if (!decide_request(waiting)) {
      waiting_requests_.push_back(waiting);
    }
  }
  release_accounts([this](const SessionlessAccount& entry) {
    return entry.release_time <= context_.now.monotonic;
  });
}

void Withdrawals::on_reply(const AdminReply& reply) {
  KESTREL_ASSERT(!unanswered_decisions_.empty() &&
                     unanswered_decisions_.front().request_id == reply.request_id,
                 "withdrawal {} is not the oldest unanswered one", reply.request_id);
  const WithdrawalDecision decision = unanswered_decisions_.front();
  unanswered_decisions_.pop_front();
  // P1: after a commit, the reservation has to last until the ledger shows the lower balance.
  Account* const account = accounts_.find_current(decision.account_id);
  if (reply.status != RequestStatus::kOk && account != nullptr) {
    account->release_withdrawal(decision.request_id);
  }
}

void Withdrawals::on_sequencer_reset() {
  waiting_requests_.clear();
  unanswered_decisions_.clear();
  release_accounts([](const SessionlessAccount&) { return true; });
}

void Withdrawals::on_engine_reset(EngineId engine_id) {
  release_accounts([&](const SessionlessAccount& entry) {
    return entry.account->get_scope_engines().test(to_underlying(engine_id)) ||
           entry.account->get_orders().has_pending_barriers();
  });
}

void Withdrawals::acquire_if_unowned(const WithdrawalRequest& request) {
  const Account* const current = accounts_.find_current(request.account_id);
  if (current != nullptr && current->get_client().sink != nullptr) {
    return;
  }
  auto& [account, release_time] = sessionless_accounts_[request.account_id];
  release_time = context_.now.monotonic + context_.config.login_timeout;
  if (current != nullptr && current->get_state() != AccountState::kKilled) {
    return;
  }
  if (account != nullptr) {
    ownership_.release_account(*account);
  }
  account = &ownership_.acquire_sessionless_account(request.account_id, request.epoch);
}

bool Withdrawals::decide_request(WaitingRequest& waiting) {
  const WithdrawalRequest& request = waiting.request;
  Account* const account = accounts_.find_current(request.account_id);
  const std::optional<RequestStatus> status = try_reserve(account, waiting);
  if (!status) {
    return false;
  }
  const WithdrawalDecision decision{
      .status = *status,
      .should_forward = *status == RequestStatus::kUnavailable && can_forward(request, account),
      .account_id = request.account_id,
      .epoch = account != nullptr ? account->get_epoch() : Epoch{},
      .request_id = request.request_id,
      .amount = request.amount,
      .sequence = request.sequence};
  if (decision.status == RequestStatus::kOk) {
    unanswered_decisions_.push_back(decision);
    reserved_count_.add();
  } else {
    refused_count_.add();
  }
  sequencer_.send_message(decision);
  return true;
}

std::optional<RequestStatus> Withdrawals::try_reserve(Account* account,
                                                      WaitingRequest& waiting) const {
  if (account == nullptr || account->was_killed_at(waiting.arrival_time)) {
    return RequestStatus::kUnavailable;
  }
  const Duration wait_duration = context_.now.monotonic - waiting.arrival_time;
  const bool has_timed_out =
      wait_duration >= context_.config.login_timeout ||
      (wait_duration >= kForwardTimeout && can_forward(waiting.request, account));
  const auto wait_status =
      has_timed_out ? std::optional{RequestStatus::kUnavailable} : std::nullopt;
  if (!account->has_exact_exposure() || context_.stream.must_wait_for_stream() ||
      context_.stream.get_applied_sequence() < waiting.request.sequence) {
    return wait_status;
  }
  if (account->reserve_withdrawal({waiting.request.request_id, waiting.request.amount})) {
    return RequestStatus::kOk;
  }
  if (waiting.request.amount > account->get_risk().get_max_withdrawal()) {
    return RequestStatus::kInsufficientBalance;
  }
  if (waiting.request.amount <= account->get_risk().get_available()) {
    return wait_status;  // It needs the release of a reduction that follows a held request.
  }
  // A refusal is final, and the releases of a confirmed cancel, band or close may be in transit.
  if (!std::exchange(waiting.has_sent_barriers, true)) {
    account->send_barriers();
  }
  return account->get_orders().has_pending_barriers() ? wait_status
                                                      : RequestStatus::kInsufficientBalance;
}

void Withdrawals::release_accounts(const auto& predicate) {
  std::erase_if(sessionless_accounts_, [&](const auto& entry) {
    const bool is_due = predicate(entry.second);
    if (is_due) {
      ownership_.release_account(*entry.second.account);
    }
    return is_due;
  });
}

}  // namespace kestrel::gateway

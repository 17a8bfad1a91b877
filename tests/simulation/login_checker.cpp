#include "simulation/login_checker.h"

#include <spdlog/spdlog.h>
#include <algorithm>
#include <utility>

#include "sequencer/earlier_runs.h"
#include "simulation/ground_truth.h"

namespace kestrel::simulation {
namespace {

/// Prefers what the client sent to what its gateway has made of it.
soup::NumberedLogin get_numbers(const QueuedLogin& login) {
  const ConditionalLoginRequest& request = login.request;
  return login.attempt != nullptr
             ? login.attempt->numbers
             : soup::NumberedLogin{request.run, request.number, request.is_reconnect};
}

bool is_older_login(const soup::NumberedLogin& login, const soup::NumberedLogin& other) {
  return login.run != 0 && login.run == other.run && login.number < other.number;
}

bool is_foreign_reconnect(const soup::NumberedLogin& login, const soup::NumberedLogin& other) {
  return login.is_reconnect && login.run != other.run;
}

std::uint64_t get_client_token(const ConditionalLoginRequest& request) {
  return request.client_token != 0 ? request.client_token : request.run;
}

bool is_closed_at_gateway(const QueuedLogin& login) {
  return login.attempt != nullptr && login.attempt->connection->get_close_time(TcpSide::kServer);
}

}  // namespace

void LoginChecker::on_request_queued(const QueuedLogin& login) {
  const ConditionalLoginRequest& request = login.request;
  spdlog::debug("login request: account {} token {:x} number {} reconnect {} through {}",
                request.account_id, get_client_token(request), request.number,
                static_cast<bool>(request.is_reconnect), request.max_sequence);
  AccountLogins& logins = accounts_[request.account_id];
  ++logins.unanswered_count;
  const soup::NumberedLogin numbers = get_numbers(login);
  std::uint64_t& max_number = logins.max_requested_numbers[numbers.run];
  max_number = std::max(max_number, numbers.number);
}

void LoginChecker::on_reply(const QueuedLogin& login, const ConditionalLoginReply& reply) {
  const AccountId account_id = login.request.account_id;
  spdlog::debug("login reply: account {} token {:x} number {} ordinal {} epoch {}: {}", account_id,
                get_client_token(login.request), login.request.number, reply.ordinal,
                reply.acquire.epoch, describe_status(reply.acquire.status));
  --accounts_[account_id].unanswered_count;
  count_case("sim_logins_decided_after_failover", login.sequencer_view < truth_.sequencer_view);
  if (login.attempt != nullptr) {
    LoginAttempt::Outcome& outcome = login.attempt->outcomes[account_id];
    if (reply.acquire.status == RequestStatus::kConflict) {
      outcome.has_conflict = true;
    } else {
      outcome.final_reply = reply;
    }
  }
  if (has_taken_account(reply.acquire)) {
    add_takeover(login, reply);
  } else {
    check_refusal(login, reply);
  }
}

void LoginChecker::on_renewal_reply(const RenewalRequest& request, const AcquireReply& reply) {
  auto& takeovers = accounts_[request.account_id].takeovers;
  if (reply.status != RequestStatus::kOk) {
    count_case("sim_renewals_refused_after_killed_login",
               reply.status == RequestStatus::kStaleEpoch &&
                   std::any_of(takeovers.upper_bound(request.ordinal), takeovers.end(),
                               [](const auto& entry) {
                                 return entry.second.reply.acquire.status != RequestStatus::kOk;
                               }));
    return;
  }
  takeovers.at(request.ordinal).newest_epoch = reply.epoch;
  if (const auto next = takeovers.upper_bound(request.ordinal); next != takeovers.end()) {
    check_order(takeovers.at(request.ordinal), next->second);
  }
}

void LoginChecker::add_takeover(const QueuedLogin& login, const ConditionalLoginReply& reply) {
  auto& takeovers = accounts_[login.request.account_id].takeovers;
  const auto [entry, is_new] =
      takeovers.emplace(reply.ordinal, Takeover{login, reply, reply.acquire.epoch});
  truth_.environment.checks.require(is_new, Check::kLogin,
                                    "two logins of account {} have ordinal {}",
                                    login.request.account_id, reply.ordinal);
  const Takeover& takeover = entry->second;
  for (const auto& [ordinal, other] : takeovers) {
    if (ordinal < reply.ordinal) {
      check_order(other, takeover);
    } else if (ordinal > reply.ordinal) {
      check_order(takeover, other);
    }
  }
  count_case("sim_logins_granted_after_conflict", login.request.conflict_ordinal != LoginOrdinal{});
  count_case("sim_reconnects_granted", get_numbers(login).is_reconnect);
}

void LoginChecker::check_order(const Takeover& earlier, const Takeover& later) const {
  const Checks& checks = truth_.environment.checks;
  const AccountId account_id = later.login.request.account_id;
  const bool has_own_epoch = later.reply.acquire.status == RequestStatus::kOk;
  checks.require(has_own_epoch ? later.reply.acquire.epoch > earlier.newest_epoch
                               : later.reply.acquire.epoch >= earlier.newest_epoch,
                 Check::kLogin, "login {} of account {} has epoch {}, but login {} has epoch {}",
                 earlier.reply.ordinal, account_id, earlier.newest_epoch, later.reply.ordinal,
                 later.reply.acquire.epoch);
  if (to_underlying(earlier.reply.ordinal) + 1 == to_underlying(later.reply.ordinal)) {
    check_succession(earlier, later);
  }
  const LoginAttempt* const earlier_attempt = earlier.login.attempt;
  const bool has_earlier_runs =
      !truth_.last_040_time ||
      (earlier_attempt != nullptr &&
       earlier_attempt->connection->get_connect_time() > *truth_.last_040_time);
  const bool is_run_stored =
      to_underlying(later.reply.ordinal) <=
      to_underlying(earlier.reply.ordinal) + (has_earlier_runs ? EarlierRuns::kMaxRunCount : 1);
  checks.require(
      !is_run_stored || !is_older_login(get_numbers(later.login), get_numbers(earlier.login)),
      Check::kLogin, "login {} of account {} has a lower number than login {} of its run",
      later.reply.ordinal, account_id, earlier.reply.ordinal);
  const LoginAttempt* const later_attempt = later.login.attempt;
  if (later_attempt == nullptr) {
    return;
  }
  if (earlier_attempt != nullptr) {
    const Duration connect_time = earlier_attempt->connection->get_connect_time();
    checks.require(later_attempt->accept_time.value_or(Duration::max()) >= connect_time,
                   Check::kLogin,
                   "login {} of account {} lost to login {}, whose Login Accepted preceded it",
                   earlier.reply.ordinal, account_id, later.reply.ordinal);
    count_case("sim_overtaking_logins",
               later_attempt->connection->get_connect_time() < connect_time);
  }
  // The other login's end marker may have declared the early orders dead.
  checks.require(
      later_attempt->outcomes.at(account_id).has_conflict ||
          later_attempt->connection->get_first_input_time(TcpSide::kServer) >= earlier.login.time,
      Check::kLogin,
      "login {} of account {} had no conflict, although it arrived before the request of login {}",
      later.reply.ordinal, account_id, earlier.reply.ordinal);
  // Only an account's owner can apply a cancel, so a closed login with one still runs.
  const auto close_time = later_attempt->connection->get_close_time(TcpSide::kServer);
  checks.require(
      later_attempt->has_early_cancel || close_time.value_or(Duration::max()) >= earlier.login.time,
      Check::kLogin, "login {} of account {} lost to login {}, which had closed before its request",
      earlier.reply.ordinal, account_id, later.reply.ordinal);
}

void LoginChecker::check_succession(const Takeover& previous, const Takeover& next) const {
  const Checks& checks = truth_.environment.checks;
  const AccountId account_id = next.login.request.account_id;
  const soup::NumberedLogin previous_numbers = get_numbers(previous.login);
  const soup::NumberedLogin next_numbers = get_numbers(next.login);
  checks.require(!is_older_login(next_numbers, previous_numbers), Check::kLogin,
                 "login number {} took account {} from number {} of the same run",
                 next_numbers.number, account_id, previous_numbers.number);
  checks.require(!is_foreign_reconnect(next_numbers, previous_numbers), Check::kLogin,
                 "a reconnect took account {} from login {} of another client", account_id,
                 previous.reply.ordinal);
  const std::uint64_t token = get_client_token(next.login.request);
  const bool is_same_client = token != 0 && token == get_client_token(previous.login.request);
  checks.require(is_same_client ? next.reply.prior_epoch == previous.reply.prior_epoch
                                : next.reply.prior_epoch >= previous.newest_epoch,
                 Check::kLogin,
                 "login {} of account {} has prior epoch {} after {} client's epoch {}",
                 next.reply.ordinal, account_id, next.reply.prior_epoch,
                 is_same_client ? "its own" : "another", previous.newest_epoch);
}

void LoginChecker::check_refusal(const QueuedLogin& login, const ConditionalLoginReply& reply) {
  const ConditionalLoginRequest& request = login.request;
  const auto& takeovers = accounts_[request.account_id].takeovers;
  const auto entry = takeovers.find(reply.ordinal);
  const Takeover* const holder = entry != takeovers.end() ? &entry->second : nullptr;
  const soup::NumberedLogin numbers = get_numbers(login);
  bool is_justified = reply.ordinal != LoginOrdinal{};
  if (reply.acquire.status == RequestStatus::kConflict) {
    const bool is_killed = holder != nullptr && holder->reply.acquire.status != RequestStatus::kOk;
    is_justified &= holder == nullptr || is_killed ||
                    holder->reply.acquire.grant_sequence > request.max_sequence;
    count_case("sim_login_conflicts");
    count_case("sim_login_conflicts_while_killed", is_killed);
    count_case("sim_login_conflicts_after_close", is_closed_at_gateway(login));
    count_case("sim_repeated_login_conflicts", request.conflict_ordinal != LoginOrdinal{});
  } else if (holder == nullptr) {
    is_justified &= numbers.run != 0;
  } else {
    const bool is_older = is_older_login(numbers, get_numbers(holder->login));
    const bool is_foreign = is_foreign_reconnect(numbers, get_numbers(holder->login));
    const bool is_abandoned = may_follow_later_number(login, reply.ordinal);
    is_justified &= is_older || is_foreign || is_abandoned;
    count_case("sim_abandoned_takeovers_refused", is_abandoned && !is_older && !is_foreign);
    count_case("sim_older_logins_refused", is_older);
    count_case("sim_older_logins_refused_after_lost_close",
               is_older && !is_closed_at_gateway(login));
    count_case("sim_reconnects_refused", is_foreign);
  }
  truth_.environment.checks.require(
      is_justified, Check::kLogin, "a login of account {} after login {} got \"{}\" without cause",
      request.account_id, reply.ordinal, describe_status(reply.acquire.status));
}

bool LoginChecker::may_follow_later_number(const QueuedLogin& login, LoginOrdinal ordinal) const {
  const AccountLogins& logins = accounts_.at(login.request.account_id);
  const soup::NumberedLogin numbers = get_numbers(login);
  const std::ranges::subrange earlier{logins.takeovers.begin(),
                                      logins.takeovers.upper_bound(ordinal)};
  const bool has_lost_reply = std::cmp_less(std::ranges::distance(earlier), to_underlying(ordinal));
  return (has_lost_reply && numbers.run != 0 &&
          logins.max_requested_numbers.at(numbers.run) > numbers.number) ||
         std::ranges::any_of(earlier, [&](const auto& entry) {
           return is_older_login(numbers, get_numbers(entry.second.login));
         });
}

void LoginChecker::on_grant(const LoginAttempt& attempt, const soup::Grant& grant) const {
  const AccountId account_id = attempt.account_ids.at(grant.account_index);
  const auto entry = attempt.outcomes.find(account_id);
  const auto reply = entry != attempt.outcomes.end() ? entry->second.final_reply : std::nullopt;
  truth_.environment.checks.require(
      !attempt.is_identified ||
          (reply && has_taken_account(reply->acquire) && reply->acquire.epoch == grant.epoch &&
           reply->prior_epoch == grant.prior_epoch),
      Check::kLogin, "the sequencer has not granted epoch {} of account {} with prior epoch {}",
      grant.epoch, account_id, grant.prior_epoch);
}

void LoginChecker::on_login_accepted(LoginAttempt& attempt) const {
  attempt.accept_time = truth_.environment.scheduler.get_time();
  for (const AccountId account_id : attempt.account_ids) {
    const LoginAttempt::Outcome& outcome = attempt.outcomes[account_id];
    truth_.environment.checks.require(
        !attempt.is_identified || outcome.is_excluded || outcome.final_reply, Check::kLogin,
        "Login Accepted precedes the sequencer's decision on account {}", account_id);
  }
}

// The session with the highest epoch must survive. A login during a kill takes no epoch, so then
// any later or unanswered request counts.
void LoginChecker::on_account_moved(const LoginAttempt& attempt, AccountId account_id) const {
  const auto outcome = attempt.outcomes.find(account_id);
  if (outcome == attempt.outcomes.end() || !outcome->second.final_reply ||
      !has_taken_account(outcome->second.final_reply->acquire) ||
      truth_.committed_sequence > truth_.get_last_sequence()) {
    return;
  }
  const AccountLogins& logins = accounts_.at(account_id);
  const Takeover& takeover = logins.takeovers.at(outcome->second.final_reply->ordinal);
  const TrueAccount& account = truth_.accounts.at(account_id);
  const bool has_later_grant =
      std::any_of(account.owners.upper_bound(takeover.newest_epoch), account.owners.end(),
                  [](const auto& entry) { return entry.second != kNoGateway; });
  const bool was_killed = std::ranges::any_of(account.ledgers, [&](const TrueLedger& ledger) {
    return ledger.is_killed && ledger.epoch >= takeover.newest_epoch;
  });
  const bool may_have_later_login =
      logins.unanswered_count > 0 || logins.takeovers.rbegin()->first > takeover.reply.ordinal;
  truth_.environment.checks.require(
      has_later_grant || (was_killed && may_have_later_login), Check::kLogin,
      "login {} of account {} was told of a move, although its epoch {} is the highest",
      takeover.reply.ordinal, account_id, takeover.newest_epoch);
  count_case("sim_moves_checked");
}

void LoginChecker::count_case(const char* name, bool is_reached) const {
  truth_.environment.coverage[name] += is_reached ? 1 : 0;
}

}  // namespace kestrel::simulation

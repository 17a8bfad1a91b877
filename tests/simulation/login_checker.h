#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "simulation/tcp_connection.h"
#include "wire/login_messages.h"
#include "wire/numbered_login.h"

namespace kestrel::simulation {

struct GroundTruth;

/// A Login Request for a new session, as its gateway has read it.
struct LoginAttempt {
  /// The sequencer's answers for one of the accounts.
  struct Outcome {
    bool is_excluded = false;  // By the client, so that the sequencer need not be asked.
    bool has_conflict = false;
    std::optional<ConditionalLoginReply> final_reply;
  };

  TcpConnectionPointer connection;
  std::vector<AccountId> account_ids;  // Indexed by UserRefIdx.
  soup::NumberedLogin numbers;         // All zero for a plain login.
  /// Whether its requests to the sequencer can be recognized, by `numbers` or by a client token.
  bool is_identified = false;
  bool has_early_cancel = false;
  std::optional<Duration> accept_time;  // When the gateway wrote Login Accepted.
  std::map<AccountId, Outcome> outcomes;
};

/// A ConditionalLoginRequest that a gateway has queued.
struct QueuedLogin {
  ConditionalLoginRequest request;
  LoginAttempt* attempt = nullptr;  // Null unless it is identified.
  Duration time{};
  std::uint64_t sequencer_view = 0;  // See GroundTruth.
};

/// Checks the order in which logins take each account against what their clients did: when each
/// connected and closed, and how it numbered its login. A login whose reply is lost is unknown, so
/// it only leaves a gap between the ordinals.
class LoginChecker {
 public:
  explicit LoginChecker(GroundTruth& truth) : truth_{truth} {}

  /// The result stays valid until the run ends.
  LoginAttempt& add_attempt(LoginAttempt attempt) {
    return attempts_.emplace_back(std::move(attempt));
  }
  void on_request_queued(const QueuedLogin& login);
  void on_reply(const QueuedLogin& login, const ConditionalLoginReply& reply);
  void on_renewal_reply(const RenewalRequest& request, const AcquireReply& reply);

  // The gateway has written these to the client.
  void on_grant(const LoginAttempt& attempt, const soup::Grant& grant) const;
  void on_login_accepted(LoginAttempt& attempt) const;
  void on_account_moved(const LoginAttempt& attempt, AccountId account_id) const;

 private:
  /// A login that has taken its account.
  struct Takeover {
    QueuedLogin login;
    ConditionalLoginReply reply;
    Epoch newest_epoch{};  // Of its grant and its renewals.
  };

  struct AccountLogins {
    std::map<LoginOrdinal, Takeover> takeovers;
    std::map<std::uint64_t, std::uint64_t> max_requested_numbers;  // By run.
    std::uint64_t unanswered_count = 0;
  };

  void add_takeover(const QueuedLogin& login, const ConditionalLoginReply& reply);
  void check_refusal(const QueuedLogin& login, const ConditionalLoginReply& reply);
  /// Returns whether the run of `login` may have had the account, through `ordinal`, with a higher
  /// number.
  [[nodiscard]] bool may_follow_later_number(const QueuedLogin& login, LoginOrdinal ordinal) const;
  void check_order(const Takeover& earlier, const Takeover& later) const;
  void check_succession(const Takeover& previous, const Takeover& next) const;
  void count_case(const char* name, bool is_reached = true) const;

  GroundTruth& truth_;
  std::deque<LoginAttempt> attempts_;
  std::map<AccountId, AccountLogins> accounts_;
};

}  // namespace kestrel::simulation

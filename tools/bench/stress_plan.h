#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "bench/load_plan.h"
#include "bench/stress_sources.h"

namespace kestrel::bench {

/// Each account's fraction of the orders.
using AccountShares = boost::unordered_flat_map<AccountId, double>;

/// The accounts that cause the load of `at-limit`, `large-books`, `sweeps` and `--noisy-client`.
class StressPlan {
 public:
  /// Takes the first accounts of `logins`, and rewrites `shares`: bystanders get what is left, and
  /// the other accounts of a session that must not delay them get nothing.
  [[nodiscard]] static Result<StressPlan> create(const BenchOptions& options,
                                                 const Genesis& genesis,
                                                 std::span<const LoginPlan> logins,
                                                 AccountShares& shares);

  /// Returns whether the login's traffic would stall the load thread of bystanders.
  [[nodiscard]] bool needs_own_thread(const LoginPlan& login) const;
  [[nodiscard]] bool is_stress_account(AccountId account_id) const {
    return members_.contains(account_id);
  }
  /// Returns the account of `large-books` that the risk desk kills, if there is one.
  [[nodiscard]] std::optional<AccountId> find_killed_account() const;

  /// Returns a source for each kind among `account_ids`, which are indexed by AccountSlot.
  [[nodiscard]] std::vector<std::unique_ptr<RequestSource>> make_sources(
      const WorkloadConfig& config, const Genesis& genesis,
      std::span<const AccountId> account_ids) const;

 private:
  struct Member {
    StressKind kind{};
    StressAccount account;
  };

  /// Removes the logins that get no other traffic from the front of `logins`.
  void add_members(const StressShape& shape, std::span<const LoginPlan>& logins,
                   AccountShares& shares);
  /// Returns the index of the login whose first account has the highest balance and is no member.
  /// An account at its limit passes only a few orders in each round trip, so it cannot flood.
  [[nodiscard]] std::size_t find_noisy_login(const Genesis& genesis,
                                             std::span<const LoginPlan> logins) const;

  boost::unordered_flat_map<AccountId, Member> members_;
};

}  // namespace kestrel::bench

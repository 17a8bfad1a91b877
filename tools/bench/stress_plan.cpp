#include "bench/stress_plan.h"

#include <algorithm>
#include <map>

namespace kestrel::bench {
namespace {

constexpr StressShape kFloodShape{StressKind::kFlood, 1, 1};

/// The load of these is added to the rate, and is not steady.
bool is_additional(StressKind kind) {
  return kind == StressKind::kLargeBooks || kind == StressKind::kFlood;
}

}  // namespace

Result<StressPlan> StressPlan::create(const BenchOptions& options, const Genesis& genesis,
                                      std::span<const LoginPlan> logins, AccountShares& shares) {
  StressPlan plan;
  const StressShape& shape = options.workload.shape.stress;
  if (shape.kind == StressKind::kNone && !options.has_noisy_client) {
    return plan;
  }
  if (logins.size() < 4) {
    return make_error("this workload needs at least 4 logins, not {}", logins.size());
  }
  if (shape.kind == StressKind::kSweeps && (std::ranges::all_of(genesis.instruments, is_swept) ||
                                            std::ranges::none_of(genesis.instruments, is_swept))) {
    return make_error("`sweeps` needs instruments on engine 0 and on engine 1");
  }
  plan.add_members(shape, logins, shares);
  if (options.has_noisy_client) {
    logins = logins.subspan(plan.find_noisy_login(genesis, logins));
    plan.add_members(kFloodShape, logins, shares);
  }
  double bystander_share = 0;
  for (const auto& [account_id, share] : shares) {
    bystander_share += share;
  }
  const double stress_share = is_additional(shape.kind) ? 0 : shape.traffic_share;
  for (auto& [account_id, share] : shares) {
    share *= (1 - stress_share) / bystander_share;
  }
  for (const GenesisAccount& account : genesis.accounts) {
    if (const auto member = plan.members_.find(account.id); member != plan.members_.end()) {
      member->second.account.balance = account.balance - account.filled;
      shares[account.id] =
          is_additional(member->second.kind) ? 0 : member->second.account.traffic_share;
    }
  }
  return plan;
}

void StressPlan::add_members(const StressShape& shape, std::span<const LoginPlan>& logins,
                             AccountShares& shares) {
  const std::size_t count =
      std::min(shape.account_count, std::max<std::size_t>(logins.size() / 2, 1));
  const bool has_own_sessions = shape.kind != StressKind::kQuotes;
  for (std::size_t index = 0; index < count; ++index) {
    const std::vector<AccountId>& account_ids = logins[index].credential.account_ids;
    members_[account_ids.front()] = {
        shape.kind,
        {.index = index, .traffic_share = shape.traffic_share / static_cast<double>(count)}};
    for (const AccountId account_id :
         std::span{account_ids}.first(has_own_sessions ? account_ids.size() : 1)) {
      shares[account_id] = 0;
    }
  }
  logins = logins.subspan(has_own_sessions ? count : 0);
}

std::size_t StressPlan::find_noisy_login(const Genesis& genesis,
                                         std::span<const LoginPlan> logins) const {
  boost::unordered_flat_map<AccountId, Money> balances;
  for (const GenesisAccount& account : genesis.accounts) {
    if (!is_stress_account(account.id)) {
      balances.emplace(account.id, account.balance - account.filled);
    }
  }
  const auto get_balance = [&](const LoginPlan& login) {
    const auto entry = balances.find(login.credential.account_ids.front());
    return entry == balances.end() ? Money{-1} : entry->second;
  };
  return std::ranges::max_element(logins, {}, get_balance) - logins.begin();
}

bool StressPlan::needs_own_thread(const LoginPlan& login) const {
  const auto member = members_.find(login.credential.account_ids.front());
  return member != members_.end() && is_additional(member->second.kind);
}

std::optional<AccountId> StressPlan::find_killed_account() const {
  for (const auto& [account_id, member] : members_) {
    if (member.kind == StressKind::kLargeBooks && member.account.index == kKilledAccountIndex) {
      return account_id;
    }
  }
  return std::nullopt;
}

std::vector<std::unique_ptr<RequestSource>> StressPlan::make_sources(
    const WorkloadConfig& config, const Genesis& genesis,
    std::span<const AccountId> account_ids) const {
  std::map<StressKind, std::vector<StressAccount>> accounts_by_kind;
  for (AccountSlot slot = 0; slot < account_ids.size(); ++slot) {
    if (const auto member = members_.find(account_ids[slot]); member != members_.end()) {
      accounts_by_kind[member->second.kind].emplace_back(member->second.account).slot = slot;
    }
  }
  std::vector<std::unique_ptr<RequestSource>> sources;
  sources.reserve(accounts_by_kind.size());
  for (auto& [kind, accounts] : accounts_by_kind) {
    std::ranges::sort(accounts, {}, &StressAccount::index);
    sources.push_back(make_stress_source(kind, config, genesis.instruments, std::move(accounts)));
  }
  return sources;
}

}  // namespace kestrel::bench

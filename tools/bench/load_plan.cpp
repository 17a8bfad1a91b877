#include "bench/load_plan.h"

#include "bench/stress_plan.h"
#include "bench/trace.h"
#include "bench/workload.h"
#include "core/cpu_affinity.h"

namespace kestrel::bench {
namespace {

Result<std::vector<LoginPlan>> select_logins(const BenchOptions& options,
                                             const Deployment& deployment) {
  const std::filesystem::path path = deployment.get_directory() / kCredentialsFileName;
  auto credentials = load_credentials(path);
  KESTREL_RETURN_IF_ERROR(credentials);
  // Imported accounts have no broker logins.
  const bool uses_brokers = options.session_mode == SessionMode::kBroker &&
                            std::ranges::any_of(*credentials, &ClientCredential::is_broker);
  std::erase_if(*credentials, [&](const ClientCredential& credential) {
    return credential.is_broker() != uses_brokers;
  });
  const auto [shard_index, shard_count] = options.shard;
  std::vector<LoginPlan> logins;
  // `cluster init` deals accounts to logins in turn too, so an AccountFilter can select a shard.
  for (std::size_t index = shard_index; index < credentials->size(); index += shard_count) {
    logins.push_back({std::move((*credentials)[index])});
  }
  if (logins.empty()) {
    return make_error("{} has {} logins of the selected kind, which leaves none for shard {}/{}",
                      path.string(), credentials->size(), shard_index, shard_count);
  }
  return logins;
}

AccountShares make_equal_shares(std::span<const LoginPlan> logins) {
  AccountShares shares;
  for (const LoginPlan& login : logins) {
    const auto& account_ids = login.credential.account_ids;
    for (const AccountId account_id : account_ids) {
      shares[account_id] = 1 / static_cast<double>(logins.size() * account_ids.size());
    }
  }
  return shares;
}

/// A later generation's genesis also has the accounts that the risk desk has created.
Result<> check_test_accounts(const Deployment& deployment, const Genesis& genesis,
                             const AccountShares& shares) {
  const auto is_loaded = [&](const GenesisAccount& account) { return shares.contains(account.id); };
  if (!deployment.has_test_accounts || genesis.generation > 0 ||
      std::cmp_less(std::ranges::count_if(genesis.accounts, is_loaded), shares.size())) {
    return make_error(
        "{} has accounts that were not generated as test data; pass --yes to trade on them",
        (deployment.get_directory() / kCredentialsFileName).string());
  }
  return {};
}

/// Returns the largest share.
double assign_workload_shares(const WorkloadConfig& config, const Genesis& genesis,
                              AccountShares& shares) {
  std::vector<AccountId> account_ids;
  std::vector<Money> balances;
  for (const GenesisAccount& account : genesis.accounts) {
    if (shares.contains(account.id)) {
      account_ids.push_back(account.id);
      balances.push_back(account.balance - account.filled);
    }
  }
  double top_share = 0;
  const std::vector<double> values = draw_account_shares(config, balances, genesis.instruments);
  for (std::size_t index = 0; index < values.size(); ++index) {
    shares[account_ids[index]] = values[index];
    top_share = std::max(top_share, values[index]);
  }
  return top_share;
}

std::vector<ThreadPlan> create_threads(const BenchOptions& options, const Deployment& deployment,
                                       std::size_t login_count) {
  constexpr double kRatePerThread = 150'000;
  constexpr std::size_t kLoginsPerThread = 5'000;
  // With many sessions each request has a system call of its own, which also wakes a gateway.
  constexpr double kUnbatchedRatePerThread = 12'000;
  constexpr std::size_t kMaxBatchedLoginCount = 1'000;
  const std::vector<int>& cpus = deployment.load_generator_cpus;
  const double rate_per_thread =
      login_count > kMaxBatchedLoginCount ? kUnbatchedRatePerThread : kRatePerThread;
  const std::size_t count_for_rate =
      std::min(static_cast<std::size_t>(options.workload.rates.rate / rate_per_thread),
               get_thread_affinity().size() / 2);
  const std::size_t default_count =
      cpus.empty() ? 1 + std::max(count_for_rate, login_count / kLoginsPerThread) : cpus.size();
  std::vector<ThreadPlan> threads(
      std::min({options.thread_count.value_or(default_count), login_count, kMaxThreadCount}));
  for (std::size_t index = 0; threads.size() <= cpus.size() && index < threads.size(); ++index) {
    threads[index].cpu = cpus[index];
  }
  return threads;
}

/// A login costs its share of the requests plus an equal share of the system calls. Batching keeps
/// their number constant, so they weigh less at a higher `rate`.
std::vector<double> estimate_costs(std::span<const LoginPlan> logins, const AccountShares& shares,
                                   double rate) {
  constexpr double kEqualCostRate = 3e6;
  const double system_call_cost = std::min(1.0, kEqualCostRate / rate);
  std::vector<double> costs;
  for (std::size_t index = 0; index < logins.size(); ++index) {
    double cost = system_call_cost / static_cast<double>(logins.size());
    for (const AccountId account_id : logins[index].credential.account_ids) {
      cost += shares.at(account_id);
    }
    costs.push_back(cost);
  }
  return costs;
}

/// Assigns each login, the most expensive first, to the least loaded gateway and thread. Each shard
/// starts at another gateway, so that their most expensive logins do not meet.
void distribute_logins(std::span<LoginPlan> logins, const AccountShares& shares,
                       std::size_t gateway_count, const BenchOptions& options,
                       std::span<ThreadPlan> threads) {
  const std::vector<double> costs = estimate_costs(logins, shares, options.workload.rates.rate);
  const std::size_t first_gateway_index = gateway_count * options.shard.index / options.shard.count;
  for (const auto& [login_index, bin_index] : assign_to_bins(costs, gateway_count)) {
    logins[login_index].gateway_index = (first_gateway_index + bin_index) % gateway_count;
  }
  for (const auto& [login_index, thread_index] : assign_to_bins(costs, threads.size())) {
    threads[thread_index].logins.push_back(std::move(logins[login_index]));
  }
}

std::unique_ptr<RequestSource> make_source(const WorkloadConfig& config, const Genesis& genesis,
                                           const AccountShares& shares, const StressPlan& stress,
                                           const ThreadPlan& thread) {
  const std::vector<AccountId> account_ids = list_account_ids(thread);
  std::vector<double> slot_shares(account_ids.size());
  std::ranges::transform(account_ids, slot_shares.begin(), [&](AccountId account_id) {
    return stress.is_stress_account(account_id) ? 0 : shares.at(account_id);
  });
  auto sources = stress.make_sources(config, genesis, account_ids);
  if (sum_weights(slot_shares) > 0) {
    // An account id is unique to its thread, also among several generators.
    sources.push_back(std::make_unique<Workload>(config, genesis.instruments, slot_shares,
                                                 to_underlying(account_ids.front())));
  }
  return merge_sources(std::move(sources));
}

Result<> plan_workload(const BenchOptions& options, const Genesis& genesis,
                       std::size_t gateway_count, std::vector<LoginPlan> logins,
                       AccountShares shares, LoadPlan& plan) {
  plan.top_account_share = assign_workload_shares(options.workload, genesis, shares);
  const auto stress = StressPlan::create(options, genesis, logins, shares);
  KESTREL_RETURN_IF_ERROR(stress);
  ThreadPlan stress_thread{.is_in_background = true};
  for (LoginPlan& login : logins) {
    login.has_stress_account = stress->is_stress_account(login.credential.account_ids.front());
    if (stress->needs_own_thread(login)) {
      login.gateway_index = stress_thread.logins.size() % gateway_count;
      stress_thread.logins.push_back(login);
    }
  }
  std::erase_if(logins, [&](const LoginPlan& login) { return stress->needs_own_thread(login); });
  plan.threads.resize(std::min(plan.threads.size(), logins.size()));
  distribute_logins(logins, shares, gateway_count, options, plan.threads);
  if (!stress_thread.logins.empty()) {
    plan.threads.push_back(std::move(stress_thread));
  }
  for (ThreadPlan& thread : plan.threads) {
    thread.source = make_source(options.workload, genesis, shares, *stress, thread);
  }
  plan.killed_account_id = stress->find_killed_account();
  plan.end_time = options.workload.end_time;
  plan.request_count = options.workload.rates.estimate_request_count(plan.end_time);
  return {};
}

Result<> attach_trace(const std::filesystem::path& directory, const Genesis& genesis,
                      LoadPlan& plan) {
  std::vector<std::vector<AccountId>> account_ids(plan.threads.size());
  std::ranges::transform(plan.threads, account_ids.begin(), list_account_ids);
  auto trace = load_trace(directory / "orders.csv", genesis.accounts, account_ids);
  KESTREL_RETURN_IF_ERROR(trace);
  for (std::size_t index = 0; index < plan.threads.size(); ++index) {
    plan.threads[index].source = std::move(trace->sources[index]);
  }
  plan.end_time = trace->end_time;
  plan.request_count = static_cast<double>(trace->request_count);
  return {};
}

}  // namespace

std::vector<AccountId> list_account_ids(const ThreadPlan& thread) {
  std::vector<AccountId> account_ids;
  for (const LoginPlan& login : thread.logins) {
    std::ranges::copy(login.credential.account_ids, std::back_inserter(account_ids));
  }
  return account_ids;
}

Result<LoadPlan> plan_load(const BenchOptions& options, const Deployment& deployment,
                           const Genesis& genesis) {
  auto logins = select_logins(options, deployment);
  KESTREL_RETURN_IF_ERROR(logins);
  AccountShares shares = make_equal_shares(*logins);
  if (!options.allows_real_accounts) {
    KESTREL_RETURN_IF_ERROR(check_test_accounts(deployment, genesis, shares));
  }
  if (genesis.instruments.empty()) {
    return make_error("{} has no instruments", deployment.genesis_path.string());
  }
  const std::size_t gateway_count = deployment.count_nodes(Role::kGateway);
  LoadPlan plan{.threads = create_threads(options, deployment, logins->size()),
                .session_count = logins->size(),
                .account_count = shares.size()};
  if (options.trace_directory.empty()) {
    KESTREL_RETURN_IF_ERROR(plan_workload(options, genesis, gateway_count, std::move(*logins),
                                          std::move(shares), plan));
  } else {
    distribute_logins(*logins, shares, gateway_count, options, plan.threads);
    KESTREL_RETURN_IF_ERROR(attach_trace(options.trace_directory, genesis, plan));
  }
  if (plan.end_time <= options.warmup) {
    return make_error("--warmup is {} s, but the requests end after {} s",
                      to_seconds(options.warmup), to_seconds(plan.end_time));
  }
  return plan;
}

}  // namespace kestrel::bench

#include "simulation/liveness.h"

#include <spdlog/spdlog.h>
#include <algorithm>
#include <functional>

#include "simulation/fault.h"

namespace kestrel::simulation {
namespace {

constexpr Duration kStepTimeout = 20s;
/// The longest time for which BlockageDetector stops trading after the cause has ended.
constexpr Duration kResumeTimeout = 1s;

class LivenessCheck {
 public:
  LivenessCheck(SimulatedCluster& cluster, Administrator& administrator)
      : cluster_{cluster},
        administrator_{administrator},
        scheduler_{cluster.environment.scheduler} {}

  Result<> wait_for_nodes() {
    return wait_until("recover", [this]() -> Result<> {
      const auto host = std::ranges::find(cluster_.hosts, false, &Host::is_healthy);
      if (host == cluster_.hosts.end() || has_blocked_group()) {
        return {};
      }
      return make_error("{} is in state {}", host->get_name(), host->get_state());
    });
  }

  [[nodiscard]] bool has_blocked_group() const {
    return std::ranges::any_of(cluster_.hosts, [this](const Host& host) {
      return host.get_state() == "blocked" &&
             cluster_.groups_beyond_failure_model.contains(get_replica(host.get_node_id(), 0));
    });
  }

  Result<> run_steps() {
    KESTREL_RETURN_IF_ERROR(wait_for_channels());
    KESTREL_RETURN_IF_ERROR(remove_restrictions());
    KESTREL_RETURN_IF_ERROR(wait_until_converged("finish the requests"));
    KESTREL_RETURN_IF_ERROR(cancel_all_orders());
    KESTREL_RETURN_IF_ERROR(restore_gross_balances());
    KESTREL_RETURN_IF_ERROR(restore_engine_sets());
    KESTREL_RETURN_IF_ERROR(set_available_balances(2 * kMidPrice));
    KESTREL_RETURN_IF_ERROR(trade_available_balances());
    cluster_.history.drain_logs();
    cluster_.history.get_shard(0).on_quiescence();
    return wait_until_converged("query the final balances");
  }

  /// Every gateway has applied the last login, so a new one has no conflict.
  Result<> serve_early_order() {
    scheduler_.run_for(cluster_.environment.scenario.config.gateway.heartbeat_interval);
    RacingClient& client = cluster_.environment.random.draw_element(cluster_.racing_clients);
    for (TradingClient& primary_client : cluster_.primary_clients) {
      primary_client.log_out();
    }
    client.send_early_order();
    return wait_until("serve an early order", [&] { return client.check_early_order_served(); });
  }

  Result<> restore_group() {
    Random& random = cluster_.environment.random;
    const Host& member = cluster_.hosts.at(
        random.draw_below(kReplicaCount * (cluster_.environment.scenario.config.engine_count + 1)));
    const std::vector<Host*> group = cluster_.list_group(member);
    std::vector<MemoryDisk::Image> images;
    std::ranges::for_each(group, &Host::stop_process);
    for (Host* host : group) {
      images.push_back(host->get_disk().copy_image());
      host->start_process();
    }
    // Every engine applies a change of limits.
    cluster_.admin.submit_event(EventType::kLimitsChanged, cluster_.truth.accounts.begin()->first,
                                AccountLimits{});
    KESTREL_RETURN_IF_ERROR(wait_for_channels());
    KESTREL_RETURN_IF_ERROR(wait_for_nodes());

    // If every process restarts, only the evidence that the other groups have stored remains.
    const bool is_whole_restart = random.draw_chance(0.5);
    cluster_.restored_group = get_replica(member.get_node_id(), 0);
    std::vector<Host*> stopped_hosts;
    for (Host& host : cluster_.hosts) {
      if (is_whole_restart || std::ranges::count(group, &host) > 0) {
        host.stop_process();
        stopped_hosts.push_back(&host);
      }
    }
    for (std::size_t index = 0; index < group.size(); ++index) {
      group[index]->get_disk().restore_image(images[index]);
      group[index]->get_disk().erase_marker();
    }
    std::ranges::for_each(stopped_hosts, &Host::start_process);
    return wait_until("stop the restored group", [&] { return check_only_group_failed(group); });
  }

 private:
  /// The third replica may not learn that the entry with the evidence was committed.
  Result<> check_only_group_failed(const std::vector<Host*>& group) const {
    int failed_count = 0;
    for (const Host& host : cluster_.hosts) {
      if (host.get_state() == "failed" && std::ranges::count(group, &host) == 0) {
        return make_error("{} has failed", host.get_name());
      }
      failed_count += host.get_state() == "failed" ? 1 : 0;
    }
    return failed_count >= 2 ? Result<>{} : make_error("{} replicas have failed", failed_count);
  }

  /// A delayed login, or a channel that a group has closed unnoticed, may still move an account.
  /// Both show within a heartbeat once the sequencer commits again.
  Result<> wait_for_channels() {
    cluster_.admin.submit_transfer(EventType::kDeposit, cluster_.truth.accounts.begin()->first, 1);
    KESTREL_RETURN_IF_ERROR(
        wait_until("reach the sequencer", [this] { return cluster_.admin.check_all_answered(); }));
    KESTREL_RETURN_IF_ERROR(wait_for_trading());
    scheduler_.run_for(cluster_.environment.scenario.config.channel.heartbeat_interval +
                       4 * kProbeInterval);
    return {};
  }

  Result<> wait_for_trading() {
    const Duration deadline = scheduler_.get_time() + kResumeTimeout;
    while (cluster_.observer.is_trading_blocked()) {
      if (scheduler_.get_time() > deadline) {
        return make_error("trading is blocked {} s after a commit", kResumeTimeout / 1s);
      }
      scheduler_.run_for(3ms);
    }
    return {};
  }

  Result<> remove_restrictions() {
    return wait_until("remove the restrictions", [this]() -> Result<> {
      KESTREL_RETURN_IF_ERROR(cluster_.admin.check_all_answered());
      if (administrator_.remove_restrictions()) {
        return make_error("a restriction remains");
      }
      return {};
    });
  }

  /// A client with cancel-on-disconnect only logs out.
  Result<> cancel_all_orders() {
    for (TradingClient& client : cluster_.primary_clients) {
      if (client.has_cancel_on_disconnect()) {
        client.log_out();
        continue;
      }
      for (std::size_t index = 0; index < client.get_views().size(); ++index) {
        client.cancel_orders({.account_index = static_cast<std::uint8_t>(index)});
      }
    }
    KESTREL_RETURN_IF_ERROR(wait_until("cancel every order", [this] {
      return check_accounts("open order value", &TrueAccount::open_value, 0);
    }));
    for (TradingClient& client : cluster_.primary_clients) {
      if (client.has_cancel_on_disconnect()) {
        client.log_in();
      }
    }
    return wait_until_converged("release every reservation");
  }

  /// Leaves each account in gross mode, with a balance that covers its executions.
  Result<> restore_gross_balances() {
    for (const auto& [account_id, account] : cluster_.truth.accounts) {
      if (account.get_ledger().is_net()) {
        cluster_.admin.submit_event(EventType::kExposureModeSet, account_id, ExposureMode::kGross);
      }
      if (account.get_exposure() > account.get_ledger().balance) {
        cluster_.admin.submit_event(EventType::kBalanceSet, account_id,
                                    BalanceChange{Money{account.get_exposure()}});
      }
    }
    return wait_until_converged("restore gross balances");
  }

  /// It follows the first exact balances, so that those are checked under the narrow sets too.
  Result<> restore_engine_sets() {
    if (!cluster_.environment.scenario.has_engine_sets) {
      return {};
    }
    for (const auto& [account_id, account] : cluster_.truth.accounts) {
      cluster_.admin.submit_event(EventType::kEngineSetChanged, kNoAccount,
                                  EngineSetChange{.account_id = account_id});
    }
    return wait_until_converged("restore the engine sets");
  }

  Result<> set_available_balances(std::int64_t amount) {
    for (const auto& [account_id, account] : cluster_.truth.accounts) {
      cluster_.admin.submit_event(EventType::kLimitsChanged, account_id, AccountLimits{});
      cluster_.admin.submit_transfer(EventType::kDeposit, account_id, amount + 1);
      cluster_.admin.submit_transfer(EventType::kWithdrawal, account_id,
                                     account.get_available() + 1);
    }
    KESTREL_RETURN_IF_ERROR(wait_until_converged("deposit and withdraw"));
    return check_accounts("available balance after the withdrawal", &TrueAccount::get_available,
                          amount);
  }

  /// Two pipelined orders that sum exactly to the available balance must both execute.
  Result<> trade_available_balances() {
    for (TradingClient& client : cluster_.primary_clients) {
      for (std::size_t index = 0; index < client.get_views().size(); ++index) {
        const Symbol symbol =
            cluster_.environment.random.draw_element(cluster_.truth.instruments).symbol;
        for (const Side side : {Side::kSell, Side::kBuy}) {
          client.enter_order({.side = side,
                              .quantity = 1,
                              .symbol = symbol,
                              .price = kMidPrice,
                              .account_index = static_cast<std::uint8_t>(index)});
        }
      }
    }
    KESTREL_RETURN_IF_ERROR(wait_until_converged("trade"));
    KESTREL_RETURN_IF_ERROR(
        check_accounts("available balance after trading", &TrueAccount::get_available, 0));
    return check_accounts("open order value after trading", &TrueAccount::open_value, 0);
  }

  /// Waits until every client and gateway agrees exactly with the ground truth.
  Result<> wait_until_converged(const char* step) {
    const Duration start_time = scheduler_.get_time();
    return wait_until(step, [&] {
      Result<> result = cluster_.admin.check_all_answered();
      for (TradingClient& client : cluster_.primary_clients) {
        const Result<> client_result = poll_client(client, start_time);
        result = result ? client_result : result;
      }
      return result;
    });
  }

  /// Queries each balance again until its answer is exact.
  static Result<> poll_client(TradingClient& client, Duration start_time) {
    const std::vector<ClientView>& views = client.get_views();
    for (std::size_t index = 0; index < views.size(); ++index) {
      if (!views[index].has_pending_query() && !views[index].check_balance_exact(start_time)) {
        client.query_balance(index);
      }
    }
    if (!client.is_ready()) {
      return make_error("the client of account {} is not logged in",
                        views.front().get_account_id());
    }
    if (const auto& symbols = client.get_untraded_symbols(); !symbols.empty()) {
      return make_error("a client was not told that {} is trading", trim_text(*symbols.begin()));
    }
    for (const ClientView& view : views) {
      KESTREL_RETURN_IF_ERROR(view.check_balance_exact(start_time));
      KESTREL_RETURN_IF_ERROR(view.check_converged());
    }
    return {};
  }

  Result<> check_accounts(const char* name,
                          const std::function<std::int64_t(const TrueAccount&)>& get_amount,
                          std::int64_t expected_amount) const {
    for (const auto& [account_id, account] : cluster_.truth.accounts) {
      if (get_amount(account) != expected_amount) {
        return make_error("the {} of account {} is {}; expected {}", name, account_id,
                          get_amount(account), expected_amount);
      }
    }
    return {};
  }

  Result<> wait_until(const char* step, const std::function<Result<>()>& check_condition) {
    spdlog::debug("liveness step: {}", step);
    const Duration start_time = scheduler_.get_time();
    for (Result<> result = check_condition(); !result; result = check_condition()) {
      const Duration elapsed = scheduler_.get_time() - start_time;
      if (elapsed >= kStepTimeout) {
        return make_error("failed to {} within {} s: {}", step, kStepTimeout / 1s,
                          result.error().message);
      }
      scheduler_.run_for(3ms + elapsed / 8);
    }
    return {};
  }

  SimulatedCluster& cluster_;
  Administrator& administrator_;
  Scheduler& scheduler_;
};

}  // namespace

bool check_liveness(SimulatedCluster& cluster, Administrator& administrator,
                    bool has_permanent_fault) {
  LivenessCheck check{cluster, administrator};
  Result<> result = check.wait_for_nodes();
  if (result && !check.has_blocked_group()) {
    if (has_permanent_fault) {
      break_links_permanently(cluster);
    }
    result = check.run_steps();
  }
  if (check.has_blocked_group()) {
    ++cluster.environment.coverage["sim_runs_with_blocked_group"];
    return false;
  }
  cluster.environment.checks.require(result.has_value(), Check::kLiveness, "{}",
                                     result ? "" : result.error().message);
  return true;
}

void check_early_order(SimulatedCluster& cluster, Administrator& administrator) {
  ++cluster.environment.coverage["sim_early_orders_without_faults"];
  const Result<> result = LivenessCheck{cluster, administrator}.serve_early_order();
  cluster.environment.checks.require(result.has_value(), Check::kLogin, "{}",
                                     result ? "" : result.error().message);
}

void check_restored_group(SimulatedCluster& cluster, Administrator& administrator) {
  ++cluster.environment.coverage["fault_restored_group"];
  const Result<> result = LivenessCheck{cluster, administrator}.restore_group();
  cluster.environment.checks.require(result.has_value(), Check::kProtocol, "{}",
                                     result ? "" : result.error().message);
}

}  // namespace kestrel::simulation

#include "simulation/rolling_upgrade.h"

#include <algorithm>

#include "sequencer/upgrade_poll.h"
#include "simulation/fault.h"

namespace kestrel::simulation {
namespace {

constexpr Duration kTimeout = 20s;
constexpr Duration kMaxRolloutDuration = 100ms;

}  // namespace

RollingUpgrade::RollingUpgrade(SimulatedCluster& cluster)
    : cluster_{cluster}, holdout_{&draw_host(cluster)} {
  Random& random = environment_.random;
  Scheduler& scheduler = environment_.scheduler;
  const Duration holdout_duration =
      random.draw_duration(environment_.scenario.fault_phase_duration);
  for (Host& host : cluster_.hosts) {
    if (&host != holdout_) {
      scheduler.schedule_task(random.draw_duration(holdout_duration / 4),
                              [this, &host] { host.change_release(new_version_); });
    }
  }
  for (std::uint64_t count = random.draw_below(6); count > 0; --count) {
    scheduler.schedule_task(random.draw_duration(holdout_duration),
                            [this] { change_random_host(); });
  }
  scheduler.schedule_task(holdout_duration / 3, [this] { change_holdout(); });
  scheduler.schedule_task(holdout_duration, [this] { upgrade_remaining_hosts(); });
}

void RollingUpgrade::change_random_host() {
  check_old_rules_are_active();
  if (Host& host = draw_host(cluster_); &host != holdout_ && &host != previous_holdout_) {
    const bool is_rollback = host.get_release() == new_version_;
    environment_.coverage["sim_rollbacks"] += is_rollback ? 1 : 0;
    host.change_release(is_rollback ? old_version_ : new_version_);
  }
}

/// Every host has then run the new release, but never all of them within one round.
void RollingUpgrade::change_holdout() {
  Host& next_holdout = draw_host(cluster_);
  if (&next_holdout == holdout_) {
    return;
  }
  previous_holdout_ = std::exchange(holdout_, &next_holdout);
  holdout_->change_release(old_version_);
  environment_.scheduler.schedule_task(UpgradePoll::kRoundDuration, [this] {
    if (has_holdout_) {
      ++environment_.coverage["sim_holdout_changes"];
      std::exchange(previous_holdout_, nullptr)->change_release(new_version_);
    }
  });
}

void RollingUpgrade::upgrade_remaining_hosts() {
  check_old_rules_are_active();
  has_holdout_ = false;
  for (Host& host : cluster_.hosts) {
    if (host.get_release() != new_version_) {
      environment_.scheduler.schedule_task(environment_.random.draw_duration(kMaxRolloutDuration),
                                           [this, &host] { host.change_release(new_version_); });
    }
  }
}

void RollingUpgrade::check_old_rules_are_active() const {
  for (const Host& host : cluster_.hosts) {
    const VersionState& versions = host.get_versions();
    environment_.checks.require(
        versions.get_active_version() <= old_version_ && !versions.is_too_old(), Check::kProtocol,
        "{} saw an activation while {} had the old release", host.get_name(), holdout_->get_name());
  }
}

bool RollingUpgrade::has_new_rules(const Host& host) const {
  return host.get_versions().get_active_version() == new_version_ &&
         (!is_replicated(host.get_node_id().role) ||
          host.get_metric_value("replication_rule_version") == to_underlying(new_version_));
}

void RollingUpgrade::wait_until(const std::function<bool()>& predicate, const char* description) {
  const Duration deadline = environment_.scheduler.get_time() + kTimeout;
  while (!predicate() && environment_.scheduler.get_time() < deadline) {
    environment_.scheduler.run_for(5ms);
  }
  environment_.checks.require(predicate(), Check::kLiveness, "timeout before {}", description);
}

void RollingUpgrade::check_completion() {
  const auto has_activated = [this](const Host& host) { return has_new_rules(host); };
  environment_.coverage["sim_activations_under_faults"] +=
      std::ranges::any_of(cluster_.hosts, has_activated) ? 1 : 0;
  environment_.scheduler.run_for(kMaxRolloutDuration);
  if (!cluster_.groups_beyond_failure_model.empty()) {
    return;  // A blocked group logs no activation.
  }
  wait_until([&] { return std::ranges::all_of(cluster_.hosts, has_activated); },
             "every node had the new rules");

  Host& host = draw_host(cluster_);
  host.change_release(old_version_);
  wait_until([&] { return host.get_versions().is_too_old(); }, "the old release stopped");
  ++environment_.coverage["sim_old_releases_stopped"];
  host.change_release(new_version_);
}

}  // namespace kestrel::simulation

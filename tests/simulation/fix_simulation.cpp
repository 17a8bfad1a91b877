#include "simulation/fix_simulation.h"

#include <spdlog/spdlog.h>
#include <algorithm>
#include <deque>
#include <set>

#include "simulation/fault.h"
#include "simulation/fix_adapter_host.h"
#include "simulation/fix_initiator.h"

namespace kestrel::simulation {
namespace {

constexpr Duration kFaultPhaseDuration = 6s;  // Several of the adapter's acknowledgment intervals.
constexpr Duration kMaxFaultDuration = 3s;
constexpr Duration kStepTimeout = 60s;  // A stopping adapter may pursue cancels for 30 s.
constexpr std::int64_t kDeposit = 1'000'000'000'000;

class FixSimulation {
 public:
  explicit FixSimulation(Environment& environment)
      : environment_{environment},
        random_{environment.random},
        scheduler_{environment.scheduler},
        cluster_{environment},
        adapter_{environment, cluster_.listeners} {
    for (std::size_t index = 0; index < cluster_.primary_clients.size(); ++index) {
      const Login& login = environment.scenario.genesis.logins[index];
      cluster_.primary_clients[index].log_out();
      for (const AccountId account_id : login.account_ids) {
        cluster_.admin.submit_transfer(EventType::kDeposit, account_id, kDeposit);
      }
      initiators_.emplace_back(cluster_.truth, adapter_.get_listener(), login);
    }
  }

  void run_fault_phase() {
    adapter_.start_process();
    schedule_actions(random_.draw_value({20ms, 100ms}),
                     [this] { draw_initiator().send_request(); });
    if (random_.draw_chance(0.6)) {
      schedule_actions(random_.draw_value({300ms, 1500ms}), [this] { advance_market_phase(); });
    }
    const std::vector<Fault> faults = draw_enabled_faults();
    schedule_actions(random_.draw_value({60ms, 300ms, 1200ms}), [this, faults] {
      inject_fault(environment_, random_.draw_element(faults),
                   random_.draw_log_duration(5ms, kMaxFaultDuration));
    });
    scheduler_.run_for(kFaultPhaseDuration + kMaxFaultDuration);
  }

  void check_outcome() {
    check_days();
    wait_until(Check::kLiveness, "open the market", [this]() -> Result<> {
      KESTREL_RETURN_IF_ERROR(cluster_.admin.check_all_answered());
      if (cluster_.truth.market_phase == MarketPhase::kOpen) {
        return {};
      }
      advance_market_phase();
      return make_error("it is closed");
    });
    for (FixInitiator& initiator : initiators_) {
      enter_last_order(initiator);
    }
    for (const FixInitiator& initiator : initiators_) {
      wait_until(Check::kFixDelivery, "deliver every report",
                 [&] { return initiator.get_checker().check_converged(); });
    }
    check_days();
  }

 private:
  FixInitiator& draw_initiator() { return random_.draw_element(initiators_); }

  void schedule_actions(Duration mean_interval, const std::function<void()>& action) {
    for (Duration time{};
         (time += random_.draw_duration(2 * mean_interval)) < kFaultPhaseDuration;) {
      scheduler_.schedule_task(time, action);
    }
  }

  void advance_market_phase() {
    const bool is_open = cluster_.truth.market_phase == MarketPhase::kOpen;
    environment_.coverage["fix_day_rolls"] += is_open ? 0 : 1;
    const MarketState state{.day_number = get_target_day_number(cluster_.truth),
                            .phase = is_open ? MarketPhase::kClosing : MarketPhase::kOpen};
    // Without `request_hour`, the sequencer would log an open of release 0.2.0, which has no time.
    cluster_.admin.submit_request(
        {.has_day_number = true,
         .request_hour = get_cyclic_hour(kWallOrigin),
         .event = make_event(EventType::kMarketChanged, kNoAccount, state)});
  }

  /// Returns the faults of the initiators and of their connections.
  std::vector<Fault> list_initiator_faults() {
    const auto make_fault = [this](const char* name, auto inject) {
      return Fault{name, [this, inject](Duration duration) -> Repair {
                     FixInitiator& initiator = draw_initiator();
                     if (!initiator.get_connection()) {
                       return {};
                     }
                     if constexpr (std::is_member_function_pointer_v<decltype(inject)>) {
                       (initiator.*inject)();
                     } else {
                       inject(initiator, duration);
                     }
                     return [&initiator] { initiator.set_reading(true); };
                   }};
    };
    const auto reset_connection = [](FixInitiator& initiator, Duration duration) {
      initiator.get_connection()->reset_connection(duration);
    };
    const auto stall_connection = [this](FixInitiator& initiator, Duration duration) {
      initiator.get_connection()->stall_input(
          random_.draw_value({TcpSide::kClient, TcpSide::kServer}), duration);
    };
    const auto stop_reading = [](FixInitiator& initiator, Duration) {
      initiator.set_reading(false);
    };
    const auto fail_with_backlog = [](FixInitiator& initiator, Duration) {
      initiator.set_reading(false);
      initiator.disconnect_after_next_answer();
    };
    // The next Logon then has a gap that starts with a report, and the adapter ends that session
    // before any ResendRequest.
    const auto fail_logon_after_gap = [this](FixInitiator& initiator, Duration duration) {
      initiator.set_reading(false);
      initiator.send_order();
      scheduler_.schedule_task(duration / 2, [&initiator] {
        initiator.add_invalid_time_to_next_logon();
        initiator.disconnect();
      });
    };
    const auto step_clock = [this](FixInitiator& initiator, Duration) {
      initiator.set_clock_offset(random_.draw_duration(120s) - 60s);
    };
    return {
        make_fault("fix_disconnect", &FixInitiator::disconnect),
        make_fault("fix_logout", &FixInitiator::log_out),
        make_fault("fix_reset_within_session", &FixInitiator::reset_session),
        make_fault("fix_resend_request", &FixInitiator::request_old_messages),
        make_fault("fix_invalid_time", &FixInitiator::send_invalid_time),
        make_fault("fix_invalid_time_behind_logon", &FixInitiator::add_invalid_time_to_next_logon),
        make_fault("fix_invalid_logon_after_gap", fail_logon_after_gap),
        make_fault("fix_refused_logon", &FixInitiator::refuse_next_logon),
        make_fault("fix_connection_reset", reset_connection),
        make_fault("fix_connection_stall", stall_connection),
        make_fault("fix_unread_input", stop_reading),
        make_fault("fix_disconnect_with_backlog", fail_with_backlog),
        make_fault("fix_client_clock_step", step_clock)};
  }

  std::vector<Fault> list_adapter_faults() {
    const auto kill_adapter = [this](Duration) -> Repair {
      adapter_.kill_process(/*loses_output=*/random_.draw_chance(0.5));
      return [this] { restart_adapter(); };
    };
    const auto stop_adapter = [this](Duration) -> Repair {
      adapter_.stop_process();
      return [this] { restart_adapter(); };
    };
    const auto pause_adapter = [this](Duration) -> Repair {
      adapter_.get_poller().set_paused(true);
      return [this] { adapter_.get_poller().set_paused(false); };
    };
    const auto step_clock = [this](Duration) -> Repair {
      adapter_.set_wall_offset(random_.draw_duration(60s) - 30s);
      return [] {};
    };
    return {{"fix_adapter_crash", kill_adapter},
            {"fix_adapter_stop", stop_adapter},
            {"fix_adapter_pause", pause_adapter},
            {"fix_adapter_clock_step", step_clock}};
  }

  /// Waits for an adapter that has yet to exit.
  void restart_adapter() {
    if (adapter_.is_down()) {
      adapter_.start_process();
    } else if (!adapter_.is_running()) {
      scheduler_.schedule_task(10ms, [this] { restart_adapter(); });
    }
  }

  /// The cluster's own faults have their own runs. These few cause failovers.
  std::vector<Fault> draw_enabled_faults() {
    const std::set<std::string_view> cluster_fault_names{"pause", "crash", "connection_reset",
                                                         "connection_stall"};
    std::vector<Fault> faults;
    for (const auto& list : {list_initiator_faults(), list_adapter_faults(),
                             list_host_faults(cluster_), list_client_faults(cluster_)}) {
      for (const Fault& fault : list) {
        const std::string_view name = fault.name;
        if (name.starts_with("fix_") || cluster_fault_names.contains(name)) {
          environment_.coverage.emplace(fmt::format("fault_{}", name), 0);
          faults.insert(faults.end(), faults.empty() ? 1 : random_.draw_value({0, 0, 1, 3}), fault);
        }
      }
    }
    return faults;
  }

  /// An order may be refused until the client has confirmed the day, or lost with its session.
  void enter_last_order(FixInitiator& initiator) {
    std::optional<Quantity> quantity;
    wait_until(Check::kLiveness, "enter an order", [&]() -> Result<> {
      if (quantity && initiator.get_checker().is_accepted(*quantity)) {
        return {};
      }
      quantity = initiator.send_order();
      return make_error("{}", quantity ? "none was accepted" : "a client is not logged on");
    });
  }

  void check_days() const {
    for (const FixInitiator& initiator : initiators_) {
      initiator.get_checker().check_days();
    }
  }

  void wait_until(Check check, const char* step, const std::function<Result<>()>& check_condition) {
    spdlog::debug("final step: {}", step);
    const Duration deadline = scheduler_.get_time() + kStepTimeout;
    Result<> result = check_condition();
    for (; !result && scheduler_.get_time() < deadline; result = check_condition()) {
      scheduler_.run_for(200ms);
    }
    environment_.checks.require(result.has_value(), check, "failed to {} within {} s: {}", step,
                                kStepTimeout / 1s, result ? "" : result.error().message);
  }

  Environment& environment_;
  Random& random_;
  Scheduler& scheduler_;
  SimulatedCluster cluster_;
  FixAdapterHost adapter_;
  std::deque<FixInitiator> initiators_;
};

}  // namespace

void run_fix_cluster(Environment& environment) {
  FixSimulation simulation{environment};
  simulation.run_fault_phase();
  simulation.check_outcome();
}

}  // namespace kestrel::simulation

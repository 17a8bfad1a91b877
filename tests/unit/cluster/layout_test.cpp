#include "cluster/layout.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "cluster/host_interrupts.h"

namespace kestrel {
namespace {

/// Odd CPU numbers, as a restricted affinity mask might have.
std::vector<int> make_cpus(int cpu_count) {
  std::vector<int> cpus(cpu_count);
  std::ranges::generate(cpus, [cpu = -1]() mutable { return cpu += 2; });
  return cpus;
}

Result<Deployment> plan_for_cpus(const ClusterOptions& options, int cpu_count) {
  return plan_layout(resolve_profile(options).value(), options, make_cpus(cpu_count));
}

TEST(LayoutTest, PinnedUsesEachAllowedCpuForOnePurpose) {
  for (const bool has_ring_clients : {false, true}) {
    ClusterOptions options{.profile = "pinned"};
    options.has_ring_clients = has_ring_clients;
    const Deployment deployment = plan_for_cpus(options, 32).value();
    std::vector<int> used_cpus = deployment.background_cpus;
    std::ranges::copy(deployment.load_generator_cpus, std::back_inserter(used_cpus));
    std::map<Role, std::set<int>> batching_cpus;
    for (const NodeConfig& node : deployment.nodes) {
      if (node.cpu && node.id.role != Role::kSequencer && node.id.replica_index < 2) {
        EXPECT_EQ(node.idle_mode, IdleMode::kSpin);
        EXPECT_LT(*node.cpu, make_cpus(32)[24]) << "the last CPUs have the disk's interrupt";
        used_cpus.push_back(*node.cpu);
      } else if (node.cpu) {
        batching_cpus[node.id.role].insert(*node.cpu);
      }
    }
    EXPECT_EQ(batching_cpus[Role::kEngine].size(), 2U);
    EXPECT_EQ(batching_cpus[Role::kSequencer].size(), 1U);
    for (const auto& [role, cpus] : batching_cpus) {
      std::ranges::copy(cpus, std::back_inserter(used_cpus));
    }
    EXPECT_THAT(used_cpus, testing::UnorderedElementsAreArray(make_cpus(32)));
    EXPECT_GE(deployment.load_generator_cpus.size(), 4U);
  }
}

TEST(LayoutTest, HighRateTakesAGatewaysCpuForTheStandbysAndLeavesTheSequencersLeaderAlone) {
  const ClusterOptions options{.profile = "pinned", .has_ring_clients = true, .expected_rate = 6e6};
  const Deployment deployment = plan_for_cpus(options, 32).value();
  EXPECT_EQ(deployment.count_nodes(Role::kGateway), 8U);
  for (const NodeConfig& node : deployment.nodes) {
    if (node.cpu) {
      const bool is_backup = node.id.replica_index >= (node.id.role == Role::kEngine ? 2 : 1);
      EXPECT_EQ(std::ranges::count(deployment.nodes, node.cpu, &NodeConfig::cpu),
                is_backup ? 2 : 1);
    }
  }
}

TEST(LayoutTest, DeferredCheckGivesItsCpusToTheLoadThreads) {
  ClusterOptions options{.profile = "pinned", .expected_rate = 3e6, .has_deferred_check = true};
  const Deployment tcp_deployment = plan_for_cpus(options, 32).value();
  EXPECT_EQ(tcp_deployment.load_generator_cpus.size(), 8U);
  EXPECT_EQ(tcp_deployment.background_cpus.size(), 4U);

  options.has_ring_clients = true;
  options.expected_rate = 6e6;
  const Deployment ring_deployment = plan_for_cpus(options, 32).value();
  EXPECT_EQ(ring_deployment.load_generator_cpus.size(), 6U);
  EXPECT_EQ(ring_deployment.background_cpus.size(), 6U);
}

TEST(LayoutTest, RingsHaveSixEnginesUnlessACheckerRunsDuringTheLoad) {
  const ClusterOptions init_options{.profile = "pinned", .has_ring_clients = true};
  ClusterOptions bench_options = init_options;
  bench_options.expected_rate = 3e6;
  bench_options.is_benchmark = true;
  EXPECT_EQ(plan_for_cpus(bench_options, 32)->count_nodes(Role::kEngine), 4U * kReplicaCount);

  bench_options.has_deferred_check = true;
  for (const ClusterOptions& options : {init_options, bench_options}) {
    const Deployment deployment = plan_for_cpus(options, 32).value();
    EXPECT_EQ(deployment.count_nodes(Role::kGateway), 8U);
    EXPECT_EQ(deployment.count_nodes(Role::kEngine), 6U * kReplicaCount);
    EXPECT_EQ(std::ranges::count(deployment.nodes, IdleMode::kSpin, &NodeConfig::idle_mode),
              8 + 2 * 6);
    EXPECT_EQ(deployment.background_cpus.size(), 4U);
  }
}

TEST(LayoutTest, CpusNearDeviceInterruptsComeLast) {
  constexpr std::string_view kInterrupts = R"(    CPU0  CPU1  CPU2  CPU3  CPU4  CPU6
 24:     0     0     0     0     7     0  PCI-MSI 1-edge  network
 36:     0     0   900     0     0     0  PCI-MSI 5000-edge  disk
LOC:  5000     0     0     0     0     0  Local timer interrupts
ERR:     0
)";
  const std::vector cpus{0, 1, 2, 3, 4, 6};
  EXPECT_THAT(sort_cpus_by_interrupts(cpus, kInterrupts, 1),
              testing::ElementsAre(0, 1, 3, 6, 4, 2));
  EXPECT_THAT(sort_cpus_by_interrupts(cpus, kInterrupts, 4),
              testing::ElementsAre(6, 4, 0, 1, 3, 2));
  EXPECT_THAT(sort_cpus_by_interrupts({3, 4}, kInterrupts, 4), testing::ElementsAre(4, 3));
  EXPECT_EQ(sort_cpus_by_interrupts(cpus, "", 4), cpus);
}

TEST(LayoutTest, FleetSharesCpusButNotWithinAnEngine) {
  const Deployment deployment = plan_for_cpus({.profile = "fleet"}, 32).value();
  std::set<std::pair<NodeId, int>> group_cpus;
  for (const NodeConfig& node : deployment.nodes) {
    if (node.cpu) {
      EXPECT_EQ(node.idle_mode,
                node.id == make_sequencer_node() ? IdleMode::kSpin : IdleMode::kYield);
      group_cpus.emplace(get_replica(node.id, 0), *node.cpu);
    }
  }
  EXPECT_EQ(group_cpus.size(), 24U + 8 * 3 + 3);
}

TEST(LayoutTest, SleepsWithLongerTimeoutsIfSmallOrShortOfCpus) {
  for (const auto& [profile, cpu_count] : {std::pair{"small", 64}, {"fleet", 16}, {"pinned", 1}}) {
    const Deployment deployment = plan_for_cpus({.profile = profile}, cpu_count).value();
    EXPECT_GT(deployment.cluster.replication.leader_timeout, ReplicationConfig{}.leader_timeout);
    for (const NodeConfig& node : deployment.nodes) {
      EXPECT_EQ(node.idle_mode, IdleMode::kSleep) << profile;
      EXPECT_EQ(node.cpu, std::nullopt) << profile;
    }
  }
}

TEST(LayoutTest, DefaultsFollowTheIdleModesUnlessOverridden) {
  const auto plan_fanout = [](std::vector<std::string> settings) {
    return plan_for_cpus({.profile = "pinned", .settings = std::move(settings)}, 32)
        .value()
        .cluster.stream.fanout;
  };
  EXPECT_EQ(plan_fanout({}), StreamFanout::kMulticast);
  EXPECT_EQ(plan_fanout({"nodes.gateway.idle_mode=yield"}), StreamFanout::kPartitioned);
  EXPECT_EQ(plan_fanout({"stream.fanout=unicast", "nodes.gateway.idle_mode=yield"}),
            StreamFanout::kUnicast);
}

TEST(LayoutTest, SeparatesReplicasOnThreeOrMoreHosts) {
  ClusterOptions options{
      .profile = "fleet", .hosts = {"a=127.0.1.1", "127.0.1.2"}, .base_port = 9'000};
  EXPECT_THAT(plan_for_cpus(options, 8).error().message, testing::HasSubstr("its own host"));
  while (options.hosts.size() < 60) {
    options.hosts.push_back(fmt::format("127.0.1.{}", options.hosts.size() + 1));
    const auto deployment = plan_for_cpus(options, 8);
    ASSERT_TRUE(deployment) << deployment.error().message;
    EXPECT_NE(deployment->cluster.stream.fanout, StreamFanout::kMulticast);
    EXPECT_EQ(deployment->find_node("gateway-5")->client_port, 9'005);
  }
}

TEST(LayoutTest, LossOfAnySiteLeavesEachQuorumShardAndRole) {
  // The hosts are sorted by site, so that a round-robin over hosts would fail.
  for (const std::vector<std::size_t>& host_counts :
       {std::vector<std::size_t>{1, 1, 1}, {3, 3, 3}, {5, 1, 2}, {2, 2, 2, 2}, {1, 4, 1, 2, 3}}) {
    ClusterOptions options{.profile = "fleet", .account_service_count = 8, .base_port = 9'000};
    for (std::size_t site_index = 0; site_index < host_counts.size(); ++site_index) {
      for (std::size_t index = 1; index <= host_counts[site_index]; ++index) {
        options.hosts.push_back(fmt::format("site-{0}/127.0.{0}.{1}", site_index, index));
      }
    }
    const auto deployment = plan_for_cpus(options, 8);
    ASSERT_TRUE(deployment) << deployment.error().message;
    std::map<std::pair<Role, std::size_t>, std::set<std::string>> sites_by_group;
    std::map<std::string, int> leader_counts;
    std::set<std::string> used_hosts;
    for (const NodeConfig& node : deployment->nodes) {
      const std::string& site = deployment->find_host(node.host)->site;
      const std::size_t group_index =
          is_replicated(node.id.role)
              ? node.id.index
              : (node.id.role == Role::kAccountService ? node.id.index % 4 : 0);
      sites_by_group[{node.id.role, group_index}].insert(site);
      leader_counts[site] += is_replicated(node.id.role) && node.id.replica_index == 0 ? 1 : 0;
      used_hosts.insert(node.host);
    }
    for (const auto& [group, sites] : sites_by_group) {
      EXPECT_GE(sites.size(), is_replicated(group.first) ? 3U : 2U) << get_role_name(group.first);
    }
    EXPECT_THAT(leader_counts, testing::Each(testing::Pair(testing::_, testing::Le(3))));
    EXPECT_EQ(used_hosts.size(), options.hosts.size());
  }
}

TEST(LayoutTest, RefusesSitesWhoseLossWouldStopAGroup) {
  const auto get_error = [](std::vector<std::string> hosts) {
    return plan_for_cpus({.hosts = std::move(hosts), .base_port = 9'000}, 8).error().message;
  };
  EXPECT_THAT(get_error({"x/127.0.1.1", "x/127.0.1.2", "y/127.0.1.3"}),
              testing::ContainsRegex("site \"x\" holds engine-0-. and engine-0-., a majority"));
  EXPECT_THAT(get_error({"x/127.0.1.1", "x/127.0.1.2", "x/127.0.1.3"}),
              testing::HasSubstr("at least 3 sites"));
  EXPECT_THAT(get_error({"x/127.0.1.1", "y/127.0.1.2", "c=127.0.1.3"}),
              testing::HasSubstr("host \"c\" has no site"));
  EXPECT_THAT(get_error({"/a=127.0.1.1"}), testing::HasSubstr("empty site"));
  EXPECT_THAT(get_error({"x/"}), testing::HasSubstr("empty name"));
}

}  // namespace
}  // namespace kestrel

#include "cluster/local_cluster.h"

#include <gmock/gmock.h>

#include <csignal>
#include <thread>

#include "cluster/init.h"
#include "core/cpu_affinity.h"
#include "io/socket.h"
#include "support/scratch_files.h"

namespace kestrel {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr NodeId kGateway{Role::kGateway};
constexpr NodeId kReplica{Role::kEngine};

/// Runs fake_node.py as gateway-0 and engine-0-0.
class LocalClusterTest : public ScratchFilesTest {
 protected:
  void TearDown() override { EXPECT_EQ(get_error_text(cluster_.kill_all()), ""); }

  Deployment create_deployment() const {
    Deployment deployment = init_cluster(directory_, {.use_random_loopback = true}).value();
    std::erase_if(deployment.nodes,
                  [](const auto& node) { return node.id != kGateway && node.id != kReplica; });
    return deployment;
  }

  LocalCluster open_cluster(LaunchOptions options = {}) const {
    setenv("KESTREL_EXECUTABLE", KESTREL_EXECUTABLE, 1);
    options.executable = KESTREL_FAKE_NODE;
    return LocalCluster::open(deployment_, options).value();
  }

  void expect_nothing_remains() const {
    EXPECT_EQ(cluster_.find_pid(kGateway), std::nullopt);
    EXPECT_EQ(cluster_.find_pid(kReplica), std::nullopt);
    EXPECT_FALSE(fs::exists(deployment_.find_node(kReplica)->marker_path));
  }

  FileDescriptor bind_http_port(NodeId node_id) const {
    const NodeConfig& node = *deployment_.find_node(node_id);
    return parse_socket_address(deployment_.get_address(node), node.http_port)
        .and_then(open_tcp_listener)
        .value();
  }

  const Deployment deployment_ = create_deployment();
  const LocalCluster cluster_ = open_cluster();
};

TEST_F(LocalClusterTest, StartsOnlyMissingNodes) {
  ASSERT_EQ(get_error_text(cluster_.start_all()), "");
  const auto replica_pid = cluster_.find_pid(kReplica);
  ASSERT_TRUE(cluster_.signal_node(kGateway, SIGKILL));
  EXPECT_EQ(cluster_.fetch_statuses()[0].state, "stopped");

  ASSERT_EQ(get_error_text(cluster_.start_all()), "");
  const auto statuses = cluster_.fetch_statuses();
  EXPECT_EQ(statuses[0].state, "ready");
  EXPECT_EQ(statuses[0].metrics.at("orders"), 7U);
  EXPECT_EQ(statuses[1].pid, replica_pid);
}

TEST_F(LocalClusterTest, OnlyNodesThatShareACpuShareASession) {
  Deployment deployment = deployment_;
  for (NodeConfig& node : deployment.nodes) {
    node.cpu = get_thread_affinity().front();
    node.idle_mode = node.id == kGateway ? IdleMode::kSpin : IdleMode::kYield;
  }
  const auto cluster = LocalCluster::open(deployment, {.executable = KESTREL_FAKE_NODE}).value();
  ASSERT_EQ(get_error_text(cluster.start_all()), "");
  EXPECT_EQ(::getsid(cluster.find_pid(kGateway).value()), cluster.find_pid(kGateway));
  EXPECT_EQ(::getsid(cluster.find_pid(kReplica).value()), ::getsid(0));
}

TEST_F(LocalClusterTest, StopsPausedAndCrashedNodesCleanly) {
  ASSERT_TRUE(cluster_.start_all());
  const auto ring_path =
      fs::path{kSharedMemoryDirectory} / (deployment_.shared_memory_prefix + "-ring");
  std::ofstream{ring_path} << "ring";
  ASSERT_TRUE(cluster_.signal_node(kGateway, SIGSTOP));
  ASSERT_TRUE(cluster_.signal_node(kReplica, SIGKILL));
  EXPECT_EQ(cluster_.fetch_statuses()[0].state, "unresponsive");

  ASSERT_EQ(get_error_text(cluster_.stop_all()), "");
  expect_nothing_remains();
  EXPECT_FALSE(fs::exists(ring_path));
  EXPECT_TRUE(fs::exists(directory_ / "gateway-0.stopped"));
  EXPECT_TRUE(fs::exists(directory_ / "engine-0-0.stopped"));
}

TEST_F(LocalClusterTest, KeepsTheMarkerOfAReplicaThatCannotRestart) {
  ASSERT_TRUE(cluster_.start_all());
  ASSERT_TRUE(cluster_.signal_node(kReplica, SIGKILL));
  const FileDescriptor listener = bind_http_port(kReplica);
  EXPECT_THAT(get_error_text(cluster_.stop_all()), HasSubstr("markers were kept"));
  EXPECT_TRUE(fs::exists(deployment_.find_node(kReplica)->marker_path));
}

TEST_F(LocalClusterTest, IgnoresAPidFileThatNamesAnotherProcess) {
  fs::create_directory(directory_ / "run");
  write_file("run/gateway-0.pid", std::to_string(getpid()));
  EXPECT_EQ(cluster_.find_pid(kGateway), std::nullopt);
  EXPECT_THAT(get_error_text(cluster_.signal_node(kGateway, SIGKILL)), HasSubstr("not running"));
}

TEST_F(LocalClusterTest, ReportsTheLogOfANodeThatExits) {
  const FileDescriptor listener = bind_http_port(kGateway);
  EXPECT_THAT(get_error_text(cluster_.start_all()),
              testing::AllOf(HasSubstr("gateway-0 exited"), HasSubstr("Address already in use")));
}

TEST_F(LocalClusterTest, NodesOutliveTheStartingThreadButNotTheOwner) {
  {
    const LocalCluster owner = open_cluster({.stop_with_parent = true});
    std::thread{[&] { EXPECT_TRUE(owner.start_nodes(owner.get_local_nodes())); }}.join();
    EXPECT_EQ(get_error_text(owner.wait_until_healthy(60s)), "");
  }
  expect_nothing_remains();
}

TEST_F(LocalClusterTest, WatchdogCleansUpAfterTheOwnerIsKilled) {
  const auto start_and_crash = [this] {
    const LocalCluster owner = open_cluster({.stop_with_parent = true});
    if (owner.start_all() && owner.signal_node(kGateway, SIGSTOP)) {
      raise(SIGKILL);
    }
  };
  EXPECT_EXIT(start_and_crash(), testing::KilledBySignal(SIGKILL), "");
  if (const auto watchdog = Process::find(directory_ / "run/watchdog.pid")) {
    EXPECT_TRUE(watchdog->wait_for_exit(read_clocks().monotonic + 60s));
  }
  expect_nothing_remains();
}

}  // namespace
}  // namespace kestrel

#include "config/deployment_file.h"

#include <gmock/gmock.h>

#include "config/settings.h"
#include "config/validation.h"
#include "config/whole_file.h"
#include "core/password.h"
#include "support/scratch_files.h"
#include "wire/order_messages.h"

namespace kestrel {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class DeploymentFileTest : public ScratchFilesTest {
 protected:
  void SetUp() override {
    std::uint16_t port = 1'000;
    for (const Role role :
         {Role::kGateway, Role::kEngine, Role::kSequencer, Role::kAccountService}) {
      const std::uint8_t replica_count = is_replicated(role) ? kReplicaCount : 1;
      for (std::uint8_t index = 0; index < replica_count; ++index) {
        deployment_.nodes.push_back({{role, index}, "a", port, 0, port});
        ++port;
      }
    }
    deployment_.nodes[0].client_port = 2'000;
    ASSERT_EQ(get_error_text(write_deployment(deployment_)), "");
  }

  Deployment deployment_{.cluster = {.password_key = generate_secret_key()},
                         .hosts = {{"a", "127.0.0.1"}},
                         .multicast_group = "239.192.0.1",
                         .multicast_port = 3'000,
                         .shared_memory_prefix = "test",
                         .cluster_key = generate_secret_key(),
                         .admin_token = "token with \" and \\ and \n",
                         .config_path = directory_ / kConfigFileName,
                         .genesis_path = "genesis.bin",
                         .secrets_path = "secrets.toml"};
};

TEST_F(DeploymentFileTest, PreservesOverridesAndSecrets) {
  for (const char* assignment :
       {"transport=shm", "gateway.gap_timeout=1500us", "background_cpus=[2,5]", "mtu=1500",
        "fault_injection=true", "replication.durability=\"fsync\"", "nodes.engine.idle_mode=spin",
        "nodes.engine-0-1.cpu=4"}) {
    ASSERT_EQ(get_error_text(apply_assignment(deployment_, assignment)), "");
  }
  ASSERT_TRUE(write_deployment(deployment_));
  const Deployment loaded = load_deployment(directory_).value();
  EXPECT_EQ(loaded.transport, TransportKind::kSharedMemory);
  EXPECT_EQ(loaded.cluster.gateway.gap_timeout, 1500us);
  EXPECT_EQ(loaded.background_cpus, (std::vector{2, 5}));
  EXPECT_EQ(loaded.cluster.mtu, 1'500U);
  EXPECT_TRUE(loaded.fault_injection);
  EXPECT_EQ(loaded.cluster.replication.durability, Durability::kFsync);
  EXPECT_EQ(std::ranges::count(loaded.nodes, IdleMode::kSpin, &NodeConfig::idle_mode), 3);
  EXPECT_EQ(loaded.find_node("engine-0-1")->cpu, 4);
  EXPECT_EQ(loaded.find_node("engine-0-2")->cpu, std::nullopt);
  EXPECT_EQ(loaded.cluster.engine_count, 1U);
  EXPECT_EQ(loaded.cluster.account_service_count, 1U);
  EXPECT_EQ(loaded.cluster_key, deployment_.cluster_key);
  EXPECT_EQ(loaded.cluster.password_key, deployment_.cluster.password_key);
  EXPECT_EQ(loaded.admin_token, deployment_.admin_token);
}

TEST_F(DeploymentFileTest, ResolvesPathsRelativeToACopiedFile) {
  ASSERT_TRUE(write_config(load_unresolved_layout(directory_).value()));
  const fs::path copy_directory = directory_ / "copy";
  fs::create_directory(copy_directory);
  fs::copy(directory_, copy_directory);
  const Deployment loaded = load_deployment(copy_directory / kConfigFileName).value();
  EXPECT_EQ(loaded.genesis_path, copy_directory / "genesis.bin");
  EXPECT_EQ(loaded.find_node("sequencer-2")->data_directory, copy_directory / "data/sequencer-2");
  EXPECT_EQ(loaded.find_node("sequencer-2")->marker_path, "/dev/shm/test-sequencer-2.marker");
}

TEST_F(DeploymentFileTest, RefusesWorldReadableSecrets) {
  EXPECT_EQ(fs::status(directory_ / "secrets.toml").permissions(), kPrivateFileMode);
  fs::permissions(directory_ / "secrets.toml", kPublicFileMode);
  EXPECT_THAT(get_error_text(load_deployment(directory_)), HasSubstr("chmod 600"));
}

TEST_F(DeploymentFileTest, NamesTheCauseOfEachInvalidEdit) {
  struct TestCase {
    std::string original;
    const char* replacement;
    const char* expected_error;
  };
  const TestCase test_cases[] = {
      {"version = 2", "version = 3", "version is 3, but this program reads up to version 2"},
      {"version = 2", "version = ", "cluster.toml:1: "},
      {"version = 2", "version = 2\nmut = 5", "cluster.toml:2: unknown key \"mut\""},
      {"gap_timeout", "gap_timout", "unknown key \"gateway.gap_timout\""},
      {"udp_port = 1001", "udp_port = 1.5", "udp_port must be an integer"},
      {"udp_port = 1001", "udp_port = 65536", "udp_port must be from 1 to 65535, not 65536"},
      {"udp_port = 1001", "", "missing key \"udp_port\""},
      {"udp_port = 1001", "udp_port = 1000", "gateway-0 and engine-0-0 both use UDP port 1000"},
      {"http_port = 1001", "http_port = 2000", "both use TCP port 2000"},
      {"data/engine-0-1", "./data/engine-0-0/", "engine-0-0 and engine-0-1 both use path"},
      {"client_port = 2000", "", "must have a client_port"},
      {"\"engine-0-2\"", "\"engine-1-0\"", "node engine-0-2 is missing"},
      {"\"engine-0-2\"", "\"engine-0-3\"", "name must be gateway-N"},
      {"host = \"a\"", "host = \"b\"", "undefined host \"b\""},
      {"127.0.0.1", "0.0.0.0", "not a unicast IPv4 address"},
      {"239.192.0.1", "127.0.0.1", "not in 224.0.0.0/4"},
      {"\"test\"", "\"../test\"", "letters, digits and underscores"},
      {"[[hosts]]", "[[hosts]]\nname = 'b'\naddress = '127.0.0.2'\n[[hosts]]",
       "engine-0-0 and engine-0-1 are both on host \"a\""},
  };
  const std::string contents = read_whole_file(deployment_.config_path).value();
  for (const auto& [original, replacement, expected_error] : test_cases) {
    write_file(kConfigFileName, std::string{contents}.replace(contents.find(original),
                                                              original.size(), replacement));
    EXPECT_THAT(get_error_text(load_deployment(directory_)), HasSubstr(expected_error));
  }
}

TEST_F(DeploymentFileTest, LimitsGatewayHeartbeatIntervalToHalfASecond) {
  deployment_.cluster.engine_count = 1;
  deployment_.cluster.account_service_count = 1;
  deployment_.cluster.gateway.heartbeat_interval = 500ms;
  EXPECT_EQ(get_error_text(validate_deployment(deployment_)), "");
  deployment_.cluster.gateway.heartbeat_interval = 501ms;
  EXPECT_THAT(get_error_text(validate_deployment(deployment_)), HasSubstr("must be at most 500ms"));
}

TEST_F(DeploymentFileTest, LimitsChannelHeartbeatIntervalToHalfTheOrderDeadline) {
  deployment_.cluster.engine_count = 1;
  deployment_.cluster.account_service_count = 1;
  deployment_.cluster.channel.heartbeat_interval = kOrderDeadline / 2;
  EXPECT_EQ(get_error_text(validate_deployment(deployment_)), "");
  deployment_.cluster.channel.heartbeat_interval += 1ms;
  EXPECT_THAT(get_error_text(validate_deployment(deployment_)),
              HasSubstr("channel.heartbeat_interval (501ms) must be at most 500ms"));
}

TEST_F(DeploymentFileTest, RejectsFileWithoutSize) {
  EXPECT_THAT(get_error_text(load_deployment("/dev/null")), HasSubstr("not a regular file"));
}

TEST_F(DeploymentFileTest, RejectsInvalidAssignments) {
  const std::pair<const char*, const char*> test_cases[] = {
      {"mtu", "must have the form"},
      {"nodes.admin-0.data_directory=", "must have the form"},
      {"mtu=1279", "mtu must be from 1280"},
      {"replication.segment_bytes=2147483648", "must be from"},
      {"transport=tcp", R"(must be one of "udp", "shm")"},
      {"gateway.gap_timeout=5", "with the unit"},
      {"gateway.gap_timeout=0s", "must be from 1us"},
      {"gateway.gap_timeout=9223372036854775807s", "must be from 1us"},
      {"nodes.gate.cpu=1", "no node name starts with \"gate\""},
  };
  for (const auto& [assignment, expected_error] : test_cases) {
    EXPECT_THAT(get_error_text(apply_assignment(deployment_, assignment)),
                HasSubstr(expected_error));
  }
}

TEST_F(DeploymentFileTest, OneMachineUsesFsyncUnlessTheOperatorChoseOtherwise) {
  const std::string contents = read_whole_file(deployment_.config_path).value();
  const auto load_durability = [&](const std::string& original, const char* replacement) {
    write_file(kConfigFileName, std::string{contents}.replace(contents.find(original),
                                                              original.size(), replacement));
    return load_deployment(directory_).value().cluster.replication.durability;
  };
  EXPECT_EQ(load_durability("version = 2", "version = 2"), Durability::kReplicated);
  EXPECT_EQ(load_durability("version = 2", "version = 1"), Durability::kFsync);
  EXPECT_EQ(load_durability("durability = \"replicated\"", ""), Durability::kFsync);
}

}  // namespace
}  // namespace kestrel

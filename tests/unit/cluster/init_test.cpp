#include "cluster/init.h"

#include <gmock/gmock.h>

#include <set>

#include "config/credentials.h"
#include "config/genesis_file.h"
#include "config/whole_file.h"
#include "core/password.h"
#include "support/scratch_files.h"

namespace kestrel {
namespace {

using InitTest = ScratchFilesTest;
using testing::HasSubstr;

TEST_F(InitTest, ClientPasswordsMatchTheHashesThatNodesStore) {
  const Deployment deployment = init_cluster(directory_, {}).value();
  const Genesis genesis = load_genesis(deployment).value();
  const std::string genesis_bytes = read_whole_file(deployment.genesis_path).value();
  const auto credentials = load_credentials(directory_ / kCredentialsFileName).value();
  ASSERT_EQ(credentials.size(), 104U);
  for (std::size_t index = 0; index < credentials.size(); ++index) {
    const Login& login = genesis.logins.at(index);
    const Password& password = credentials[index].password;
    EXPECT_TRUE(verify_password(deployment.cluster.password_key, login.credential, password));
    EXPECT_EQ(login.account_ids, credentials[index].account_ids);
    EXPECT_EQ(genesis_bytes.find(trim_text(password)), std::string::npos);
  }
  EXPECT_EQ(std::filesystem::status(directory_ / kCredentialsFileName).permissions(),
            kPrivateFileMode);
  EXPECT_FALSE(deployment.fault_injection);
}

TEST_F(InitTest, BrokerLoginsCoverEachAccountOnce) {
  for (const auto& [profile, account_count, expected_broker_count] :
       {std::tuple{"pinned", 40'000U, 165U},
        {"fleet", 40'000U, 168U},
        {"scale", 400'000U, 1'600U}}) {
    ASSERT_TRUE(init_cluster(directory_ / profile, {.profile = profile}));
    const Genesis genesis =
        load_genesis(directory_ / profile / "genesis.bin", kMaxEngineCount).value();
    std::set<Username> usernames;
    std::vector<int> broker_counts(account_count);
    for (const auto& [credential, account_ids, firm_id, generation] : genesis.logins) {
      usernames.insert(credential.username);
      ASSERT_LE(account_ids.size(), 250U);
      for (const AccountId account_id : account_ids) {
        broker_counts.at(to_underlying(account_id) - 1) += credential.username[0] == 'B' ? 1 : 0;
      }
    }
    EXPECT_EQ(usernames.size(), account_count + expected_broker_count);
    EXPECT_EQ(std::ranges::count(broker_counts, 1), account_count);
  }
}

TEST_F(InitTest, KeepsAnExistingCluster) {
  const Deployment original = init_cluster(directory_, {}).value();
  EXPECT_THAT(get_error_text(init_cluster(directory_, {})), HasSubstr("already exists"));
  EXPECT_EQ(load_deployment(directory_).value().cluster_key, original.cluster_key);
}

TEST_F(InitTest, InvalidOptionsWriteNothing) {
  const std::pair<ClusterOptions, const char*> test_cases[] = {
      {{.profile = "large"}, "unknown profile"},
      {{.gateway_count = 0}, "--gateways must be from 1 to 256"},
      {{.engine_count = 65}, "--engines must be from 1 to 64"},
      {{.base_port = 65'530}, "--base-port must be"},
      {{.settings = {"replication.leader_timeout=1ms"}}, "at least twice"},
      {{.instruments_path = directory_ / "absent.csv"}, "cannot open"},
  };
  for (const auto& [options, expected_error] : test_cases) {
    EXPECT_THAT(get_error_text(init_cluster(directory_ / "new", options)),
                HasSubstr(expected_error));
    EXPECT_TRUE(std::filesystem::is_empty(directory_));
  }
}

TEST_F(InitTest, ImportedAccountsGetOnlyTheirOwnLogins) {
  const auto path = write_file("accounts.csv", "account_id,balance\n7,1\n9,1\n");
  const Deployment deployment = init_cluster(directory_, {.accounts_path = path}).value();
  EXPECT_FALSE(deployment.has_test_accounts);
  const Genesis genesis = load_genesis(deployment).value();
  ASSERT_EQ(genesis.logins.size(), 2U);
  EXPECT_EQ(genesis.logins[0].account_ids, std::vector{AccountId{7}});
  EXPECT_EQ(genesis.logins[1].account_ids, std::vector{AccountId{9}});
}

TEST_F(InitTest, DefaultsToFsyncOnOneMachineAndToTwoAdminNodes) {
  const std::pair<ClusterOptions, Durability> test_cases[] = {
      {{}, Durability::kFsync},
      {{.hosts = {"127.0.1.1", "127.0.1.2", "127.0.1.3"}}, Durability::kFsync},
      {{.hosts = {"192.0.2.1", "192.0.2.2", "192.0.2.3"}}, Durability::kReplicated},
      {{.settings = {"replication.durability=replicated"}}, Durability::kReplicated},
  };
  for (int index = 0; const auto& [options, expected_durability] : test_cases) {
    const auto deployment = init_cluster(directory_ / std::to_string(++index), options).value();
    EXPECT_EQ(deployment.cluster.replication.durability, expected_durability) << index;
    EXPECT_EQ(deployment.count_nodes(Role::kAdmin), 2U);
  }
}

}  // namespace
}  // namespace kestrel

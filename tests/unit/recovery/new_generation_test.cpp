#include "recovery/new_generation.h"

#include <gmock/gmock.h>

#include "cluster/init.h"
#include "config/genesis_file.h"
#include "support/scratch_files.h"

namespace kestrel {
namespace {

using testing::HasSubstr;

class LegacyGenesisTest : public ScratchFilesTest {
 protected:
  ~LegacyGenesisTest() override {
    ::unlink(fmt::format("/var/tmp/{}.generation-1", deployment_.shared_memory_prefix).c_str());
  }

  Deployment create_deployment(const char* name) const {
    return init_cluster(directory_ / name, {.use_random_loopback = true}).value();
  }

  /// Returns generation 1 with the id that 0.2.0 gave it: a hash of only its contents.
  Genesis derive_legacy_genesis(const Deployment& deployment) const {
    Genesis genesis = load_genesis(deployment).value();
    genesis.generation = 1;
    genesis.id = 0;
    genesis.logins.front().credential.password_hash[0] ^= 1;  // A password was reset.
    EXPECT_TRUE(write_genesis(directory_ / "next.bin", genesis));
    return load_genesis(directory_ / "next.bin", kMaxEngineCount).value();
  }

  std::string install_genesis(const Genesis& genesis) const {
    return get_error_text(install_generation(LocalCluster::open(deployment_).value(), genesis));
  }

  const Deployment deployment_ = create_deployment("own");
  const Genesis own_genesis_ = derive_legacy_genesis(deployment_);
  const Genesis foreign_genesis_ = derive_legacy_genesis(create_deployment("other"));
};

TEST_F(LegacyGenesisTest, OnlyThatOfTheSameClusterIsInstalled) {
  EXPECT_THAT(install_genesis(foreign_genesis_), HasSubstr("another cluster"));
  EXPECT_EQ(install_genesis(own_genesis_), "");
  EXPECT_EQ(load_genesis(deployment_).value().id, own_genesis_.id);
}

TEST_F(LegacyGenesisTest, OnlyThatOfTheSameClusterCompletesAnInterruptedInstallation) {
  ASSERT_TRUE(write_genesis(get_archive_path(deployment_.genesis_path, 1), own_genesis_));
  std::filesystem::rename(deployment_.genesis_path, get_archive_path(deployment_.genesis_path, 0));
  EXPECT_THAT(install_genesis(foreign_genesis_), HasSubstr("another cluster"));
  EXPECT_EQ(install_genesis(own_genesis_), "");
}

}  // namespace
}  // namespace kestrel

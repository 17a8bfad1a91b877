#include "recovery/generation_record.h"

#include <gmock/gmock.h>
#include <linux/capability.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <thread>

#include "support/scratch_files.h"

namespace kestrel {
namespace {

class GenerationRecordTest : public ScratchFilesTest {
 protected:
  ~GenerationRecordTest() override {
    for (const char* suffix : {".generation-1", ".generation-2"}) {
      ::unlink(("/var/tmp/" + prefix_ + suffix).c_str());
    }
  }

  Deployment make_deployment() const {
    Deployment deployment;
    deployment.shared_memory_prefix = prefix_;
    deployment.config_path = directory_ / "cluster/cluster.toml";
    return deployment;
  }

  /// Root would ignore the mode, so the call runs on a thread without capabilities.
  Result<> record_without_write_access(unsigned generation) const {
    std::filesystem::permissions(directory_, static_cast<std::filesystem::perms>(0500));
    Result<> result;
    std::thread{[&] {
      __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
      std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> capabilities{};
      EXPECT_EQ(::syscall(SYS_capset, &header, capabilities.data()), 0);
      result = record_generation(make_deployment(), generation);
    }}.join();
    std::filesystem::permissions(directory_, std::filesystem::perms::owner_all);
    return result;
  }

  const std::string prefix_ = fmt::format("kestrel_test_{}", ::getpid());
};

TEST_F(GenerationRecordTest, UnwritableRecordIsAnErrorOnlyIfItIsOutdated) {
  EXPECT_TRUE(record_without_write_access(1));
  EXPECT_EQ(read_highest_generation(make_deployment()).value(), std::nullopt);

  ASSERT_TRUE(record_generation(make_deployment(), 1));
  EXPECT_TRUE(record_without_write_access(1));
  const auto result = record_without_write_access(2);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr("would repeat generation 2"));
}

}  // namespace
}  // namespace kestrel

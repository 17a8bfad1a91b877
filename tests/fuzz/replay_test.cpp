#include <gtest/gtest.h>

#include <random>

#include "config/whole_file.h"
#include "fuzz/fuzz_target.h"

// Each target checks its own properties and aborts on a finding.

namespace kestrel::fuzz {
namespace {

constexpr int kMutationCount = 10;

using FuzzReplayTest = testing::TestWithParam<Target>;

TEST_P(FuzzReplayTest, HandlesSeedsAndTheirMutations) {
  const Seeds seeds = GetParam().make_seeds();
  ASSERT_FALSE(seeds.empty());
  std::mt19937_64 random{seeds.size()};
  for (const ByteBuffer& seed : seeds) {
    GetParam().run_input(seed);
    for (int count = 0; count < kMutationCount; ++count) {
      ByteBuffer mutation = seed;
      mutation[random() % seed.size()] = static_cast<std::byte>(random());
      GetParam().run_input(mutation);
      GetParam().run_input(Bytes{seed}.first(random() % seed.size()));
    }
  }
}

TEST_P(FuzzReplayTest, HandlesEarlierFindings) {
  const auto directory = std::filesystem::path{KESTREL_FUZZ_CORPUS} / GetParam().name;
  std::error_code ignored_error;  // A target without findings has no directory.
  for (const auto& entry : std::filesystem::directory_iterator{directory, ignored_error}) {
    GetParam().run_input(to_buffer(read_whole_file(entry).value()));
  }
}

INSTANTIATE_TEST_SUITE_P(, FuzzReplayTest, testing::ValuesIn(prepare_targets()),
                         [](const auto& test) { return test.param.name; });

}  // namespace
}  // namespace kestrel::fuzz

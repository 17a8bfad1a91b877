// The libFuzzer entry points. libFuzzer owns the command line, so scripts/fuzz passes the target in
// KESTREL_FUZZ_TARGET and a directory for its seeds in KESTREL_FUZZ_SEEDS.

#include "fuzz/fuzz_target.h"

namespace {

kestrel::fuzz::Target selected_target;

void write_seeds(const std::filesystem::path& directory) {
  std::size_t index = 0;
  for (const kestrel::ByteBuffer& seed : selected_target.make_seeds()) {
    kestrel::fuzz::write_file(directory / fmt::format("seed-{}", index++), seed);
  }
}

}  // namespace

/// Without a target, prints the names of all targets and exits.
extern "C" int LLVMFuzzerInitialize(int*, char***) {  // NOLINT(readability-identifier-naming)
  const char* const name = std::getenv("KESTREL_FUZZ_TARGET");
  for (const kestrel::fuzz::Target& target : kestrel::fuzz::prepare_targets()) {
    if (name == nullptr) {
      fmt::print("{}\n", target.name);
    } else if (target.name == name) {
      selected_target = target;
    }
  }
  if (name == nullptr) {
    std::exit(EXIT_SUCCESS);
  }
  if (!selected_target.run_input) {
    fmt::print(stderr, "there is no fuzz target \"{}\"\n", name);
    std::exit(EXIT_FAILURE);
  }
  if (const char* const directory = std::getenv("KESTREL_FUZZ_SEEDS")) {
    write_seeds(directory);
  }
  return 0;
}

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  selected_target.run_input(std::as_bytes(std::span{data, size}));
  return 0;
}

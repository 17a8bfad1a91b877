find_package(absl REQUIRED GLOBAL)
kestrel_add_library(legacy kestrel_core absl::btree PkgConfig::xxhash)

find_package(absl REQUIRED GLOBAL)
kestrel_add_library(migrate kestrel_config kestrel_engine kestrel_sequencer absl::btree
                    PkgConfig::xxhash)

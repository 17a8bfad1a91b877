kestrel_add_library(config kestrel_core PkgConfig::xxhash)

kestrel_add_library(storage kestrel_core PkgConfig::isal spdlog::spdlog)

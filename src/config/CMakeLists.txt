find_package(tomlplusplus REQUIRED)
kestrel_add_library(config kestrel_core PkgConfig::xxhash)
target_link_libraries(kestrel_config PRIVATE csv tomlplusplus::tomlplusplus)

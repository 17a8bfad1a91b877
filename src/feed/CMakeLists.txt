pkg_check_modules(zstd REQUIRED IMPORTED_TARGET GLOBAL libzstd)
kestrel_add_library(feed kestrel_client kestrel_io kestrel_storage)
target_link_libraries(kestrel_feed PRIVATE PkgConfig::zstd)

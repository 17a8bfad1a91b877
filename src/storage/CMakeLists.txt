pkg_check_modules(zstd REQUIRED IMPORTED_TARGET GLOBAL libzstd)
kestrel_add_library(storage kestrel_core PkgConfig::isal PkgConfig::zstd spdlog::spdlog)

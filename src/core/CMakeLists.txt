kestrel_add_library(core Boost::headers fmt::fmt spdlog::spdlog tl::expected Threads::Threads
                    PkgConfig::sodium)

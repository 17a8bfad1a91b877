kestrel_add_library(replication kestrel_core kestrel_storage Boost::headers spdlog::spdlog
                    PkgConfig::xxhash)

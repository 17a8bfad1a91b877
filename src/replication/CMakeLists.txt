kestrel_add_library(replication kestrel_core kestrel_storage kestrel_wire Boost::headers spdlog::spdlog
                    PkgConfig::xxhash)

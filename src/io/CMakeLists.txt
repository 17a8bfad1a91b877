kestrel_add_library(io kestrel_config kestrel_storage nlohmann_json::nlohmann_json
                    OpenSSL::SSL PkgConfig::httplib PkgConfig::prometheus PkgConfig::xxhash ${IPSEC_MB_LIBRARY})

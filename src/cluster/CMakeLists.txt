kestrel_add_library(cluster kestrel_config kestrel_net
                    nlohmann_json::nlohmann_json PkgConfig::httplib)

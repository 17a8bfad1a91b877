kestrel_add_library(cluster kestrel_config nlohmann_json::nlohmann_json PkgConfig::httplib)

kestrel_add_library(net kestrel_core kestrel_config nlohmann_json::nlohmann_json ${IPSEC_MB_LIBRARY})

kestrel_add_library(history kestrel_channel kestrel_cluster kestrel_net kestrel_replication
                    kestrel_stream kestrel_wire PkgConfig::isal nlohmann_json::nlohmann_json)

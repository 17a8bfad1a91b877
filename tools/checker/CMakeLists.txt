kestrel_add_library(checker kestrel_channel kestrel_cluster kestrel_io kestrel_replication
                    kestrel_stream kestrel_wire PkgConfig::isal nlohmann_json::nlohmann_json)

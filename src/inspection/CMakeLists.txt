kestrel_add_library(inspection kestrel_channel kestrel_config kestrel_replication kestrel_stream
                    nlohmann_json::nlohmann_json)

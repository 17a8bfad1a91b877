kestrel_add_library(cluster kestrel_admin kestrel_config kestrel_engine kestrel_io kestrel_sequencer
                    nlohmann_json::nlohmann_json)

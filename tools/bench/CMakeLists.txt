kestrel_add_library(bench kestrel_admin kestrel_client kestrel_cluster kestrel_checker kestrel_engine kestrel_io
                    nlohmann_json::nlohmann_json)

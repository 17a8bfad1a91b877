kestrel_add_library(bench kestrel_client kestrel_cluster kestrel_history kestrel_net
                    nlohmann_json::nlohmann_json)

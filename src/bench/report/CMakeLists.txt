tierq_add_module(report tierq_check nlohmann_json::nlohmann_json)

tierq_add_module(cluster tierq_cli_config tierq_control tierq_controller tierq_protocol absl::strings
                 nlohmann_json::nlohmann_json)

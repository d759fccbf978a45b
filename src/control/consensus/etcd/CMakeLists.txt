tierq_add_module(etcd tierq_consensus tierq_real_runtime absl::strings nlohmann_json::nlohmann_json)

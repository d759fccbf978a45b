tierq_add_module(metering tierq_runtime absl::flat_hash_map)

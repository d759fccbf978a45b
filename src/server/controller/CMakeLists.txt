find_package(zstd REQUIRED)
tierq_add_module(controller tierq_consensus tierq_control tierq_protocol absl::strings zstd::libzstd_shared)

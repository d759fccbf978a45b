tierq_add_module(controller tierq_consensus tierq_control absl::strings)

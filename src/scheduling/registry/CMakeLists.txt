tierq_add_module(registry tierq_baseline tierq_tierq_policy tierq_config absl::strings)

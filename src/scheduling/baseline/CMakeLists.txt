tierq_add_module(baseline tierq_tierq_policy tierq_config absl::strings)

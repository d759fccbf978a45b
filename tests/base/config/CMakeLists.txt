tierq_add_test(config tierq_config)

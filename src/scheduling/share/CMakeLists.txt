tierq_add_module(share tierq_control)

tierq_add_module(runtime tierq_base)

tierq_add_module(stream tierq_http)

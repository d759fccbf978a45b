tierq_add_module(tcp tierq_loop tierq_tls)

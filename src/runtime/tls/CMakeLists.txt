tierq_add_module(tls tierq_runtime OpenSSL::SSL)

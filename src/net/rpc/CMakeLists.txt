tierq_add_module(rpc tierq_runtime tierq_base OpenSSL::Crypto)

tierq_add_test(rpc tierq_rpc tierq_runtime_sim)

tierq_add_test(load tierq_load)

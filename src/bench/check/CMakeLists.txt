tierq_add_module(check tierq_history Threads::Threads)

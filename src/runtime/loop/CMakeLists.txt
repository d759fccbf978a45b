tierq_add_module(loop tierq_runtime Threads::Threads)

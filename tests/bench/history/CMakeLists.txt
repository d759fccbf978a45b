tierq_add_test(history tierq_history)

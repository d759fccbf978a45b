tierq_add_test(check tierq_check)

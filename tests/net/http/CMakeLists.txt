tierq_add_test(http tierq_http)

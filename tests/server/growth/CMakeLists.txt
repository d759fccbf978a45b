tierq_add_test(growth tierq_campaign)

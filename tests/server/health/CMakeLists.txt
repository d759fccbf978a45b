tierq_add_test(health tierq_campaign)

tierq_add_test(node tierq_campaign)

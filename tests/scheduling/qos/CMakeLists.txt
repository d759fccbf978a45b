find_package(rapidcheck REQUIRED)
tierq_add_test(qos tierq_base rapidcheck)

find_package(rapidcheck REQUIRED)
tierq_add_test(qos tierq_qos_model rapidcheck)

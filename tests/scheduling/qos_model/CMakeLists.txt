tierq_add_module(qos_model tierq_base)
target_include_directories(tierq_qos_model PUBLIC ${PROJECT_SOURCE_DIR}/tests)

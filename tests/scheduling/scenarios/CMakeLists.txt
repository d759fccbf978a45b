tierq_add_test(qos_scenario tierq_baseline tierq_bench tierq_check)
target_compile_definitions(qos_scenario_test PRIVATE SCENARIO_DIRECTORY="${PROJECT_SOURCE_DIR}/scenarios")

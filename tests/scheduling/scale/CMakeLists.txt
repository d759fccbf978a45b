tierq_add_test(scale tierq_registry tierq_bench tierq_check promise_expectations)
target_compile_definitions(scale_test PRIVATE SCENARIO_DIRECTORY="${PROJECT_SOURCE_DIR}/scenarios")

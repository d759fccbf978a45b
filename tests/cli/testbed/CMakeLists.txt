tierq_add_test(testbed tierq_registry tierq_testbed tierq_check)
target_compile_definitions(testbed_test PRIVATE TIERQ_PROGRAM="$<TARGET_FILE:tierq>")
add_dependencies(testbed_test tierq)

tierq_add_test(cli tierq_cluster tierq_etcd)
add_dependencies(cli_test tierq)
target_compile_definitions(cli_test PRIVATE TIERQ_PROGRAM="$<TARGET_FILE:tierq>")

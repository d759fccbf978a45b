tierq_add_test(real_runtime tierq_real_runtime tierq_cluster tierq_rpc)

add_test(NAME NamespaceTest.EncryptsBetweenMachines
         COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run_in_network_namespace.sh $<TARGET_FILE:real_runtime_test>
                 --gtest_also_run_disabled_tests --gtest_filter=NamespaceTest.*)
set_tests_properties(NamespaceTest.EncryptsBetweenMachines PROPERTIES LABELS real_runtime SKIP_RETURN_CODE 77)

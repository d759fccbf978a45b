add_executable(share_benchmark share_benchmark.cpp ${PROJECT_SOURCE_DIR}/tests/scheduling/share/share_cluster.cpp
                               ${PROJECT_SOURCE_DIR}/tests/scheduling/share/test_gateway.cpp)
target_include_directories(share_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(share_benchmark PRIVATE tierq_tierq_policy tierq_runtime_sim)

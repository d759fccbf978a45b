find_package(CLI11 REQUIRED)
add_executable(data_scale_tool main.cpp read_load.cpp store_filler.cpp ../s3/s3_client.cpp)
target_include_directories(data_scale_tool PRIVATE ${PROJECT_SOURCE_DIR}/tests ${PROJECT_SOURCE_DIR}/benchmarks)
target_link_libraries(data_scale_tool PRIVATE CLI11::CLI11 tierq_allocator tierq_s3 tierq_engine tierq_node)

find_package(CLI11 REQUIRED)
add_executable(mixed_load mixed_load.cpp ../s3/s3_client.cpp)
target_include_directories(mixed_load PRIVATE ${PROJECT_SOURCE_DIR}/tests ${PROJECT_SOURCE_DIR}/benchmarks)
target_link_libraries(mixed_load PRIVATE CLI11::CLI11 tierq_s3 tierq_load)

add_executable(device_images device_images.cpp)
target_link_libraries(device_images PRIVATE CLI11::CLI11 tierq_testbed)

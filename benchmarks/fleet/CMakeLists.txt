find_package(CLI11 REQUIRED)
add_executable(fleet_simulation main.cpp)
target_include_directories(fleet_simulation PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(fleet_simulation PRIVATE CLI11::CLI11 tierq_allocator tierq_sim_cluster tierq_registry)

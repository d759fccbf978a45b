add_library(expected_failures STATIC expected_failures.cpp)
target_include_directories(expected_failures PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(expected_failures PUBLIC tierq_base)
target_compile_definitions(expected_failures PRIVATE LIST_PATH="${CMAKE_CURRENT_SOURCE_DIR}/list.txt")

add_library(promise_expectations STATIC promise_expectations.cpp)
target_link_libraries(promise_expectations PUBLIC expected_failures tierq_check GTest::gtest)

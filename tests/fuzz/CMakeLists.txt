file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(fuzz_targets OBJECT ${sources})
target_include_directories(fuzz_targets PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_compile_definitions(fuzz_targets PRIVATE SCENARIO_DIRECTORY="${PROJECT_SOURCE_DIR}/scenarios")
target_link_libraries(fuzz_targets PUBLIC GTest::gmock tierq_registry tierq_native tierq_s3 tierq_scenario
                      tierq_sim_cluster tierq_cli_config)

# Other builds only compile the targets, for the compiler's and the linter's checks.
if(NOT CMAKE_CXX_FLAGS_RELEASE MATCHES "-fsanitize")
  return()
endif()

# Coverage instrumentation would slow every test, so the fuzzer gets its own copy of the parsers. The linker prefers
# these objects to the libraries' members.
set(parser_patterns base/config/units base/config/toml_reader bench/scenario/* cli/config/policy_values
    cli/config/tenant_file control/client/tenant_change control/placement/map_delta net/http/text net/rpc/server
    runtime/tcp/address runtime/tcp/tcp_connection runtime/tls/tls_stream server/controller/log/control_state
    runtime/tls/tls_record_layer net/rpc/frame server/gateway/native/* server/s3/* server/s3/*/*)
foreach(pattern IN LISTS parser_patterns)
  file(GLOB matches CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/${pattern}.cpp)
  if(NOT matches)
    message(FATAL_ERROR "parser_patterns: no source matches src/${pattern}.cpp")
  endif()
  list(APPEND parser_sources ${matches})
endforeach()
find_package(tomlplusplus REQUIRED)
add_executable(fuzzer ${parser_sources} ../server/s3/service_fixture.cpp ../server/s3/memory_object_service.cpp)
target_compile_options(fuzz_targets PUBLIC -fsanitize=fuzzer-no-link)
target_link_libraries(fuzzer PRIVATE fuzz_targets tierq_cluster tomlplusplus::tomlplusplus -fsanitize=fuzzer)

foreach(target codec stored_formats frames tls_records native_protocol admin_protocol signatures s3_request units
        scenario_file tenant_file)
  add_test(NAME Fuzz.${target} COMMAND ${PROJECT_SOURCE_DIR}/scripts/fuzz.sh $<TARGET_FILE:fuzzer> ${target}
                                       -seed=1 -runs=5000 -max_total_time=10)
  set_tests_properties(Fuzz.${target} PROPERTIES LABELS fuzz TIMEOUT 600)
endforeach()

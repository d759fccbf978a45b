# Parsing the libraries' headers is most of a compilation. A precompiled header hides missing includes, so the release
# build, which clang-tidy also reads, has none (journal/2420).
set(library_headers
    <algorithm> <array> <bitset> <chrono> <cmath> <coroutine> <deque> <filesystem> <fstream> <functional> <list> <map>
    <memory> <numeric> <optional> <ranges> <set> <span> <string> <thread> <variant> <vector>
    <absl/cleanup/cleanup.h> <absl/container/btree_map.h> <absl/container/btree_set.h> <absl/container/flat_hash_map.h>
    <absl/container/flat_hash_set.h> <absl/container/inlined_vector.h> <absl/functional/any_invocable.h>
    <absl/functional/function_ref.h> <absl/status/statusor.h> <boost/endian/conversion.hpp> <boost/intrusive/list.hpp>
    <boost/pfr/core.hpp> <fmt/format.h> <spdlog/logger.h>)

# Defines the target `name`, which only holds a precompiled header of `headers`. The remaining arguments are libraries.
function(tierq_add_precompiled_header name headers)
  file(CONFIGURE OUTPUT ${name}.cpp CONTENT "")
  add_library(${name} OBJECT ${CMAKE_CURRENT_BINARY_DIR}/${name}.cpp)
  target_link_libraries(${name} PRIVATE fmt::fmt spdlog::spdlog ${ARGN})
  target_precompile_headers(${name} PRIVATE ${headers})
endfunction()

tierq_add_precompiled_header(library_pch "${library_headers}")
tierq_add_precompiled_header(test_pch "${library_headers};<gmock/gmock.h>;<gtest/gtest.h>" GTest::gmock)
tierq_add_precompiled_header(fuzz_pch "${library_headers}")
target_compile_options(fuzz_pch PRIVATE -fsanitize=fuzzer-no-link)

get_directory_property(directories SUBDIRECTORIES)
foreach(directory IN LISTS directories)
  get_directory_property(targets DIRECTORY ${directory} BUILDSYSTEM_TARGETS)
  foreach(target IN LISTS targets)
    get_target_property(libraries ${target} LINK_LIBRARIES)
    if(target MATCHES "^fuzz")
      target_precompile_headers(${target} REUSE_FROM fuzz_pch)
    elseif(libraries MATCHES "GTest::gmock")
      target_precompile_headers(${target} REUSE_FROM test_pch)
    elseif(libraries MATCHES "tierq_")
      target_precompile_headers(${target} REUSE_FROM library_pch)
    endif()
  endforeach()
endforeach()

# Sets `output` to the .cpp files of the current directory, and of its subdirectories that have no CMakeLists.txt.
function(tierq_list_sources output)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp */*.cpp)
  file(GLOB nested_lists CONFIGURE_DEPENDS */CMakeLists.txt)
  foreach(nested_list IN LISTS nested_lists)
    get_filename_component(directory ${nested_list} DIRECTORY)
    file(GLOB nested_sources ${directory}/*.cpp)
    list(REMOVE_ITEM sources ${nested_sources})
  endforeach()
  set(${output} ${sources} PARENT_SCOPE)
endfunction()

# Defines the static library tierq_<name> from the sources of the current directory. The remaining arguments are its
# dependencies. A directory without .cpp files becomes a header-only library.
function(tierq_add_module name)
  tierq_list_sources(sources)
  if(sources)
    add_library(tierq_${name} STATIC ${sources})
    set(scope PUBLIC)
  else()
    add_library(tierq_${name} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(tierq_${name} ${scope} ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(tierq_${name} ${scope} ${ARGN})
endfunction()

# Defines the GoogleTest program <name>_test from the sources of the current directory.
function(tierq_add_test name)
  tierq_list_sources(sources)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE GTest::gmock GTest::gtest_main ${ARGN})
  # NamespaceTest is registered by itself, with the script that creates its network namespace.
  # CTest cannot read the recorded duration of a test whose name has a space, as the value of a parameter may.
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 TEST_FILTER -NamespaceTest.*
                       NO_PRETTY_VALUES PROPERTIES LABELS ${name})
endfunction()

# Adds every directory below `parent` that has a CMakeLists.txt.
function(tierq_add_subdirectories parent)
  file(GLOB_RECURSE lists CONFIGURE_DEPENDS ${parent}/CMakeLists.txt)
  foreach(list IN LISTS lists)
    get_filename_component(directory ${list} DIRECTORY)
    add_subdirectory(${directory})
  endforeach()
endfunction()

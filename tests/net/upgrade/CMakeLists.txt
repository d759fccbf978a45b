# `tierq_next` stands for a later release: the lookup that every request makes, and its reply, have one more field.
# Only the sources that name the message are compiled again. They define every symbol of the originals, so the linker
# takes none of those from the libraries.
set(header storage/protocol/messages.h)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/${header})
file(READ ${PROJECT_SOURCE_DIR}/src/${header} text)
set(field "std::string added_field = \"added by the next build\";")
foreach(struct_end "\n};" "\n  };")
  string(FIND "${text}" "struct ReadRecord {" start)
  string(SUBSTRING "${text}" ${start} -1 rest)
  string(FIND "${rest}" "${struct_end}" size)
  string(SUBSTRING "${rest}" 0 ${size} fields)
  string(REPLACE "${fields}" "${fields}\n${field}" text "${text}")
endforeach()
file(CONFIGURE OUTPUT include/${header} CONTENT "${text}" @ONLY)

file(GLOB_RECURSE candidates ${PROJECT_SOURCE_DIR}/src/storage/*.cpp ${PROJECT_SOURCE_DIR}/src/server/*.cpp)
foreach(source ${candidates})
  file(STRINGS ${source} uses REGEX "ReadRecord[^a-zA-Z]" LIMIT_COUNT 1)
  if(uses)
    list(APPEND sources ${source})
  endif()
endforeach()

add_executable(tierq_next ${sources} $<TARGET_OBJECTS:tierq>)
set_target_properties(tierq_next PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
target_include_directories(tierq_next BEFORE PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/include)
find_package(CLI11 REQUIRED)
get_target_property(libraries tierq LINK_LIBRARIES)
target_link_libraries(tierq_next PRIVATE ${libraries})

# Debian's interpreter is the one that has Debian's boto3.
add_test(NAME Upgrade.RollsToABuildWithAnAddedFieldUnderLoad
  COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/rolling_upgrade_test.py $<TARGET_FILE:tierq> $<TARGET_FILE:tierq_next>)
set_tests_properties(Upgrade.RollsToABuildWithAnAddedFieldUnderLoad PROPERTIES LABELS upgrade PROCESSORS 2
  ENVIRONMENT "AWS_EC2_METADATA_DISABLED=true;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/storage/upgrade")

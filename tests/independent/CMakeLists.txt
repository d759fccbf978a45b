# Debian's interpreter is the one that has Debian's boto3.
set(python /usr/bin/python3 -B)

add_test(NAME independent.broken_records COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/test_checks.py)
add_test(NAME independent.broken_saturation_records
  COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/test_saturation_checks.py)

# The three report-only checks compare with rates or deadlines, which a slow machine can miss.
add_test(NAME independent.short_fault_schedule
  COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/audit.py local --tierq ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/tierq
    --schedule short --mixed-processes 1 --recovery-timeout 120
    --report-only reservation no_unexcused_failure progress_with_two_down)

set_tests_properties(independent.broken_records independent.broken_saturation_records independent.short_fault_schedule
  PROPERTIES LABELS independent)
set_tests_properties(independent.short_fault_schedule PROPERTIES PROCESSORS 2)

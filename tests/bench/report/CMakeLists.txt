tierq_add_test(report tierq_report)

# Debian's interpreter is the one that has Debian's selenium.
add_test(NAME Report.page COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/test_page.py)
set_tests_properties(Report.page PROPERTIES LABELS report
  ENVIRONMENT "TIERQ_PROGRAM=${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/tierq;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests")

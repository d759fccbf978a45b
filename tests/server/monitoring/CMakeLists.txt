tierq_add_test(monitoring tierq_monitoring)

add_test(NAME Monitoring.AlertRules COMMAND promtool test rules ${CMAKE_CURRENT_SOURCE_DIR}/alerts_test.yml)
add_test(NAME Monitoring.PrometheusConfig
  COMMAND promtool check config --syntax-only ${PROJECT_SOURCE_DIR}/monitoring/prometheus.yml)
set_tests_properties(Monitoring.AlertRules Monitoring.PrometheusConfig PROPERTIES LABELS monitoring)

# Debian's interpreter is the one that has Debian's boto3 and selenium.
foreach(name endpoints dashboard prometheus)
  add_test(NAME Monitoring.${name} COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/test_${name}.py)
  set_tests_properties(Monitoring.${name} PROPERTIES LABELS monitoring PROCESSORS 2
    ENVIRONMENT "TIERQ_PROGRAM=${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/tierq;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests")
endforeach()

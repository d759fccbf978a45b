tierq_add_test(scenario tierq_scenario)
target_compile_definitions(scenario_test PRIVATE SCENARIO_DIRECTORY="${PROJECT_SOURCE_DIR}/scenarios")

find_package(CLI11 REQUIRED)
add_executable(qos_campaign main.cpp process_pool.cpp scenario_generator.cpp)
target_link_libraries(qos_campaign PRIVATE expected_failures tierq_registry tierq_bench tierq_check CLI11::CLI11)

foreach(seed RANGE 1 15)
  add_test(NAME QosCampaign.Seed${seed} COMMAND qos_campaign --expected-failures --first-seed ${seed})
  set_tests_properties(QosCampaign.Seed${seed} PROPERTIES LABELS qos_campaign)
endforeach()

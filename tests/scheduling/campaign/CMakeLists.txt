find_package(CLI11 REQUIRED)
add_executable(qos_campaign main.cpp scenario_generator.cpp)
target_include_directories(qos_campaign PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(qos_campaign PRIVATE tierq_baseline tierq_bench tierq_check CLI11::CLI11)

# Some other seeds break a promise: see docs/scale.md. The seeds from 26 on have tenants whose limit equals their
# reservation.
foreach(seed 1 2 3 4 5 7 8 9 10 26 36 78 122 132 169 177 202 272 1229 1350 3262)
  add_test(NAME QosCampaign.Seed${seed} COMMAND qos_campaign --first-seed ${seed})
  set_tests_properties(QosCampaign.Seed${seed} PROPERTIES LABELS qos_campaign)
endforeach()

# Writes while one member of their group is paused and another is slow.
add_test(NAME QosCampaign.SlowMemberSeed1096 COMMAND qos_campaign --first-seed 1096)
set_tests_properties(QosCampaign.SlowMemberSeed1096 PROPERTIES LABELS qos_campaign)

# Saturating tenants whose requests cost more than 100 ms of their reservations, and whose spare shares are larger.
foreach(seed 15 21 24 35 61 71 126 142)
  add_test(NAME QosCampaign.WeightSeed${seed} COMMAND qos_campaign --first-seed ${seed})
  set_tests_properties(QosCampaign.WeightSeed${seed} PROPERTIES LABELS qos_campaign
    PASS_REGULAR_EXPRESSION ": held.* weight")
endforeach()

# Weights from 1 to 16, and tenants on few gateways.
foreach(seed 15 21 32 39 40 45)
  add_test(NAME QosCampaign.UnevenWeightSeed${seed} COMMAND qos_campaign --weights --first-seed ${seed})
  set_tests_properties(QosCampaign.UnevenWeightSeed${seed} PROPERTIES LABELS qos_campaign
    PASS_REGULAR_EXPRESSION ": held.* weight")
endforeach()

# Only a brownout exercises `degraded`.
foreach(seed RANGE 1 5)
  add_test(NAME QosCampaign.BrownoutSeed${seed} COMMAND qos_campaign --brownout --first-seed ${seed})
  set_tests_properties(QosCampaign.BrownoutSeed${seed} PROPERTIES LABELS qos_campaign
    PASS_REGULAR_EXPRESSION ": held.* degraded")
endforeach()

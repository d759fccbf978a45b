add_library(tierq_campaign STATIC campaign.cpp register_client.cpp storage_audit.cpp fault_schedule.cpp
            congestion_campaign.cpp
            operator_mistakes.cpp node_retirement.cpp fork_campaign.cpp conditional_client.cpp disk_inspector.cpp
            durability_checker.cpp gateway_faults.cpp outage_campaign.cpp retrying_client.cpp s3_connection.cpp
            partition_campaign.cpp protection_campaign.cpp
            interruption_campaign.cpp race_campaign.cpp
            availability_campaign.cpp partial_faults.cpp quota_campaign.cpp part_campaign.cpp
            volume_campaign.cpp rack_campaign.cpp zone_campaign.cpp reboot_campaign.cpp configuration_campaign.cpp
            key_campaign.cpp multipart_run.cpp quota_race_campaign.cpp)
target_include_directories(tierq_campaign PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(tierq_campaign PUBLIC tierq_sim_cluster tierq_check tierq_load tierq_registry tierq_monitoring)

find_package(CLI11 REQUIRED)
add_library(fault_campaign_main OBJECT main.cpp)
target_link_libraries(fault_campaign_main PUBLIC tierq_allocator tierq_campaign CLI11::CLI11)
add_executable(fault_campaign)
target_link_libraries(fault_campaign PRIVATE fault_campaign_main)

# One test for each simulation, so that a test stays far below the timeout under the sanitizers on a slow machine.
foreach(part faults outages races availability forks volumes racks protection)
  foreach(seed RANGE 1 44)
    add_test(NAME FaultCampaign.${part}_seed_${seed} COMMAND fault_campaign --first-seed ${seed} --part ${part})
    set_tests_properties(FaultCampaign.${part}_seed_${seed} PROPERTIES LABELS campaign)
  endforeach()
endforeach()

foreach(seed RANGE 1 12)
  add_test(NAME FaultCampaign.devices_seed_${seed} COMMAND fault_campaign --first-seed ${seed} --part devices)
  add_test(NAME FaultCampaign.logs_seed_${seed} COMMAND fault_campaign --first-seed ${seed} --part logs)
  add_test(NAME FaultCampaign.zones_seed_${seed} COMMAND fault_campaign --first-seed ${seed} --part zones)
  set_tests_properties(FaultCampaign.devices_seed_${seed} FaultCampaign.logs_seed_${seed} FaultCampaign.zones_seed_${seed}
                       PROPERTIES LABELS campaign)
endforeach()

# A write's check waits for a slow node, and a read for a reply of one that a short partition has lost.
foreach(seed 12 32)
  add_test(NAME FaultCampaign.congestion_seed_${seed} COMMAND fault_campaign --first-seed ${seed} --part congestion)
  set_tests_properties(FaultCampaign.congestion_seed_${seed} PROPERTIES LABELS campaign)
endforeach()

foreach(seed RANGE 1 6)
  add_test(NAME FaultCampaign.reboots_seed_${seed} COMMAND fault_campaign --first-seed ${seed} --part reboots)
  set_tests_properties(FaultCampaign.reboots_seed_${seed} PROPERTIES LABELS campaign)
endforeach()

foreach(seed RANGE 1 12)
  add_test(NAME FaultCampaign.splits_seed_${seed} COMMAND fault_campaign --first-seed ${seed} --part splits)
  set_tests_properties(FaultCampaign.splits_seed_${seed} PROPERTIES LABELS campaign)
endforeach()

foreach(seed RANGE 1 8)
  add_test(NAME FaultCampaign.congestion_seed_${seed} COMMAND fault_campaign --first-seed ${seed} --part congestion)
  set_tests_properties(FaultCampaign.congestion_seed_${seed} PROPERTIES LABELS campaign)
  add_test(NAME FaultCampaign.configurations_seed_${seed}
           COMMAND fault_campaign --first-seed ${seed} --part configurations)
  add_test(NAME FaultCampaign.keys_seed_${seed} COMMAND fault_campaign --first-seed ${seed} --part keys)
  set_tests_properties(FaultCampaign.configurations_seed_${seed} FaultCampaign.keys_seed_${seed}
                       PROPERTIES LABELS campaign)
endforeach()

foreach(part quotas quota-races parts garbage partitions interruptions)
  add_test(NAME FaultCampaign.${part} COMMAND fault_campaign --count 16 --part ${part})
  set_tests_properties(FaultCampaign.${part} PROPERTIES LABELS campaign)
endforeach()

# A group has two survivors after `recover --lost`, and the nodes that were given up return.
add_test(NAME FaultCampaign.partitions_seed_466 COMMAND fault_campaign --first-seed 466 --part partitions)
set_tests_properties(FaultCampaign.partitions_seed_466 PROPERTIES LABELS campaign)

# A tenant deletes objects in groups that the gateways reach, but that a partition has frozen in the usage ledger.
foreach(seed 900360 900452)
  add_test(NAME FaultCampaign.quotas_seed_${seed} COMMAND fault_campaign --first-seed ${seed} --part quotas)
  set_tests_properties(FaultCampaign.quotas_seed_${seed} PROPERTIES LABELS campaign)
endforeach()

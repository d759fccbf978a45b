# Each program here is tests/server/node/service/quorum_test.cpp linked with a mutated copy of one source file. The copy defines every
# symbol of the original, so the linker takes none of them from the library.
#
# `test` must fail with a message that matches `expected_failure`. `original` must occur in `source` exactly once.
function(add_planted_bug name source original replacement test expected_failure)
  set(source_path ${PROJECT_SOURCE_DIR}/${source})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${source_path})
  file(READ ${source_path} text)
  string(FIND "${text}" "${original}" first_offset)
  string(FIND "${text}" "${original}" last_offset REVERSE)
  if(first_offset EQUAL -1 OR NOT first_offset EQUAL last_offset)
    message(FATAL_ERROR "planted bug ${name}: ${source} must contain this exactly once: ${original}")
  endif()
  string(REPLACE "${original}" "${replacement}" text "${text}")
  set(mutated_path ${CMAKE_CURRENT_BINARY_DIR}/${name}.cpp)
  file(WRITE ${mutated_path}.new "${text}")
  file(COPY_FILE ${mutated_path}.new ${mutated_path} ONLY_IF_DIFFERENT)

  add_library(${name} OBJECT ${mutated_path})
  set_target_properties(${name} PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
  target_compile_options(${name} PRIVATE -w)
  target_link_libraries(${name} PUBLIC tierq_campaign)
  add_executable(${name}_test)
  target_link_libraries(${name}_test PRIVATE ${name} quorum_tests GTest::gtest_main)
  add_test(NAME PlantedBug.${name} COMMAND ${name}_test --gtest_filter=QuorumTest.${test})
  set_tests_properties(PlantedBug.${name} PROPERTIES LABELS planted_bugs PASS_REGULAR_EXPRESSION "${expected_failure}")

  # Built on request, to measure how many seeds of the campaign find the bug.
  add_executable(${name}_campaign EXCLUDE_FROM_ALL)
  target_link_libraries(${name}_campaign PRIVATE ${name} fault_campaign_main)
endfunction()

add_library(quorum_tests OBJECT ${PROJECT_SOURCE_DIR}/tests/server/node/service/quorum_test.cpp)
set_target_properties(quorum_tests PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
target_link_libraries(quorum_tests PUBLIC tierq_campaign GTest::gtest)

add_planted_bug(acknowledge_record_before_sync src/server/node/service/record_service.cpp
  "RecordStore::Batch batch;"
  "RecordStore::Batch batch; if (find_voter(group, request.group_epoch).ok()) responder.send_reply({});"
  RecordIsDurableWhenAcknowledged "an acknowledged write is not durable")

add_planted_bug(acknowledge_shard_before_sync src/server/node/disks/disk_array.cpp
  "auto on_durable = [this,"
  "callback(absl::OkStatus(), receipt); auto on_durable = [this,"
  ShardsAreDurableWhenAcknowledged "an acknowledged write is not durable")

add_planted_bug(skip_write_back src/storage/protocol/record_reader.cpp
  "co_await write_back(candidate, deadline)"
  "absl::OkStatus()"
  ReadWritesBackAnUnacknowledgedVersion "a read returned a deleted value")

add_planted_bug(let_empty_node_vote src/server/node/repair/membership_table.cpp
  "return membership;"
  "if (membership->state == MemberState::kJoining) membership->state = MemberState::kSynced; return membership;"
  EmptyNodeCatchesUpBeforeItVotes "a read returned a deleted value")

add_planted_bug(let_stale_node_vote src/server/node/repair/membership_table.cpp
  "state = MemberState::kRestarted"
  "state = MemberState::kSynced"
  StaleNodeCatchesUpBeforeItVotes "a read returned a deleted value")

add_planted_bug(ignore_record_digest src/server/node/catch_up/merge_service.cpp
  "!matches_digests(request, node_.records.compute_digest(membership_interval, request.keys))"
  "false"
  StaleNodeCatchesUpBeforeItVotes "a read returned a deleted value")

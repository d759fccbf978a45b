tierq_add_test(s3 tierq_allocator tierq_registry tierq_sim_cluster tierq_campaign)

foreach(client aws boto3 rclone s3cmd)
  foreach(scheme http https)
    add_test(NAME S3Client.${client}_${scheme}
             COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/client_test.sh $<TARGET_FILE:tierq> ${client} ${scheme})
    set_tests_properties(S3Client.${client}_${scheme} PROPERTIES LABELS s3_client PROCESSORS 2)
  endforeach()
endforeach()

set_source_files_properties(request/service_model_test.cpp PROPERTIES COMPILE_DEFINITIONS
                            SERVICE_MODEL_PATH="${CMAKE_CURRENT_SOURCE_DIR}/request/service_model.txt")

add_test(NAME S3Client.tenant COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/client_test.sh $<TARGET_FILE:tierq> tenant http)
set_tests_properties(S3Client.tenant PROPERTIES LABELS s3_client PROCESSORS 2)

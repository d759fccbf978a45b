function(add_archive_tests name script archive)
  foreach(version ${ARGN})
    string(REPLACE "." "" digits ${version})
    # Debian's interpreter is the one that has Debian's boto3.
    add_test(NAME Upgrade.${name}${digits}
      COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/${script} check $<TARGET_FILE:tierq>
        ${CMAKE_CURRENT_SOURCE_DIR}/${archive}-${version}.tar.xz)
    set_tests_properties(Upgrade.${name}${digits} PROPERTIES LABELS upgrade PROCESSORS 2 RESOURCE_LOCK upgrade_ports)
  endforeach()
endfunction()

add_archive_tests(OpensStoreOfVersion upgrade_test.py store 0.3.0 0.5.0 0.6.0 0.7.0)
add_archive_tests(RepairsStripesOfVersion missing_shards_test.py missing-shards 0.3.0 0.5.0)

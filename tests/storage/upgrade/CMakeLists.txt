foreach(version 0.3.0 0.5.0)
  string(REPLACE "." "" digits ${version})
  # Debian's interpreter is the one that has Debian's boto3.
  add_test(NAME Upgrade.OpensStoreOfVersion${digits}
    COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/upgrade_test.py check $<TARGET_FILE:tierq>
      ${CMAKE_CURRENT_SOURCE_DIR}/store-${version}.tar.xz)
  add_test(NAME Upgrade.RepairsStripesOfVersion${digits}
    COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/missing_shards_test.py check $<TARGET_FILE:tierq>
      ${CMAKE_CURRENT_SOURCE_DIR}/missing-shards-${version}.tar.xz)
  set_tests_properties(Upgrade.OpensStoreOfVersion${digits} Upgrade.RepairsStripesOfVersion${digits}
    PROPERTIES LABELS upgrade PROCESSORS 2 RESOURCE_LOCK upgrade_ports)
endforeach()

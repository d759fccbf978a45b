# Debian's interpreter is the one that has Debian's boto3.
add_test(NAME Upgrade.OpensStoreOfVersion030
  COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/upgrade_test.py check $<TARGET_FILE:tierq>
    ${CMAKE_CURRENT_SOURCE_DIR}/store-0.3.0.tar.xz)
set_tests_properties(Upgrade.OpensStoreOfVersion030 PROPERTIES LABELS upgrade PROCESSORS 2)

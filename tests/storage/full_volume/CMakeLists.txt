# Debian's interpreter is the one that has Debian's boto3.
add_test(NAME FullVolume.ClusterResumesOnceThereIsSpace
  COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/full_volume_test.py $<TARGET_FILE:tierq>)
set_tests_properties(FullVolume.ClusterResumesOnceThereIsSpace PROPERTIES LABELS full_volume PROCESSORS 2 SKIP_RETURN_CODE 77)

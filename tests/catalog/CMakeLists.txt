troth_test(catalog_store_test SOURCES store_test.cpp LIBRARIES troth_catalog)

add_executable(catalog_machine machine.cpp)
target_link_libraries(catalog_machine PRIVATE troth_catalog)
set_target_properties(catalog_machine PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

foreach(suite IN ITEMS databases files etcd.WithAQuorum etcd.WithoutAQuorum forks logs moving upkeep)
  add_test(NAME catalog_${suite} COMMAND ${Python3_EXECUTABLE} -B -m unittest -v test_${suite}
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(catalog_${suite} PROPERTIES TIMEOUT 900
    ENVIRONMENT CATALOG_MACHINE=$<TARGET_FILE:catalog_machine>)
  troth_sanitize(catalog_${suite} catalog_machine)
endforeach()

troth_cluster_test(catalog_slow_link test_slow_link.py)
troth_cluster_test(catalog_reserves test_reserves.py)
set_property(TEST catalog_slow_link catalog_reserves APPEND PROPERTY ENVIRONMENT CATALOG_MACHINE=$<TARGET_FILE:catalog_machine>)
troth_cluster_test(catalog_full_disks test_full_disks.py FullDisks FillingDisks)
troth_cluster_test(catalog_partial_cuts test_partial_cuts.py PartialCuts)
troth_cluster_test(catalog_advice test_advice.py)

add_executable(clerk clerk.cpp)
target_link_libraries(clerk PRIVATE troth::troth ${CMAKE_DL_LIBS})
set_target_properties(clerk PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

foreach(suite IN ITEMS Host ClusterUse Losses Reruns Sharing)
  troth_cluster_test(driver_${suite} -m unittest -v test_driver.${suite}Test)
endforeach()
troth_sanitize(driver_Host clerk)

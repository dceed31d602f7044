foreach(program IN ITEMS early_plugin tool_runner)
  add_executable(${program} ${program}.cpp)
  target_link_libraries(${program} PRIVATE troth::troth ${CMAKE_DL_LIBS})
  set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
endforeach()

foreach(suite IN ITEMS early_plugin)
  troth_cluster_test(guests_${suite} -m unittest -v test_${suite})
endforeach()

troth_test(crew_test UNSANITIZED SOURCES crew_test.cpp LIBRARIES troth_keeper)

foreach(program IN ITEMS gathered_results phases)
  add_executable(${program} ${program}.cpp)
  target_link_libraries(${program} PRIVATE troth::troth)
  set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
endforeach()

troth_cluster_test(crews_trunks -m unittest -v test_crews.TrunkTest test_crews.GatheredTest)
troth_cluster_test(crews_foremen -m unittest -v test_crews.ForemanTest)
troth_run_alone(crews_foremen)
troth_cluster_test(crews_cut_links test_cut_crews.py)

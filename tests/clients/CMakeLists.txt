add_executable(courier courier.cpp)
target_link_libraries(courier PRIVATE troth::troth ${CMAKE_DL_LIBS})
add_dependencies(courier plugin_fine plugin_coarse)
set_target_properties(courier PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

foreach(suite IN ITEMS passing_on real_input open_input listings kept_letters one_past slurm_files inherited
                       large_variables early_loss partial_listing commit_notes emitters_libraries)
  troth_cluster_test(clients_${suite} -m unittest -v test_${suite})
endforeach()

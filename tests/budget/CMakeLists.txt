add_executable(pressure pressure.cpp)
target_link_libraries(pressure PRIVATE troth::troth)
target_include_directories(pressure PRIVATE ../support)
set_target_properties(pressure PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

foreach(shape OneWorker ManyWorkers ManyNodes Pushed Pulled Machines ManyJobs)
  troth_python_test(budget_${shape} budget_test.py ${shape})
endforeach()

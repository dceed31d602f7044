add_executable(pressure pressure.cpp)
target_link_libraries(pressure PRIVATE troth::troth)
set_target_properties(pressure PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

foreach(shape OneWorker ManyWorkers ManyNodes Pushed Pulled Machines)
  troth_python_test(budget_${shape} budget_test.py ${shape})
endforeach()

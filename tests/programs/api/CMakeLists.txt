set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
link_libraries(troth::troth)

add_executable(api_cases main.cpp await_cases.cpp blocked_cases.cpp conversion_cases.cpp error_cases.cpp hint_cases.cpp
                         pattern_cases.cpp random_cases.cpp reclamation_cases.cpp sharing_cases.cpp task_cases.cpp value_cases.cpp)
target_sources(api_cases PRIVATE loop_cases.cpp memo_cases.cpp)
set(TROTH_TYPES_SEED 1 CACHE STRING "The seed of the types that api_types sends")
add_custom_command(OUTPUT type_cases.cpp DEPENDS generate_types.py
  COMMAND ${Python3_EXECUTABLE} ${CMAKE_CURRENT_SOURCE_DIR}/generate_types.py ${TROTH_TYPES_SEED} 32 type_cases.cpp)
find_package(Eigen3 3.4 REQUIRED NO_MODULE)
add_executable(api_types main.cpp eigen_cases.cpp type_cases.cpp)
target_link_libraries(api_types PRIVATE Eigen3::Eigen)
target_include_directories(api_types PRIVATE .)
target_compile_options(api_types PRIVATE -O1 -w)
add_executable(api_result result_program.cpp)
add_executable(api_report result_program.cpp)
target_compile_definitions(api_report PRIVATE REPORT)

troth_python_test(api_compile_errors compile_test.py)
troth_python_test(api_compile_flawed_types flawed_types_test.py)
foreach(shape OneWorker ManyWorkers ManyNodes SharedMemory Tcp Machines TwoDomains SizeLimit)
  troth_python_test(api_${shape} api_test.py ${shape})
endforeach()

# A sanitizer sees one process, so it can follow only shapes whose nodes share no memory.
troth_sanitize(api_ManyWorkers api_cases api_result api_report)
troth_sanitize(api_Tcp troth-cli)

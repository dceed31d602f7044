add_executable(troth-bench graphs.cpp main.cpp measure.cpp tasks.cpp values.cpp waits.cpp)
target_include_directories(troth-bench PRIVATE ${PROJECT_SOURCE_DIR}/apps)
target_link_libraries(troth-bench PRIVATE troth::troth)

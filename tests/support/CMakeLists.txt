add_executable(platter platter.cpp)
target_link_libraries(platter PRIVATE troth_flags)
target_include_directories(platter PRIVATE ${PROJECT_SOURCE_DIR}/src)
set_target_properties(platter PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

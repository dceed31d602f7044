# The program that docs/start/tutorial.md builds up, taken from the page itself.
set(page ${PROJECT_SOURCE_DIR}/docs/start/tutorial.md)
add_custom_command(OUTPUT tutorial.cpp DEPENDS ${page} extract_code.py
                   COMMAND ${Python3_EXECUTABLE} ${CMAKE_CURRENT_SOURCE_DIR}/extract_code.py ${page} tutorial.cpp)
find_package(Eigen3 3.4 REQUIRED NO_MODULE)
add_executable(tutorial ${CMAKE_CURRENT_BINARY_DIR}/tutorial.cpp)
target_link_libraries(tutorial PRIVATE troth::troth Eigen3::Eigen)
target_compile_options(tutorial PRIVATE -O1)
set_target_properties(tutorial PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
add_test(NAME tutorial COMMAND tutorial 2000)
set_tests_properties(tutorial PROPERTIES PASS_REGULAR_EXPRESSION "^solved 2000 unknowns" ENVIRONMENT TROTH_WORKERS=2)

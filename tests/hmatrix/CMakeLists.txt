add_executable(hmatrix_program program.cpp)
target_link_libraries(hmatrix_program PRIVATE troth::hmatrix)
set_target_properties(hmatrix_program PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

# Debian's interpreter has Debian's numpy, which another Python on the PATH may not.
find_program(BEM_PYTHON python3 HINTS /usr/bin)
add_test(NAME hmatrix_library COMMAND ${BEM_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/library_test.py ${PROJECT_BINARY_DIR})
set_tests_properties(hmatrix_library PROPERTIES ENVIRONMENT OPENBLAS_NUM_THREADS=1)

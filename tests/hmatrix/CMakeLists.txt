add_executable(hmatrix_program own_eigen.cpp program.cpp)
find_package(Eigen3 3.4 REQUIRED NO_MODULE)
target_link_libraries(hmatrix_program PRIVATE troth::hmatrix Eigen3::Eigen)
set_source_files_properties(own_eigen.cpp PROPERTIES COMPILE_OPTIONS -march=x86-64)
add_executable(hmatrix_table_program table_program.cpp)
target_link_libraries(hmatrix_table_program PRIVATE troth::hmatrix)
set_target_properties(hmatrix_program hmatrix_table_program PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

# Debian's interpreter has Debian's numpy, which another Python on the PATH may not.
find_program(BEM_PYTHON python3 HINTS /usr/bin)
foreach(name library kernels)
  add_test(NAME hmatrix_${name} COMMAND ${BEM_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/${name}_test.py ${PROJECT_BINARY_DIR})
  set_tests_properties(hmatrix_${name} PROPERTIES ENVIRONMENT OPENBLAS_NUM_THREADS=1)
endforeach()

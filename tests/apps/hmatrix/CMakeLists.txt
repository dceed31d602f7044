add_executable(hmatrix_program own_eigen.cpp program.cpp)
find_package(Eigen3 3.4 REQUIRED NO_MODULE)
target_link_libraries(hmatrix_program PRIVATE troth::hmatrix Eigen3::Eigen)
set_source_files_properties(own_eigen.cpp PROPERTIES COMPILE_OPTIONS -march=x86-64)
add_executable(hmatrix_table_program table_program.cpp)
target_link_libraries(hmatrix_table_program PRIVATE troth::hmatrix)
add_executable(hmatrix_smooth_program smooth_program.cpp)
target_link_libraries(hmatrix_smooth_program PRIVATE troth::hmatrix)
add_test(NAME hmatrix_smooth COMMAND hmatrix_smooth_program)
set_tests_properties(hmatrix_smooth PROPERTIES ENVIRONMENT TROTH_WORKERS=4 PROCESSORS 4)
set_target_properties(hmatrix_program hmatrix_table_program hmatrix_smooth_program PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

# Debian's interpreter has Debian's numpy, which another Python on the PATH may not.
find_program(BEM_PYTHON python3 HINTS /usr/bin)
set(files library kernels kernels kernels)
set(groups Library Kernels Once Further)
foreach(file group IN ZIP_LISTS files groups)
  string(TOLOWER ${group} name)
  add_test(NAME hmatrix_${name} COMMAND ${with_own_tmpdir}
           ${BEM_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/${file}_test.py ${PROJECT_BINARY_DIR} ${group})
  set_tests_properties(hmatrix_${name} PROPERTIES ENVIRONMENT OPENBLAS_NUM_THREADS=1)
endforeach()

add_test(NAME hmatrix_fast_math COMMAND ${CMAKE_CXX_COMPILER} -std=c++20 -ffast-math -fsyntax-only
  "-I$<JOIN:$<TARGET_PROPERTY:hmatrix_table_program,INCLUDE_DIRECTORIES>,;-I>" ${CMAKE_CURRENT_SOURCE_DIR}/table_program.cpp COMMAND_EXPAND_LISTS)
set_tests_properties(hmatrix_fast_math PROPERTIES PASS_REGULAR_EXPRESSION "hmatrix cannot check a solution")
troth_test(hmatrix_team_test SOURCES team_test.cpp LIBRARIES troth::hmatrix UNSANITIZED)

add_executable(faint_column faint_column.cpp)
target_link_libraries(faint_column PRIVATE troth::hmatrix)
set_target_properties(faint_column PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
add_test(NAME hmatrix_scaling COMMAND ${BEM_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/scaling_test.py $<TARGET_FILE:faint_column>)

add_executable(hmatrix_loop loop_program.cpp)
target_link_libraries(hmatrix_loop PRIVATE troth::hmatrix)
set_target_properties(hmatrix_loop PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
troth_cluster_test(hmatrix_loop -m unittest test_loop)

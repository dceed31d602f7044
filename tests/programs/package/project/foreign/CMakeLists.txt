# A user's project with no C++.
cmake_minimum_required(VERSION 3.25)
project(foreign LANGUAGES C Fortran)
find_package(troth 0.4 REQUIRED)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/../bin) # where their libraries are checked

add_executable(cmake_fib fib.c)
target_link_libraries(cmake_fib PRIVATE troth::troth)

add_executable(cmake_loop time_loop.f90)
target_link_libraries(cmake_loop PRIVATE troth::fortran)

# A user's project. It sets no flags of its own, so it builds only if troth::troth brings them.
cmake_minimum_required(VERSION 3.25)
project(outside LANGUAGES CXX)

if(TROTH_URL)
  include(FetchContent)
  FetchContent_Declare(troth GIT_REPOSITORY ${TROTH_URL} GIT_TAG ${TROTH_COMMIT})
  FetchContent_MakeAvailable(troth)
else()
  find_package(troth 0.1 REQUIRED)
endif()

add_executable(fib fib.cpp)
target_link_libraries(fib PRIVATE troth::troth)
set_target_properties(fib PROPERTIES RUNTIME_OUTPUT_DIRECTORY bin)

add_library(fib_library SHARED fib.cpp)
target_compile_definitions(fib_library PRIVATE main=fib_main)
target_link_libraries(fib_library PRIVATE troth::troth)
add_executable(launcher launcher.cpp)
target_link_libraries(launcher PRIVATE fib_library)

if(TARGET troth::hmatrix)
  add_executable(kriging kriging.cpp)
  target_link_libraries(kriging PRIVATE troth::hmatrix)
endif()

add_executable(time_loop time_loop.cpp)
target_link_libraries(time_loop PRIVATE troth::troth)

set(MPI_CXX_SKIP_MPICXX ON)
find_package(MPI QUIET)
if(MPI_FOUND)
  add_executable(mpi_driver mpi_driver.cpp)
  target_link_libraries(mpi_driver PRIVATE troth::troth MPI::MPI_CXX)
endif()

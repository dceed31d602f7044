set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

# These are linked as libraries usually are, with the system's C++ library and unwinder.
set_property(DIRECTORY PROPERTY LINK_LIBRARIES "")
add_library(process_thrower MODULE thrower.cpp)
add_library(process_seeker SHARED seeker.cpp)
add_library(process_pinner SHARED pinner.cpp)
foreach(factor 2 3)
  add_library(process_library_${factor} MODULE library.cpp)
  target_compile_definitions(process_library_${factor} PRIVATE FACTOR=${factor})
endforeach()

add_executable(process_opener opener.cpp)
target_link_libraries(process_opener PRIVATE ${CMAKE_DL_LIBS})

link_libraries(troth::troth)
add_library(process_solver MODULE solver_library.cpp)
add_library(process_guest_code OBJECT guest.cpp)
add_executable(process_guest $<TARGET_OBJECTS:process_guest_code>)
add_executable(process_host $<TARGET_OBJECTS:process_guest_code>)
set_target_properties(process_host PROPERTIES ENABLE_EXPORTS ON)

add_executable(bulky_guest bulky_guest.cpp)
add_executable(input_guest input_guest.cpp)
add_executable(descriptor_guest descriptor_guest.cpp names.cpp)
target_link_libraries(descriptor_guest PRIVATE process_seeker)

add_executable(openmp_guest openmp_guest.cpp)
target_link_libraries(openmp_guest PRIVATE gomp)

add_executable(pinned_guest pinned_guest.cpp)
target_link_libraries(pinned_guest PRIVATE process_pinner gomp)
add_library(pinned_solver MODULE pinned_guest.cpp)
target_compile_definitions(pinned_solver PRIVATE AS_LIBRARY)
target_link_libraries(pinned_solver PRIVATE gomp)

find_library(TROTH_STATIC_OPENBLAS libopenblas.a)
if(TROTH_STATIC_OPENBLAS)
  add_executable(static_blas_guest ../../launching/blas_guest.cpp)
  target_link_libraries(static_blas_guest PRIVATE ${TROTH_STATIC_OPENBLAS})
endif()

find_package(Eigen3 3.4 REQUIRED NO_MODULE)
foreach(way plain instructions estimates eigen_caches)
  add_executable(dispatch_guest_${way} dispatch_guest.cpp)
  target_compile_definitions(dispatch_guest_${way} PRIVATE WAY_${way})
  target_link_libraries(dispatch_guest_${way} PRIVATE Eigen3::Eigen)
endforeach()

troth_cluster_test(process_test -m unittest -v test_process)
troth_cluster_test(direct_input_test -m unittest -v test_input.DirectTest)
troth_cluster_test(submitted_input_test -m unittest -v test_input.SubmittedTest)

add_executable(after_run after_run.cpp)
troth_cluster_test(after_run_test -m unittest -v test_after_run.ExitTest)
troth_cluster_test(second_program_test -m unittest -v test_scripts)
troth_cluster_test(slow_main_test -m unittest -v test_after_run.SlowMainTest)

add_executable(exit_hook exit_hook.cpp)
add_test(NAME exit_hook COMMAND exit_hook)
set_tests_properties(exit_hook PROPERTIES PASS_REGULAR_EXPRESSION "it fails.*the hook ran")

if(TROTH_SANITIZE STREQUAL thread)
  add_executable(late_failure late_failure.cpp)
  add_test(NAME failed_job_leaks_no_thread COMMAND late_failure)
  set_tests_properties(failed_job_leaks_no_thread PROPERTIES
                       PASS_REGULAR_EXPRESSION "it fails" FAIL_REGULAR_EXPRESSION ThreadSanitizer)
  add_test(NAME failed_job_is_checked_for_leaks COMMAND late_failure leak)
  set_tests_properties(failed_job_is_checked_for_leaks PROPERTIES PASS_REGULAR_EXPRESSION "thread leak")
  troth_sanitize(failed_job_leaks_no_thread late_failure)
  troth_sanitize(failed_job_is_checked_for_leaks late_failure)
endif()

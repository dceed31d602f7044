file(GLOB sources CONFIGURE_DEPENDS */*.cpp guest/on_demand/*.cpp)

# A task's path through these is compiled as one piece, so that it can be inlined.
set(task_path promise/dataflow promise/image place/route domain/names domain/thread_context task/calls task/effects
              task/frames task/bookmarker domain/bound_queue domain/run_queue domain/scheduler task/worker)
list(TRANSFORM task_path REPLACE ".+" "${CMAKE_CURRENT_SOURCE_DIR}/\\0.cpp")
list(REMOVE_ITEM sources ${task_path})
add_library(troth_task_path OBJECT ${task_path})
target_link_libraries(troth_task_path PRIVATE troth_rma troth_memory)
if(NOT DEFINED CMAKE_UNITY_BUILD)
  set_target_properties(troth_task_path PROPERTIES UNITY_BUILD ON UNITY_BUILD_BATCH_SIZE 0)
  # Clang's `flatten` goes only one call deep, which leaves an empty task a third slower; see journal/tasks/task-path.md.
  if(CMAKE_CXX_COMPILER_ID STREQUAL Clang AND NOT TROTH_SANITIZE)
    target_compile_options(troth_task_path PRIVATE "SHELL:-mllvm -inline-threshold=3000")
  endif()
endif()

add_library(troth_start STATIC start.cpp)
target_compile_options(troth_start PRIVATE -march=x86-64)  # it runs before the check for AVX2
add_library(troth STATIC ${sources} $<TARGET_OBJECTS:troth_task_path>)
add_library(troth::troth ALIAS troth)
# A program takes from guest/ and driver/ only the objects that it needs, and crash.cpp has its own options.
troth_batch(troth EXCEPT /guest/|/runtime/driver/|/crash.cpp)
target_include_directories(troth PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_libraries(troth PUBLIC troth_flags PRIVATE troth_start troth_rma troth_memory)
# gfortran would make large local arrays static, and workers would overwrite each other's.
target_compile_options(troth INTERFACE $<$<COMPILE_LANG_AND_ID:Fortran,GNU>:-frecursive>)
# See guest/own_threads.cpp, guest/wrapped_calls.cpp and start.cpp.
set(wrapped pthread_create _ZNSt8ios_base15sync_with_stdioEb __libc_start_main)
list(TRANSFORM wrapped PREPEND -Wl,--wrap=)
target_link_options(troth INTERFACE ${wrapped} -Wl,--undefined=__wrap_pthread_create
  -Wl,--undefined=__wrap__ZNSt8ios_base15sync_with_stdioEb)
# Shared C++ libraries use the program's record of the exceptions that are in flight.
target_link_options(troth INTERFACE
  -Wl,--export-dynamic-symbol=__cxa_get_globals -Wl,--export-dynamic-symbol=__cxa_get_globals_fast)
# Troth walks a stack before main(). With -static, GCC leaves out the table that this needs so early.
target_link_options(troth INTERFACE -Wl,--eh-frame-hdr)
if(TROTH_BACKTRACES)
  target_link_libraries(troth PRIVATE $<BUILD_INTERFACE:${TROTH_BACKTRACE_LIBRARY}>)
  set_source_files_properties(inspect/crash.cpp PROPERTIES COMPILE_OPTIONS -idirafter${TROTH_BACKTRACE_HEADERS}
                                                        COMPILE_DEFINITIONS TROTH_BACKTRACES)
endif()

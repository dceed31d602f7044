file(GLOB sources CONFIGURE_DEPENDS */*.cpp)
add_library(troth STATIC ${sources})
add_library(troth::troth ALIAS troth)
target_include_directories(troth PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_libraries(troth PUBLIC troth_flags PRIVATE troth_rma troth_memory)
if(TROTH_BACKTRACES)
  target_link_libraries(troth PRIVATE ${TROTH_BACKTRACE_LIBRARY})
  set_source_files_properties(node/crash.cpp PROPERTIES COMPILE_OPTIONS -idirafter${TROTH_BACKTRACE_HEADERS}
                                                        COMPILE_DEFINITIONS TROTH_BACKTRACES)
endif()
# A task's path through these is compiled as one piece, so that it can be inlined.
set(task_path promise/dataflow promise/image promise/names promise/thread_context task/calls task/effects
              task/frames task/run_queue task/scheduler task/worker)
list(TRANSFORM task_path APPEND .cpp)
set_source_files_properties(${task_path} PROPERTIES UNITY_GROUP task_path)
if(NOT DEFINED CMAKE_UNITY_BUILD)
  set_target_properties(troth PROPERTIES UNITY_BUILD ON)
endif()
set_target_properties(troth PROPERTIES UNITY_BUILD_MODE GROUP)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_executable(troth-cli ${sources})
set_target_properties(troth-cli PROPERTIES OUTPUT_NAME troth)
target_link_libraries(troth-cli PRIVATE troth_keeper)
# A trace may have tens of millions of tasks.
set_source_files_properties(trace/trace.cpp trace/trace_store.cpp PROPERTIES COMPILE_OPTIONS -O2)
set_source_files_properties(main.cpp PROPERTIES COMPILE_DEFINITIONS TROTH_VERSION="${PROJECT_VERSION}")
troth_batch(troth-cli)

add_executable(chaos_job job/main.cpp job/bulky.cpp job/graph.cpp job/hermits.cpp job/saga.cpp job/tree.cpp
  job/medley.cpp job/systems.cpp job/talk.cpp job/trail.cpp job/troubles.cpp)
target_link_libraries(chaos_job PRIVATE troth::troth)
target_link_options(chaos_job PRIVATE -Wl,--strip-debug) # every submission copies the program twice

add_library(chaos_shim MODULE shim.cpp)
set_target_properties(chaos_job chaos_shim PROPERTIES PREFIX ""
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

add_executable(chaos launcher.cpp)
set_target_properties(chaos PROPERTIES OUTPUT_NAME troth-chaos)
target_compile_definitions(chaos PRIVATE CHAOS_PYTHON="${Python3_EXECUTABLE}"
  CHAOS_MAIN="${CMAKE_CURRENT_SOURCE_DIR}/main.py" CHAOS_BUILD="${PROJECT_BINARY_DIR}")
add_dependencies(chaos chaos_job chaos_shim platter troth-cli troth-hlu troth-hlu-check)

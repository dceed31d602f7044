add_executable(chaos_job job/main.cpp job/graph.cpp job/troubles.cpp)
target_link_libraries(chaos_job PRIVATE troth::troth)
target_link_options(chaos_job PRIVATE -Wl,--strip-debug) # every submission copies the program twice

add_library(chaos_shim MODULE shim.cpp)
set_target_properties(chaos_job chaos_shim PROPERTIES PREFIX ""
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

file(GENERATE OUTPUT ${PROJECT_BINARY_DIR}/bin/troth-chaos
  CONTENT "#!/bin/sh\nexec '${Python3_EXECUTABLE}' -B '${CMAKE_CURRENT_SOURCE_DIR}/main.py' --build '${PROJECT_BINARY_DIR}' \"$@\"\n"
  FILE_PERMISSIONS OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)
add_custom_target(chaos DEPENDS chaos_job chaos_shim troth-cli troth-hlu troth-hlu-check)

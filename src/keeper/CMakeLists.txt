file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_library(troth_keeper STATIC ${sources})
target_link_libraries(troth_keeper PUBLIC troth_folder troth_dashboard)
troth_batch(troth_keeper EXCEPT /preloading.cpp)
add_dependencies(troth_keeper troth_preloaded)
set(preloaded ${PROJECT_BINARY_DIR}/src/runtime/libtroth_preloaded.so)
set_source_files_properties(node/preloading.cpp PROPERTIES OBJECT_DEPENDS ${preloaded}
                                                           COMPILE_DEFINITIONS TROTH_PRELOADED="${preloaded}")

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_library(troth_keeper STATIC ${sources})
target_link_libraries(troth_keeper PUBLIC troth_folder troth_dashboard)
troth_batch(troth_keeper)

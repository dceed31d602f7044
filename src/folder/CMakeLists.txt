file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(troth_folder STATIC ${sources})
target_link_libraries(troth_folder PUBLIC troth_catalog troth_control)
troth_batch(troth_folder)

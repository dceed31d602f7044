file(GLOB sources CONFIGURE_DEPENDS */*.cpp)
add_library(troth STATIC ${sources})
add_library(troth::troth ALIAS troth)
target_include_directories(troth PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_libraries(troth PUBLIC troth_flags PRIVATE troth_net troth_memory)
# Every program that uses the library is an executable, so the current worker is one load away.
target_compile_options(troth PRIVATE -ftls-model=initial-exec)

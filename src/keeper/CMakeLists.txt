file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_library(troth_keeper STATIC ${sources})
target_link_libraries(troth_keeper PUBLIC troth_folder troth_dashboard)
# sim_keeper links its own in place of these, so each must be an object by itself.
troth_batch(troth_keeper EXCEPT "/rules/(cuts|layout|lingering).cpp")

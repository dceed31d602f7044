# The keeper's own libraries, as the product has them. The linker finds the clock, threads, calls and randomness
# in surroundings.cpp and scheduler.cpp, and so leaves out the objects that have the real ones.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
# These have fault points, so they are built again with those.
set(planted ../control/restorable.cpp ../keeper/rules/cuts.cpp ../keeper/rules/layout.cpp ../keeper/rules/lingering.cpp
  ../sim/plants.cpp)
set_source_files_properties(${planted} PROPERTIES COMPILE_DEFINITIONS TROTH_SIMULATED)
add_executable(troth-sim-keeper ${sources} ${planted})
target_link_libraries(troth-sim-keeper PRIVATE troth_keeper)
troth_batch(troth-sim-keeper EXCEPT "/main.cpp|^\\.\\./")

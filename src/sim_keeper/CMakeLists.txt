# The keeper's own libraries, as the product has them. The linker finds the clock, threads, calls and randomness
# in surroundings.cpp and scheduler.cpp, and so leaves out the objects that have the real ones.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(troth-sim-keeper ${sources})
target_link_libraries(troth-sim-keeper PRIVATE troth_keeper)
troth_batch(troth-sim-keeper EXCEPT /main.cpp)

set(unhinted tree_search.cpp irregular/galaxy.cpp irregular/islands.cpp irregular/loops.cpp irregular/pagerank.cpp
  irregular/skewed_sort.cpp irregular/walkers.cpp irregular/circuit.cpp irregular/descent.cpp irregular/ledgers.cpp
  irregular/outbreak.cpp irregular/overlay.cpp irregular/patches.cpp
  timed.cpp standard/task_bench.cpp standard/uts.cpp)
include_directories(${PROJECT_SOURCE_DIR}/apps)

add_executable(troth-bench graphs.cpp main.cpp measure.cpp tasks.cpp values.cpp waits.cpp ${unhinted})
target_link_libraries(troth-bench PRIVATE troth::troth)

if(TARGET troth_sim)
  add_executable(troth-bench-sim simulated.cpp ${unhinted})
  target_compile_definitions(troth-bench-sim PRIVATE BENCH_SIMULATED)
  target_link_libraries(troth-bench-sim PRIVATE troth_sim)
endif()

set(unhinted tree_search.cpp irregular/galaxy.cpp irregular/islands.cpp irregular/loops.cpp irregular/pagerank.cpp
  irregular/skewed_sort.cpp irregular/walkers.cpp irregular/circuit.cpp irregular/descent.cpp irregular/ledgers.cpp
  irregular/outbreak.cpp irregular/overlay.cpp irregular/patches.cpp
  timed.cpp standard/task_bench.cpp standard/uts.cpp
  large/alignment.cpp large/radiation.cpp large/endgames.cpp large/joins.cpp large/traffic.cpp large/rivers.cpp
  large/fronts.cpp large/cholesky.cpp large/catalogue.cpp large/treaps.cpp large/clustering.cpp large/particles.cpp)
set(unbatched "^[a-z_]+.cpp|^irregular/|^standard/")
include_directories(${PROJECT_SOURCE_DIR}/apps)

add_executable(troth-bench graphs.cpp main.cpp measure.cpp tasks.cpp values.cpp waits.cpp ${unhinted})
target_link_libraries(troth-bench PRIVATE troth::troth)
troth_batch(troth-bench EXCEPT ${unbatched})

if(TARGET troth_sim)
  add_executable(troth-bench-sim simulated.cpp ${unhinted})
  target_compile_definitions(troth-bench-sim PRIVATE BENCH_SIMULATED)
  target_link_libraries(troth-bench-sim PRIVATE troth_sim)
  troth_batch(troth-bench-sim EXCEPT ${unbatched})
endif()

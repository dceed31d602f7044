add_executable(troth-bench graphs.cpp main.cpp measure.cpp tasks.cpp tree_search.cpp values.cpp waits.cpp
  irregular/galaxy.cpp irregular/islands.cpp irregular/pagerank.cpp irregular/skewed_sort.cpp)
target_include_directories(troth-bench PRIVATE ${PROJECT_SOURCE_DIR}/apps)
target_link_libraries(troth-bench PRIVATE troth::troth)

add_executable(crowds crowds.cpp)
target_link_libraries(crowds PRIVATE troth::troth)
set_target_properties(crowds PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

troth_cluster_test(restores_histories -m unittest -v test_restores.HistoryTest)
troth_cluster_test(restores_memory -m unittest -v test_restores.MemoryTest)
troth_cluster_test(restores_loss -m unittest -v test_restores.LossTest)
troth_cluster_test(restores_threads -m unittest -v test_restores.ThreadTest)
troth_sanitize(restores_threads crowds troth-cli)

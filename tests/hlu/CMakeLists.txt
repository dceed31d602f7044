troth_test(hlu_kernels_test SOURCES cluster_tree_test.cpp kernels_test.cpp LIBRARIES hlu_check)
troth_python_test(hlu_checker checker_test.py)
troth_python_test(hlu_direct hlu_test.py Direct)
troth_python_test(hlu_cluster hlu_test.py Cluster)

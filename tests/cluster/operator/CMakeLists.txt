troth_test(operator_history_test SOURCES history_test.cpp LIBRARIES troth_catalog)

troth_cluster_test(operator_others_folders -m unittest -v test_others_folders)
troth_cluster_test(operator_open_folders -m unittest -v test_open_folders)
troth_cluster_test(operator_consent test_consent.py)
troth_cluster_test(operator_returns test_returns.py)
troth_cluster_test(operator_keys test_keys.py)

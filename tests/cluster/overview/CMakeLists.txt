troth_test(absences_test UNSANITIZED SOURCES absences_test.cpp LIBRARIES troth_keeper)
troth_cluster_test(overview_faults -m unittest -v test_overview)

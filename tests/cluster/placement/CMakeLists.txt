troth_test(placement_test UNSANITIZED SOURCES placement_test.cpp restart_policy_test.cpp
           LIBRARIES troth_keeper)

troth_cluster_test(placement_sweeps -m unittest -v test_placement.SweepTest test_placement.ReportTest)
troth_cluster_test(placement_returns -m unittest -v test_placement.ReturnTest)
troth_cluster_test(placement_sizes -m unittest -v test_placement.SizeTest)
troth_cluster_test(placement_retiring -m unittest -v test_placement.RetiringTest)
troth_cluster_test(placement_full_disk test_full_disk.py)
troth_cluster_test(placement_trial -m unittest -v test_placement.TrialTest)

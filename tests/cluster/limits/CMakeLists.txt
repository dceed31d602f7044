troth_cluster_test(limits_of_jobs -m unittest -v test_limits.LimitTest)
troth_cluster_test(limits_of_disks test_room.py)

troth_cluster_test(membership_suspects -m unittest -v test_suspects)

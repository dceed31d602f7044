troth_test(lives_test UNSANITIZED SOURCES ledger_test.cpp lives_test.cpp LIBRARIES troth_keeper)

troth_cluster_test(lives_requests -m unittest -v test_lives.RequestTest)
troth_cluster_test(lives_leftovers -m unittest -v test_lives.LeftoverTest)
troth_cluster_test(lives_evidence -m unittest -v test_lives.EvidenceTest)
troth_cluster_test(lives_last_copies -m unittest -v test_lives.LastCopyTest)
troth_cluster_test(lives_departures -m unittest -v test_departures.DepartureTest)
troth_cluster_test(lives_cut_off test_cut_off.py)

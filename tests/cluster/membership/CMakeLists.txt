troth_cluster_test(membership_suspects -m unittest -v test_suspects)
troth_cluster_test(membership_racks -m unittest -v test_racks.RackTest)
troth_cluster_test(membership_holders -m unittest -v test_racks.HolderTest)
troth_test(membership_test UNSANITIZED SOURCES failure_domains_test.cpp job_news_test.cpp silence_record_test.cpp
           LIBRARIES troth_keeper)
troth_cluster_test(membership_news -m unittest -v test_news)
troth_cluster_test(membership_silences -m unittest -v test_silences)
troth_run_alone(membership_silences)

troth_cluster_test(keepers_folders -m unittest -v test_folders.FolderTest)
troth_cluster_test(keepers_other_accounts -m unittest -v test_folders.OtherAccountTest)

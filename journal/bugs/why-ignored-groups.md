# `troth why` did not look inside a group

- **Found by** a model reading what the documents admit.
- **Cause.** Keepers asked only the trunk's nodes.
- **Fix.** It surveys all groups, and then follows the waits in the three that have been still for longest. Each is asked by itself, since their promises' ids overlap.
- **Test.** `WhyTest` in tests/clients/test_listings.py.
- **Cost.** Up to four more rounds of questions.

# A follower's disk kept an old mark of the site's etcd

- **Found by** a model reading the code.
- **Showed as** a mark that never reached the follower's disk. After a power loss, with the coordinator's machine away, that follower would accept a snapshot that lacks the last jobs.
- **Cause.** A mark that came within five seconds of the last save was not saved, and nothing came back to it. One that was heard while the keeper's own was in doubt was never saved.
- **Fix.** Both are saved when they are heard.
- **Test.** tests/keepers/test_site.py, `test_a_follower_that_lost_its_power_remembers_the_last_job`.
- **Cost.** Up to one synced write a second on each keeper while a site's etcd is written to, in place of one in five seconds. A mark takes about a second to reach the followers.

# The files that scrape a keeper could run any program

- **Found by** the project's own manual, which admitted it.
- **Cause.** There was one certificate, and Prometheus was given it.
- **Fix.** The credentials gain `scraper.pem` and `scraper.key`. That certificate's purpose is neither a client's nor a server's, so etcd, the catalog, commands and keepers of earlier versions all refuse it by their ordinary checks. Only a keeper's own port waives that check, and then serves nothing but HTTP. `up` and `keeper` add the files to older credentials.
- **Test.** tests/dashboard/test_access.py, `test_the_scrapers_certificate_opens_the_metrics_and_nothing_else`. test_prometheus.py scrapes with it.
- **Cost.** Two more files. A Prometheus that was given `member.key` keeps its power until `troth rekey`.
- **Weighed.** A second authority would have to reach every machine, and so change what `pack()` carries. A name in the certificate would be accepted by etcd, whose roles are off.
- **Left.** Every machine still has the authority's key; see [the catalog's limits](../storage/catalog-limits.md#rekey-and-a-thief-who-has-joined).

# Releases of etcd that lose writes, or cut answers off, were used

**Found by** the project's own documents (3.5.0 to 3.5.2), and a model reviewing the code (up to 3.4.16).

**Cause.** Only `troth doctor` looked at the version. And a page of 256 records can be over the 4 MiB that the early gateways pass, after which no coordinator could list the catalog.

**Fix.** Before a machine becomes a member it is asked to run `etcd --version`, once. One with a bad release counts as having none, so the catalog stays in files and `status` says why. A site's etcd is asked for its version and refused by name.
Running the program at every keeper's start was rejected, since a thousand stand-ins would each pay for it. A listing halves its pages whenever the gateway says that an answer is too large.

**Tests.** `tests/catalog/test_moving.py`, `test_an_etcd_that_can_lose_writes_is_not_used`; `tests/keepers/test_site.py`, `EndpointTest`. They use the installed etcd behind a script or a proxy that acts as those releases do, and the releases themselves were not run.

**Cost.** One round of calls and one short process when an era of etcd is first founded.

The first version parsed with `std::regex`. ThreadSanitizer showed two threads that compiled one racing in the standard library's locale, so it now compares strings.

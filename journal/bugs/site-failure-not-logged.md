# A keeper with a wrong clock stayed down and logged nothing

- **Found by** a model testing with wrong clocks.
- **Showed as** an empty log on a keeper whose clock was before the start of the certificate of a site's etcd. If all were, `status` said that the etcd "does not accept these credentials".
- **Cause.** Failures of a site's etcd went only to `status`, which shows one keeper's. Every fault of a certificate had one message.
- **Fix.** A keeper logs each reason at most once in ten minutes. A certificate that is early or late by this machine's clock is called so.
- **Test.** tests/keepers/test_site.py, `test_a_keeper_logs_that_its_clock_is_outside_the_sites_certificate`.
- **Left.** The keeper stays out until its clock is set, since the dates are the site's to enforce.

# The dashboard serves only TLS

While `troth dashboard` was stopped, another user could take its port. [Two fixes](../bugs/dashboard-port-taken.md) made a stolen token useless and had an open page
check signatures. A listener still heard the token, and Prometheus or a page that was loaded meanwhile took its figures. No code of ours runs in either, so no third check could help.

| Option | Outcome |
|---|---|
| Plain HTTP, a token that dies with the process, and `/metrics` only at keepers | No warning in the browser, but a reload runs the listener's page. Scrapers would no longer follow the coordinator. |
| A Unix socket | Neither browsers nor Prometheus dial one |
| A page in a private file, with no server | Does not work through `ssh -L`, which is how most people reach a cluster |
| TLS under the cluster's authority | A browser that trusts it would trust any site that any machine signs, and every `rekey` would stop the scraper |
| **TLS with a certificate of the dashboard's own** | Chosen. It signs only itself. The cost is a browser's warning, until the certificate is accepted. |

These were weighed, and only the last was built. The certificate is kept for the user and not for the cluster: a warning for each new cluster would teach people to click through all.

`--token-file` could have stayed. But a scraper that nobody had reconfigured would go on reading that file, and send the token in the clear, now with no check of accounts behind it.
`--keep` has a token in a new place, so the old one is worth nothing.

In Chromium, with a listener that has another dashboard's certificate, an open page sent no request, and a reload stopped at the warning. A user who accepts that warning is still deceived.

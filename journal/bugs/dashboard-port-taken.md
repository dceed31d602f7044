# A stopped dashboard's port can be taken, and sent its token (open)

Admitted by the manual, and shown by tests/open/test_scraping.py. With the manual's settings, Prometheus sends the token in its first bytes, in plain HTTP, before the listener has said anything.
So no change to the dashboard can keep it from another listener. The ways to make a stolen token useless each break a setup that works today:

| Way | What it breaks |
|---|---|
| A new token in the file at each start | A token that was copied to Prometheus, or that a site manages, and two dashboards that share a file |
| Serve only accounts that could read the file | Prometheus in a container, and a colleague's `ssh -L` |
| Hold the port while the command is stopped | Needs a process, which can stop too |

Scraping a keeper has no such gap, and [no longer gives any power](scraper-could-run-programs.md).

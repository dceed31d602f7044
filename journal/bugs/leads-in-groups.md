# Leads in jobs and groups that needed no change

Models testing groups and checking a record noted these without a script. Each was judged by reading.

| Lead | Why it stays |
|---|---|
| A job avoids a machine whose disk was too full for its values, even after that is mended | Only that job does, for at most eight machines, and until the cluster restarts. It takes them back if it needs them to fit. To try one sooner would risk another restart. |
| A job that is left below its `--machines` stops although the urgent job is cancelled meanwhile | Its idle machines have left by then. Every group makes its final cut, and the next attempt takes them all back, so the price is one restart. |
| `hold` exited with 0 for a job that was cancelled meanwhile | A job whose end is being recorded is no longer shown as held, so `hold` now says that it has ended |
| Keepers of two releases write a crew's leaving machines differently | Their protocols differ, so they refuse each other. No crew is stored. |
| A resume after a library was opened late, on other processors, or with an envelope missing | [Mended](resume-joined-two-pasts.md) with the finds beside them |
| Two `troth run`s in one step, `--out` inside a shared input, and the patience of `send` | See the [leads in the clients](leads-in-the-clients.md) |

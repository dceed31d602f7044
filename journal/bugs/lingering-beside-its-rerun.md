# Old work went on beside the next attempt

- **Found by** a model testing cuts, with three jobs that ended `done` with wrong sums. A review had named the first cause.
- **Causes.**
  1. Threads, children and file locks were looked for only when a worker had to be parked. A suspended coroutine is on no worker, so its tool went on beside its replay.
  2. A lingerer was known only by its name. A loop's tasks follow the clock, so the same call ran again under another.
  3. The next `main` emptied a scratch folder that a lingerer was using. Nothing in the runtime can see that.
  4. A waiting job's lingerers were spared if it had any share on the machine, even one that only moved a checkpoint.
- **Fix.** A task lingers only if `main` has named its function to `let_linger`; see [the decision](../recovery/lingering-by-consent.md). `Lingering::stop_all_else` judges the whole domain. A task waits for a lingerer with its name, or with its function and arguments. `Supervisor::stop_displaced_lingerers` acts when another job begins to work.
- **Tests.** `harmless_lingering`, and `Lingering.TheSameCallWaitsUnderAnotherName` with the planted fault `lingerer-known-only-by-name`.
- **Cost.** Other long tasks start again after a loss, as they did before 0.4.0. So does one that has a thread or a child of its own at that moment. In an attempt with lingerers, each task of their functions hashes its inputs as it starts.
- **A relative,** found by a model testing lingering: a lingerer's `fflush(NULL)` wrote a parked task's buffer over that task's next run. It too needs `let_linger` now, whose terms name it. Nothing tells whose a stream is, and Fortran's units cannot be seen.

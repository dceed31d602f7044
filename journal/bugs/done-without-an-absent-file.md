# A job took up its result without a file whose holders were off

- **Found by** a model reviewing the admitted bugs. [An earlier fix](found-result-lacked-its-letters.md) had left it.
- **Showed as** a `done` job with two of its three emitted files, for good.
- **Cause.** The search for its letters was final once every machine that was up had answered. A holder that went down between the search and the copying had the same effect.
- **Fix.** While a letter is missing, the job waits for every machine that is away or unheard, names one, and searches again whenever the roster changes.
- **Tests.** `WaitTest` in tests/cluster/account/test_unheard.py.
- **Cost.** A wait, until the machine returns or is forgotten.

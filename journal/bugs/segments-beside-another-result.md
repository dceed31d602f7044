# Two drains destroyed a segment of a done result

- **Found by** a model reviewing the admitted bugs. [An earlier fix](segments-without-a-head.md) had left it.
- **Showed as** a set-aside result that could not be read, after both holders of one segment had been drained and wiped.
- **Cause.** A job was done in two pasts, and the first result's head was away. Once any result of a life was seen, the entry for files without a head was dropped, so that result's segments had no row in the account.
- **Fix.** Confirmed segments that no seen head claims are an entry of their own, `ID@TOKEN`. The other result then goes by its hash, so deleting it does not take the life.
- **The same mistake.** A confirmed segment was left out if the only head in sight was marked as provisional.
- **Test.** `set_aside_test`.
- **Cost.** One more state in `status`, `headless`.

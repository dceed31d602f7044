# A damaged lineage passed for one with no checksum

- **Found by** CI, when a random checksum had only decimal digits.
- **Showed as** a flipped bit in the credentials' `lineage` that was not noticed.
- **Cause.** It made a 0 of the space before the checksum, so the line read as an earlier release's, with a huge generation.
- **Fix.** A line with no checksum must have a generation of fewer digits than that gives.
- **Test.** `AChecksumOfDecimalDigitsIsNotTakenForPartOfTheGeneration`.
- **Cost.** None.

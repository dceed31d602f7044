# Long text was cut in the middle of a character

- **Found by** a model testing the limits.
- **Showed as** output of `troth jobs` and `troth status` that was not UTF-8, so that a script which decoded it failed.
- **Cause.** A dozen places cut text at a count of bytes: tables, errors, labels, backtraces and a node's last line.
- **Fix.** All use `clip` and `clip_to_end` in src/base/text.hpp.
- **Test.** tests/clients/test_listings.py.
- **Cost.** None.

# A catalog whose writes took over two seconds never finished one

- **Found by** a model checking histories of requests, with 7 MB of records in files on disks of 8 MB/s.
- **Showed as** "the catalog does not answer" for `submit` and `delete`, while the file was rewritten without end.
- **Cause.** Each write landed after its try had timed out. The coordinator saw only that its record had a new version, and wrote the same again. A claim to the lead went the same way.
- **Fix.** After an unknown outcome, each reads whether its write is there.
- **Test.** tests/lives/ledger_test.cpp. The claim has none.
- **Cost.** A read for each key of such a write.

# Large inputs were sent again for ever

- **Found by:** two models, testing durability and histories.
- **How it showed:** With two inputs that each took over five minutes to send, the keeper dropped one while the other arrived.
- **Cause:** The cache kept an upload for five minutes, whatever its submitter was doing.
- **Fix:** An upload that no job has yet wanted stays for as long as other uploads follow it, up to a week.
- **Test:** tests/attempts/blob_store_test.cpp, `AnUploadStaysWhileOthersFollowIt`, with a budget and a grace of zero.
- **Cost:** An abandoned upload stays until uploads pause for five minutes.

# `troth run` watched no keeper while it stored its inputs

- **Found by** a model checking clients' records against the promises.
- **Showed as** exit status 1 a minute after a keeper was killed during an upload.
- **Cause.** The watch began once the job was accepted.
- **Fix.** `submit` calls it between its steps.
- **Test.** None of its own: it takes an upload of hundreds of megabytes.
- **Cost.** None.

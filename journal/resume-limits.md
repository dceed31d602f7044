# What `--resume` cannot compare

Two open questions were looked at again, by reading. Nothing was built.

| Question | Why it stays |
|---|---|
| A changed file that is not an input | Whether a change matters depends on what the program made of the file, and a job's own logs and scratch files change too. [Watching what a job opens](resuming-by-name.md) was tried and removed. The user says it instead: with `--input`, or with a new name. |
| A library that the program finds by its own search | Which library it would choose today depends on such files, and on a task that has ended. Only running that task again could tell, and a resume exists to avoid that. A static or sanitized program hides its calls of `dlopen`, so its search is as unknown. The libraries that were opened are still compared where they lie. |

# An emitted string waited behind every other task

- **Found by** a model testing kept files.
- **Showed as** no file of 36 for 18 s, from groups that each had one worker and always a next task. A direct run on one worker did the same.
- **Cause.** `emit` first spawns a task that copies a string or vector to a buffer. Only the task after it was prompt, so the copy waited at the bottom of the queue for a thief.
- **Fix.** The copy is prompt too. A program needs to be rebuilt.
- **Wrong guess.** That groups ignore `make_prompt`. They only have nobody to steal from them.
- **A first form** had a `constexpr` local in the template, on which conda's GCC crashed.
- **Test.** `a_string_is_emitted_although_the_only_worker_always_has_a_next_task` in tests/cluster/mail/test_mail.py.
- **Cost.** None is known.

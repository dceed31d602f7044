# A held group sometimes begins again after its copies have decayed and moved

**Open. Found by** the fault scenario `damage_before_a_move`. One machine's checkpoints decay unseen, another holder leaves for good, and the first is restarted as the job resumes.

With a job of groups, which its even seeds have, 2 runs of 50 repeated one group's work. The results were right. Its ten runs with a plain job passed, and CI runs only that kind.

**Cause.** Not known. One run logged that no machine had a part, 0.25 s after a new coordinator began, and the other logged nothing.
We guessed that a new coordinator does not wait for holders that it has yet to meet, but a test of that passed.

# On one machine, both copies of a result are on one disk

**Found by** a model comparing the guarantees with the brief. The program and inputs have one copy there, and `troth run --hosts` comes to that by itself once every other host has gone.

**Not changed.** G5 asks for two machines only if the cluster has more than one, and a keeper has one folder. The two files guard against damage to one, and nothing on that disk could guard against its loss.
A job whose only copy of an input is damaged fails, and names it. A run that has one host left delivers its result to the user at once, where waiting for a second host would end no job.

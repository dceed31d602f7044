# A long step of the progress thread made its machine seem unreachable

**Found by** models testing the promise protocol and the API, with a list of 8 million futures, and a task of 6 million inputs.

**Cause.** The thread that makes a value's proxies or attaches a task's inputs is also the only one left to acknowledge, if the workers are busy or asleep.

**Fix.** A standby thread takes over the network once a turn has lasted 200 ms and no worker has polled. It applies chains and acknowledges, but handles no completion, so its own steps are short. The progress thread then takes its poller and the completions in it.

Cutting each long loop into pieces would have left the next one: publishing, freeing, claims and the searches of the housekeeper all grow with the data.

**Test.** `test_a_list_of_millions_of_futures_comes_to_a_busy_machine`.

**Cost.** One thread, which wakes five times a second.

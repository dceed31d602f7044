# `troth run` waited for the end of a pipe of which the program wanted one line

- **Found by** a model testing the clients.
- **Showed as** a hang under any caller that keeps its pipe open, and a needless Ctrl-D at a terminal.
- **Cause.** Once the program had read, `run` sent the input only as a whole.
- **Fix.** It sends what has come before a silence. Each domain's [pipe](made-up-standard-input.md) gives those bytes, and is armed once they are read. A `main` that wants more is killed within that read, and started again with more. For a pipe the limits grow each time. A job that had begun its tasks gets the whole.
- **Test.** `EndlessTest` in tests/clients/test_open_input.py.
- **Cost.** Each further start takes 0.4 s or more, and repeats what `main` did so far. A pipe that flows until its end, within 5 s and 64 MiB, needs none. A thread for each domain, until its bytes are read.
- **What failed.** A model testing the fix found two faults. The pipe was armed only 250 ms after it had emptied, and a `main` that polls took that silence for the end. And a fixed moment gave a slow producer seven starts.
- **Weighed.** To start again whenever more has come needs no second kill, but takes bytes that nobody wants, and never ends beside a slow `main`. To stream the bytes to the keepers would make a running job depend on its client.

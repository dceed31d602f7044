# `troth run` waited for the end of a pipe of which the program wanted one line

- **Found by** a model testing the clients.
- **Showed as** a hang under any caller that keeps its pipe open, and a needless Ctrl-D at a terminal.
- **Cause.** Once the program had read, `run` sent the input only as a whole.
- **Fix.** It sends what has come within a moment. Each domain's [pipe](made-up-standard-input.md) gives those bytes, and is armed once they are read. A `main` that wants more is killed within that read, and started again with more. For a pipe the moment grows by half each time, and the size sixteenfold. A job that had begun its tasks gets the whole.
- **Test.** `EndlessTest` in tests/clients/test_open_input.py.
- **Cost.** Each further start takes 0.6 s or more, and repeats what `main` did so far. A pipe that ends within 0.25 s and 4 MiB needs none. A thread for each domain, until its bytes are read.
- **Weighed.** To start again whenever more has come needs no second kill, but takes bytes that nobody wants, and never ends beside a slow `main`. To stream the bytes to the keepers would make a running job depend on its client.

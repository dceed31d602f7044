# `troth send JOB NAME -` sent what had been read already

- **Found by** a model testing the clients.
- **Showed as** a message with the header that the shell had taken off. A socket was refused, and a named pipe whose writer had gone hung.
- **Cause.** It opened `/dev/stdin` anew.
- **Fix.** `send` and `submit` share one reader of descriptor 0.
- **Test.** `SendTest` in tests/clients/test_passing_on.py.
- **Cost.** None.

# A full disk on the coordinator refused every message

- **Found by** a model testing the clients.
- **Showed as** "the disk is full" for five bytes, while three machines had room.
- **Cause.** A message was put only to the coordinator.
- **Fix.** It goes to another machine, by the function that `submit` uses.
- **Test.** None of its own: it takes a volume for one machine.
- **Cost.** None.

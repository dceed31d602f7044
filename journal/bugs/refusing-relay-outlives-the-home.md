# A relay that refused its child kept its proxy after the home had gone

**It breaks no promise. Found by** 15,000 simulated runs whose budgets were all tight, of which one failed a check for G3. It had 21 domains of 256 KiB.

**Cause**, from a trace of the promise's messages. A relay had no room, and sent its child on to the home. So the child released there too, and the home was freed. The relay's unused window still held its proxy, which has no weight.

**Why that is harmless.** The SPIN model of a relay has this refusal, and no order of its steps reads a freed home, gives a wrong value or leaks. A planted fault, in which closing reads the home, shows that the model reaches the state.

- No reader is attached. Every handle that a task or a value holds has weight, and the home is freed only when all weight is back.
- Nothing can attach. Only a task that waits, or a child that opens the window, makes a proxy attach, and each has a handle.
- A slot cannot be mistaken. Each attach or release at a home begins with a step that checks the slot's generation, and a relay's window is keyed by the promise's address, which is never issued twice.
- Nothing leaks. The window closes once it has been unused for a while, and lets go of the proxy.

The simulator's check is stricter than G3 here, since it counts the window's reference as a handle. It was left so.

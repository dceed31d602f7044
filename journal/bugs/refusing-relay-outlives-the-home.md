# A relay that refused its child kept its proxy after the home had gone

**Open. Found by** 15,000 simulated runs whose budgets were all tight, of which one failed a check for G3. It had 21 domains of 256 KiB.

**Cause**, from a trace of the promise's messages. A relay had no room, and sent its child on to the home. So the child released there too, and the home was freed. The relay's unused window still held its proxy, which has no weight.

By reading, nothing more is sent for that proxy, since a relay of so small a cluster is nobody's child. So the check seems too strict here. That was not proved, nothing was changed, and there is no test.

# Primaries kept moving near saturation

**Found by** the simulator, whose healed cluster must keep its primaries for 100 s within 5 minutes: seed 724, and seed 40054380093 with `-focus placement,balance`, both at `16a769e8`.

**Cause.** A slow node gave up a primary that saturated any node that took it. That node's weight fell in its turn, and the primary moved on. Each node backed off by itself, so the moves ended only when
most had had a relapse. In the test's model of 7 nodes that are 70% busy, with one at half the speed, that took 8 minutes and 34 moves.

**A regression made it endless.** From `e293cfdc` to `16a769e8`, a fall counted as a relapse only within 30 s of the node's own rise. Two nodes that overloaded each other 50 s apart never backed off.

**Fix.** A move between nodes of which one has a reduced weight is refused if it would make the target 90% busy (`wouldSaturate`). The estimate scales the target's last busy share by its primaries and secondaries,
so it also covers the moves since that heartbeat. The model now makes one move, after 17 s. A node with the weight 0 is still emptied.

**Cost.** A saturated node keeps its primaries while every other voter would be saturated too.

**Test.** `TestPrimariesSettleNearSaturation`, which was expected to fail, and the mutant `move-saturates-target`. Later changes have altered what the old seeds do, so their passing proves nothing.
1,260 seeds passed, 180 of them with that focus.

# Primaries keep moving near saturation

**Open.** It costs a reconfiguration every 10 to 30 s, and no data.

**Found by** the simulator, whose healed cluster must keep its primaries for 100 s within 5 minutes: seed 724, and seed 40054380093 with `-focus placement,balance`, both at `16a769e8`.

**Cause.** A slow node gives up a primary that saturates any node that takes it. That node's weight falls in its turn, and the primary moves on. Each node backs off by itself, so the moves end only when
most have had a relapse. In the test's model of 7 nodes that are 70% busy, with one at half the speed, that takes 8 minutes and 34 moves.

**A regression made it endless.** From `e293cfdc` to `16a769e8`, a fall counted as a relapse only within 30 s of the node's own rise. Two nodes that overloaded each other 50 s apart never backed off.
The short memory now applies only to a node that has become slower. Seed 724 also fails without any short memory.

**Not tried:** refusing a move whose cost would saturate its target.

**Test.** `TestPrimariesSettleNearSaturation` is expected to fail.

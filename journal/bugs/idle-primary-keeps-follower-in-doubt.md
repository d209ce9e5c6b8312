# An idle primary counted a voter as in doubt for ever

**Found by** the simulator: seed 20008880 with `-focus split`, at `c22e4074`. A split's parent was never deleted, while the status showed a healthy cluster. It needs no split.

**Cause.** A voter that has rebooted asks its primary for the index that ends its doubt. The primary answered, and counted the voter as in doubt until its acknowledgement, but scheduled no tick.
If that acknowledgement was lost and no write followed, the primary never asked again. The voter did not count as caught up, which blocks a split and every deletion that needs full redundancy.

**Fix.** The answer schedules the tick, which probes a follower in doubt.

**Test.** `TestIdlePrimaryLearnsEndOfDoubtAfterLostAcknowledgement` fails without the fix.

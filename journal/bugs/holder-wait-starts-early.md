# The wait for a holder began before its last write

**Found by** an independent test of the core, under load and then with a script. After a rollback, an acknowledged write was lost although its holder was active again 1.6 s later.

**Cause.** The 3 s counted from the last heartbeat that the manager had received. The holder acknowledges writes for up to a second after that, and for longer while the manager is cut off.

**Fix.** They count from the time at which the node became unreachable, or from the first sealed quorum if that is earlier. Always counting from that quorum would add 3 s to
every crash beside a dead machine. A holder that is cut off only from the manager [needed a further fix](cut-off-holder-counts-as-silent.md).
The first version also counted the return of the node on an empty disk, which `TestHolderThatStartsOnAnotherStoreExtendsNoWait` caught.

**Cost.** A failover after two overlapping crashes waits for the time between the heartbeat and the verdict too. The bound of 3 s from the sealed quorum is unchanged.

**Test.** `TestWaitForHolderStartsAtItsVerdict` failed without the fix. The simulator's oracle still counts from the heartbeat, and would not have found this.

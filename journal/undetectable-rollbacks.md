# Rollbacks and copies that no protocol can detect

Since [restart-evidence.md](restart-evidence.md), these arguments apply only below the file system, and the guarantees state them as assumptions. Admission numbers
fence the copy at the same address. The tests below were replaced by those that the guarantees name.

The guarantees list two limits. Each conflicts with the promise of a primary within 30 s, so neither can be removed. The parts outside these arguments are fixed:
[a holder that reached the manager](bugs/marks-lost-with-holder.md), and [voters that know of the copy](bugs/original-votes-beside-its-copy.md). Take the voters A, B and C.

## A rollback whose holders are all silent

1. The manager and C are down or cut off. B's directory is copied. A and B acknowledge a write. Both stop, and B restarts from the copy.
2. The same, but no client writes, and B crashes at the moment of the copy and restarts on its own directory.

When the manager, B and C run, their disks and all their messages are the same in both histories. In the second, every disk is intact and a quorum is up,
so the partition must have a primary within 30 s even if A never returns. It therefore gets one in the first too, without the write.

Evidence would need a third party in every acknowledgement, which a quorum of two cannot wait for, or a counter in hardware that a restore does not
reset. A failover instead [waits 20 s](bugs/rollback-after-link-cut.md) unless B's mark is seconds old, and A's data is kept if it returns later.
`TestHolderThatReturnsAfterTheWaitIsQuarantined` shows the loss and the recovery on real processes.

## An exact copy while the original is cut off

1. A and B are cut off from the rest and keep running. An exact copy of B starts on the side of C and the manager.
2. A fails for good. B crashes, and restarts on its own directory.

The side of the manager again sees the same in both, and must fail over with B's vote in the second. Requiring the operator's consent for a new address would
not help, because each side can resolve one name to its own machine. A lease from the manager would stop A and B in the first history, but would make safety depend on
clocks, and stop every partition whenever the manager is down.

If only B is cut off and the copy advertises B's address, the peers could still tell the two apart by their incarnations. Neither the handshake nor the routing table
carries one. Adding it was rejected on paper: every restart changes the incarnation, so a peer without the routing update would either ignore a voter that has only restarted, or, like today,
count the original.

## Tests

`TestRollbackWithSilentHolderLosesNoWrite` and `TestExactCopyOfCutOffNodeGetsNoVote` are expected to fail. The second shows only the admission; its two quorums were not run on real processes.

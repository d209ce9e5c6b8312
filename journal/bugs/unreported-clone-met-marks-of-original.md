# A clone whose activation was unreported met the marks of its original

An independent test of the witness cut a block-level clone off from the manager between its admission and its next heartbeat. The clone followed its primary through 200 puts.
The running original was then admitted again, and acknowledged 5 puts with the witness. After both holders had died, the clone was admitted, and all 5 were absent.
The original had also stayed behind while it ran, because the primary kept the clone's match index.

**Cause.** The store's history still named the original's process, which both directories record. The clone's WAL was longer than every later mark, so it passed both checks.
Only a suspected copy made its original restart.

**Fix.** An active process must restart if its store has had a later admission (`isSuperseded`). The witness accepts the marks of the new process only once the history names it,
and the clone's directory does not record it. The restart also puts its replicas in doubt, which lowers the match index.
The history of a former store keeps its last admission number, because a third directory can take the name in between.

Recording the clone as excluded would have saved the restart, but left the wrong match index.

**Cost.** The node restarts itself once, also if the admitted process never became active. That includes a dead predecessor whose first heartbeat arrives
between the node's admission and its report. The fake node of `manager/leader` now restarts at that verdict as the real one does, which two tests of that case need.
`StoreHistory` has a new field from cluster version 6 on.

If the peers have reported the clone's positions, the restarted original is behind them and is quarantined. Its repair took 1.6 to 5.1 s in six runs, none of which lost a put.
The independent script kills another voter after 3 s, so 2 of its 5 runs ended in their set-up without a quorum.

**Test.** `TestOriginalRestartsAfterAdmissionOfUnreportedClone`, and the mutant `original-resumes-after-clone`.

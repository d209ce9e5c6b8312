# An outdated copy displaced the running node while another voter restarted

Fixed for copies of files: [a suspected directory](../restart-evidence.md) displaces no process.

## Symptom

A review of [the exception for a needed vote](complete-volume-refused.md) found it, and a unit test of the manager showed it. A node runs on a new store, and an outdated
copy of its earlier directory starts at another address. If any other voter was down 1.5 s later, even for a restart, the copy was admitted and the running node exited.

## Cause

The need for the vote was judged at one instant, and the manager's mark of a node that had been cut off was too old to expose the copy.

## Fix

- The peers [report their marks](marks-lost-with-holder.md) of a node that is down, so the mark exposes most such copies whether or not a quorum needs them.
- A suspected copy that meets the mark waits for 20 s, and is refused as soon as every quorum is back.

## Cost

A complete volume that was moved restores a quorum after 20 s. A failover would have waited as long for its replicas in doubt, and both waits count the
same contact time of the process, so they do not add up. A partition that still has its primary used to resume after 1.5 s.

## What remains

If the other voter stays down, the copy is admitted. The manager gets the same messages from a complete volume that was moved, and with it a quorum of the
configuration is up, which must have a primary within 30 s. The admitted cases of `TestCopyBehindQuarantinedStoreDoesNotDisplaceRunningNode` are therefore right.
The copy is then an [undetectable rollback](../undetectable-rollbacks.md), with the same wait for holders.

## Tests

`TestCopyDoesNotDisplaceRunningNodeDuringRestartOfVoter` fails without the wait. Its earlier form never restarted the voter, and is now
`TestCopyDoesNotDisplaceRunningNodeWhileVoterStaysDown`, which is expected to fail. `TestCopyBehindForwardedMarkDoesNotDisplaceRunningNode` covers the marks,
and `TestMovedVolumeRestoresPrimaryWithin30Seconds` the cost.

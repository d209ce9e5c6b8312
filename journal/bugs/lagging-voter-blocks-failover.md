# A lagging voter delays or blocks a failover (partly open)

The slow disk was fixed later, by [a vote before the catch-up](../vote-before-catch-up.md). The lost manifests are open, with the test
`TestFailoverWithLostManifestsAndLaggingVoter`; that page compares the possible fixes. The rest of this page describes release 0.4.0.

**Found by** the promise check, which saw a failover of 38 s, and by the simulator (deletion-oracle.md). Both cases are limits in docs/guarantees.md,
and both tests are expected to fail.

## A slow disk

A voter that the quorum needs must sync every missed entry before the ConfigChange commits. On real processes, with 200 MiB of missed writes and 700 ms for
each sync, the first read succeeded after 67 s. The test is `TestFailoverWithSlowLaggingVoter`.

| Attempt | Result |
|---|---|
| 8 MiB instead of 512 KiB in flight during a catch-up | 73 s, in one run each. The voter also fetches, without that window, so its disk is the limit. The test passed, wrongly, because its syncs had no size limit. They now have one |
| A RESET after a timeout, as for a [full voter](full-voter-blocks-failover.md) | Not built. It is the only way to vote without the entries, but a timeout also fires in an overload. Every lagging partition of the node would then run on one complete copy until a slow disk has copied it whole, to save about a minute |

A fix needs a replica that keeps its data, votes for new entries, and fills the gap in its log afterwards.

## A voter that has lost its applied data

Such a voter (`startRebuild`) has no source if the other running voter is behind its retained log. The test is `TestFailoverWithRebuildingAndLaggingVoters`.

The entries between the end of one log and the start of the other are in neither. Only the rows of the voter that is down reflect them for certain, so any
primary would answer without acknowledged writes. No change of the protocol can help, except a log that is never truncated beyond a voter that is down.

If only both manifests are lost, the run files still hold those rows. They cannot be used: the order of the runs, and the range deletions that have clipped them,
are [only in the manifests](../../docs/internals/storage.md#runs), so overwritten and deleted rows would return. A third copy of the manifest would cover that one fault, and no lost `runs` directory.

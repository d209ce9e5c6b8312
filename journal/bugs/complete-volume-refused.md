# A complete volume that the quorum needed was refused

## Symptom

An independent test of the failover changes killed A, and restarted B from an old snapshot, which B quarantined. B's complete volume then started at
another address and was refused. The partition had no quorum until an operator stopped the other process.

## Cause

[The rule against outdated copies](outdated-copy-displaces-node.md) assumed that the quarantined directory is the original. It can be the copy.
An existing test had expected the admission, and was moved to the last active address with that rule, which hid the regression.

## Fix

The exception for a vote that a quorum needs applies to a quarantined store too. The volume must still meet the manager's mark, and must not end before
the quarantined WAL. A recent mark alone admits nothing here.

## Cost

Without a quorum, an outdated copy that passes those checks displaces a process whose store has fewer votes. Its replicas are in doubt, so a failover
waits 20 s for the holders, as after any other rollback.

## Test

`TestCopyBehindQuarantinedStoreDoesNotDisplaceRunningNode` runs each case at both addresses. The three admitted cases at another address fail without the fix.

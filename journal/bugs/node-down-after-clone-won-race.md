# A node stayed down after its exact clone had won the race

## Symptom

The promise check with combined faults found it (`CopiesOn3Nodes`), at a load average near 200. After "race with an exact clone",
the original stayed down for the test's two minutes.

## Cause

The test was wrong. The original starts within 1 s of its clone, which has to wait 1.5 s at its new address, so the original normally wins.
Here it took 1.3 s to open its store. The clone became active and served for 4 s, and the test killed it. The original was then an
outdated copy at another address than the node's last active one, and waited for `--replace-delay`, as documented and as its log said.

The first suspect was 08773d8, which had changed admission, but not this rule. With the original delayed by 3 s, 2d6563a fails in the same way.

## Fix

The manager is unchanged. It could exempt the node's previous address from the wait, but it sees the same heartbeats when a node has
moved, is briefly down, and its old machine boots. The old directory would then take the name and cause a rebuild of every replica.
`TestOutdatedCopyWaitsForReplaceDelay` requires the wait.

The scenario now handles both winners. If the clone has been active and the original reports that it waits as an outdated copy, the test
requires progress without it, and restarts it on the clone's directory. It then starts the outdated directory at that last active address, and
requires its quarantine. The usual checks follow. Limits, workload and the race are the same,
and an original that waits although its clone was never active still fails the test.

## Test

The scenario itself. With the original delayed by 3 s, as an experiment, it passes on three and on five nodes.

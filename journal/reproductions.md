# The reproduction scripts

## At the end of 0.6.0

Each of 187 scripts ran once, on `175709b7` or, for two that need a quieter machine, on `114d0e32`. **179 pass unchanged,** seven stop in their set-up, and one shows the [known issue](../README.md#known-issues) of two lost manifests.
Of 183 controls on `c0e685dc`, 177 pass and five stop in the same set-ups. One restores a table 165 times into one cluster, and meets the known limit of 159. The fleet scenarios have [their own figures](figures-of-0.6.0.md).

With two variants of other scripts, nine cannot complete their set-up. Seven of them write or read through a quorum that lacks both a voter and the manager, which [the witness](witness.md) refuses.
A second reader, who wrote none of the fixes, ran copies with one of two changes:

- *Version 5:* release 0.5.0 creates the cluster, which is upgraded and not finalized.
- *Restored manager:* the manager keeps running during the writes, and is then restored from a snapshot too.

Each ran once unless the table says otherwise. The controls, which omit the trigger, passed.

| Script | Why it stops | With the smallest change | The project's test |
|---|---|---|---|
| A directory that is restored over its own files loses writes | Its puts are not acknowledged | With a manager that keeps running, the partition waits for the holder. With either change, **20 of 20 puts are lost** after 20 s, and the holder is quarantined on its return. Beside a restored manager, a copy without birth times or identity records waits | `TestRestoredDirectoryCostsNoWrite`, `TestGenerationRevealsCopyWithoutBirthTime` and `TestMissingIdentityRecordIsSuspectedFromVersion6`. The last two check only the verdict, and the first one the wait that follows. The next row has those of the loss |
| A volume snapshot from while the manager is down loses writes | The same | With either change, **5 of 5 puts are lost** after 20 s | `TestBlockRollbackLosesNoWriteWhoseHolderStaysSilent` is as strict. `TestRollbackOfVoterAndManagerLosesNoWriteWhoseHolderStaysSilent` and the new `TestBlockRollbackBeforeFinalizationLosesNoWrite` are expected to fail |
| A subscription has no gap after a rollback | The same | With either change, **10 delivered puts are undone and 10 never arrive, without a gap.** The holder stays down | `TestSilentHolderOfLostWritesEndsSubscriptionWithGap` is expected to fail |
| After eight forks, the last copy of lost writes is deleted | The same | With either change, it is quarantined | `TestLostWriteIsKeptAfterManyForks` **was weaker:** its forks did not fill the list of 64, and it passed without the rule for dropped forks, which only a unit test covered. It now also runs at version 5, and fails without that rule |
| `node remove` gives up the only holder | The same | With either change, it is refused without `--force` | `TestRemovalOfHolderEndsWaitOfSuspectedReplica` requires the refusal and the further wait, on simulated nodes |
| After a split and a manager rebuild, the last copy is deleted | The same | With either change, it is quarantined | `TestLostWriteIsKeptAfterSplitsAndRebuild` is stricter: two splits, at both versions |
| An abandoned quorum serves after a split and a rebuild | The quorum that is cut off answers no read | It answers none of 10 reads with the old value and takes no write after its return: at version 5, and at 6 without that check of the set-up | `TestAbandonedPrimaryOfSplitPartitionIsDeposedAfterRebuild` is stricter: 6 s instead of 10, at both versions |
| A restore misses a rolled-back partition | The manager has the witness's mark and quarantines the snapshot, so no failover follows | At version 5, 2 of 4 runs reached the failover, and restored all 800 items. The others stopped as before | `TestRestoreRefillsRolledBackPartition` compares every item, and fails if a restore makes only one pass |
| An interrupted finalization takes effect in a rollback | It waits for a directory with version 5, and the finalization stores 6 | With that number, the finalization is complete, because the commit now comes first. If all members are killed before the commit, the rollback works and every key takes a write. Both from 0.4.0 and from 0.5.0 | `TestFinalizationThatNextLeaderLacksNeverTakesEffect` starts no old binary, but requires the old version in every directory |

The losses in the first three rows are [known issues](../README.md#known-issues). That of a cluster before its finalization was only among the assumptions of the guarantees, and had no row or test until this reading.

## At the end of 0.5.0

Each of 66 scripts starts unchanged programs as separate processes, and once showed a bug. All ran once at commit `c031fb67`, on a machine with a load of 200 to 550 on 32 cores.
**61 pass unchanged.** Four cannot complete their set-up, and one shows an open bug.

| Script | Why it fails | With the smallest change |
|---|---|---|
| A timer is early at the step of an outage | It requires a pending clock step after a reboot. An outage now [counts as elapsed](steady-time.md), so there is none | Without that requirement, no timer was early in 2,298 steps, nor in 2,484 with the manager's delay from the start |
| A restore misses a rolled-back partition | It waits for a failover onto a copied directory, which [must not happen](backup-claims.md#a-reproduction-that-no-longer-applies) | With the former primary started after 25 s, all 800 items are restored |
| An old node drops the time to live of a TypeScript put | It rolls from 0.2.0, which now needs a migration | Passes from 0.4.0, which knows times to live |
| Finalization on a full disk ends the node | The same | Passes from 0.4.0, and in its variant with a manager rebuild |
| No primary after the loss of both manifests | **A [known issue](../README.md#known-issues).** The order of the runs is [only in the manifests](bugs/lagging-voter-blocks-failover.md) | A write succeeds 1.5 s after the third voter returns |

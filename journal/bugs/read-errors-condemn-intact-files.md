# Read errors that lasted 15 s lost every row of intact files

**Found by** an independent test with a file system that failed all reads on three nodes for 15 s. Afterwards all 2,000 items gave `data_loss`, also
after a restart, although the quarantined files were unchanged.

**Cause.** The engine took an error of the medium for damage after 3 s, and removed the blocks from the manifest. The primary's move and the
repair made the other replicas read the same range, so the verdict spread. With one replica, 3 s were enough.

**Fix.** Only a failed checksum or a short file removes rows. [The design](../unreadable-ranges.md) has the options.

- An unreadable segment stays, queries skip it, and no merge includes it. A replica that can read it again repairs the range from its own rows.
- An index or a file that is unreadable at a start gets a placeholder, so its segments stay too.
- If no manifest or no identity file is usable and one is only unreadable, the start fails. It used to replace them.
- The WAL and the small files need evidence that the disk can read (`medium.RetryFileRead`).

**Cost.** None without read errors. While a range is unreadable, its partition merges only newer runs. Lasting bad sectors in both manifests, or in both
identity files, now need an operator, who deletes the two files. The operators of the simulator and of the promise tests now do that; both had required a start without it.
The other choices were worse: a rebuild in place loses every row of a table with one replica, and a quarantine of the store costs its votes.

**An unreadable WAL.** If only pages of the WAL fail for 3 s at a start, while the disk reads other files, the store is quarantined. A start that failed instead would need an operator for every lasting bad sector.
The node marks such a store, scans its WAL again, and restarts on it once that is complete (`nodeserver/unreadable_store.go`). The manager needed no change: it already admits a complete former store,
whose replicas vote wherever they have not been replaced. That covers the case in which no repair is possible, such as one replica, or the same error on all nodes (`TestStoreServesAgainOnceItsWALReads`).

**What remains.** A node has one store, so it does not return once a replica has been placed on the new one. A partition without another quorum then needs `force-recover --source`.
The manager would have to import the former replica by itself, as the same member. `TestStoreServesAgainAfterItsSuccessorHasReplicas` is expected to fail, and requires that the forced recovery returns every item.

**Tests.** `TestRangeThatWasUnreadableEverywhereIsServedAgain` (real nodes, one and three replicas, a restart), `TestReadErrorsLoseNoRow` and the others in
`runengine/unreadable_test.go`, `TestLostRangeThatIsAlsoUnreadableStaysLost`, `TestFailureOfWholeDiskMakesNoFileUnreadable`.

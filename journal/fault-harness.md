# Injecting faults into real processes

## Problem

The simulator cannot test the wiring, Pebble, the kernel's sockets or system calls. Tests on real processes need dropped
packets, lost unsynced writes, stalled, full and failing disks, and clock steps. The executable must have no failpoints,
and `go test ./...` must work for a user who is not root and has only Go installed.

## Network

| Option | Result |
|---|---|
| A TCP proxy for each link | Needs no privilege, but the proxy acknowledges data and closes sockets, so it tests neither retransmission timeouts nor silent loss. Not built. |
| One namespace with a 127.x address for each process | The first plan. Outgoing connections all have the source 127.0.0.1, so a rule cannot name the sender unless the product binds its source address. Not built. |
| Blackhole routes | Silent for forwarded packets, but a local sender gets an error at once, and the test's own clients are local. Not built. |
| A namespace for each process, routed through the test's namespace, with one nftables set of (source, destination) pairs (chosen) | One atomic update for any split, in one direction or both. |

The test binary re-executes itself in new user, mount and network namespaces, so it needs no root, cannot reach another
host, and leaves nothing behind when it is killed. It passed as the user `nobody`.

## Disk

| Option | Result |
|---|---|
| SIGKILL alone | Keeps the page cache, so a missing sync goes unnoticed. |
| Loop devices with device-mapper, or a small tmpfs | The first needs root, and the development kernel has no device-mapper. The second only fills. Not built. |
| seccomp notifications | Can fail or delay a sync, but cannot forget a write without tracking the files anyway. Not built. |
| FUSE with an undo log (chosen) | One mechanism for every disk fault. |

The file system saves the old content of each page at its first write since the last sync, and logs directory changes
since the last directory sync. A power loss reverts all of them or a random part. A failed sync behaves as on Linux: the
pages stay readable and count as clean, and are gone after the next power loss. The model tears writes only at 4 KiB
boundaries, and a sync of one directory commits the changes of all. The run on real machines covers a real file system.

One failure in 16 parallel runs was "device or resource busy" at unmount. The library opens descriptors without
`O_CLOEXEC` while it mounts, and the probable cause is that a process of another test inherited one. With
`syscall.ForkLock` held during the mount, 16 further runs passed.

## Clock

Time namespaces do not cover the wall clock, and Go does not call libc, so libfaketime has no effect. A build overlay on
package `time` would recompile everything and test another executable. `time.Now` adds one 32-bit constant to the kernel's
seconds, and the harness overwrites that constant in the running process. The clock test confirms the offset from the
process's log timestamps.

## Can the tests fail?

Each rule was removed in a separate build with `go build -overlay`.

| Removed | Test | How it failed |
|---|---|---|
| The WAL's sync | `TestAcknowledgedWritesSurvivePowerLossOfAllProcesses` | No partition served again within 30 s. |
| The quorum confirmation of reads | `TestIsolatedPrimaryAnswersNothing`, `TestPartitionWithoutQuorumRefusesReadsAndWrites` | A read succeeded without a quorum. |
| The old-disk check | `TestNodeWithOldOrEmptyDiskNeverVotes` | The node kept its store. |
| Session deduplication | `TestReplicasAgreeAfterHundredsOfKills`, `TestEveryProcessIsKilledThenPausedThenAllAreKilled` | 26 keys were not linearizable; a charge had two idempotency keys. |
| An idempotency key that is independent of the primary | The power-loss and every-process tests | 18 and 13 ledger violations. |

`TestKeySurvivesDeathOfPrimaryAtAcknowledgement` passes without the WAL's sync, because it cuts the power of only one node.

## What the tests found

- **Restart on a full disk.** The node deleted its ballast file as soon as the disk filled, spent that space on a flush, and
  then could not open Pebble after a restart. It now keeps separate ballast for restarts.
- **A failover that never finished.** With the race detector on a starved machine, one test had no primary for 30 s. It looked
  like noise, but the manager's log repeated one cycle: the source read a thousand small entries from the WAL under its shard's
  lock, reported its own disk as stalled, and the attempt was abandoned. A read delay of 1 ms reproduced it at once. One message
  now takes at most 32 entries from the WAL, and the same failover with 2,500 missing entries takes about 5 s.
  That test then failed once on two busy cores, for two more reasons. The promoted replica resent its FETCH every 100 ms even
  while it made progress, so duplicates used up a source that needed about that long for each. And each new attempt fetched from
  the commit index again, so a suffix that took longer than the promotion timeout never arrived. The timeout of a FETCH now
  doubles, and the source skips what the requester already holds. With reads of 2 ms the test failed 3 of 3 runs before and passed
  3 of 3 after, in 12 to 13 s in all. The two changes were not timed apart.
- **Slow copies.** With a round trip of a few milliseconds, one small chunk in flight reached 25 MB/s of the 64 MiB/s limit.
  Loopback hid this. Chunks now grow while the copy is below its limit.
- **Lost redundancy under overload.** While 20 GB were loaded at saturation, 1 of 3 and 2 of 5 voters fell behind the
  retained log and were copied again, and the status still said "healthy". A lagging voter now slows writes, and a voter
  that is being copied counts as missing.
- **A copy that starts twice.** Two answers to two probes each caused a reset. It cost almost no bytes, and showed on
  loopback only under CPU load.
- **A wrong guess.** A scrub retired a healthy primary on real machines, which looked like divergence. Its WAL showed that the
  range held session records at the expiry horizon, and that the node had replayed a range deletion after an in-place change
  between two development builds with different record layouts. The scrub was right. Eight fault tests with a scrub every
  3 ms found no divergence within one build, and every test now fails on a scrub mismatch.

## The hour of random faults

`test/soak` ran for an hour at `b4db683` on 4 shared cores: 3,419,469 operations, no violation, and all 7,424 keys intact at the end. It
injected 3,154 faults: 278 kills, 258 pauses, 278 power losses of one machine and 71 of all, 791 network faults, 806 slow, stalled or
full disks, 57 empty and 25 old disks, 47 bit flips, 44 failed syncs, 251 clock steps, and 248 restarts, drains, moves and changes of
the replica count. That commit precedes the fixes to the partition time, to transfers into a re-created table, to FETCH and to the
witnesses of a manager rebuild.

## A stored port that is still in use

One restart of `keelson dev` right after SIGKILL found a stored port in use. The likely cause is that a killed process appears to have exited
before its other threads have closed its sockets. The reservation of a stored port now waits for up to 2 s.

# A disk without inodes or quota

## Problem

A node judged its disk by the available bytes of `statfs`. With free blocks but no free inode, it admitted writes until the WAL needed a new
segment. No later record became durable, the manager started a reconfiguration, and the seal ended the primary's term without ever being
synced. On three nodes with a tmpfs of 1,000 inodes each, no get succeeded for the 40 s of the experiment. A disk without free blocks serves
reads throughout, because the node frees a ballast file.

A user's or group's quota has the same effect, since `statfs` omits it too. Three places also tested only for `ENOSPC`, so a manager member
without quota exited where one without blocks waited.

## Options

| Option | Result |
|---|---|
| Let the WAL grow its current segment when it cannot create one | Rejected on paper. A failed attempt can leave the next segment's name behind, and recovery ends a segment where the next name starts. Records after that position would be lost |
| Read the quota with `quotactl_fd` | Exact and early, but it covers neither NFS, btrfs nor ZFS, and the test kernel has no quota format, so it could not be tested |
| Allocate a probe file at every check | Finds every kind of quota, but costs an idle node a file creation each second |
| **Probe only at the start, after a failed allocation, and before a full disk counts as free again** | Chosen. It costs a healthy node one allocation of 2 MiB at its start |
| **Count inodes from `statfs`, and hold 64 as empty files** | Chosen, for nodes and manager members |

The price of probing late is that a quota is found by a failed write: the WAL waits for the next check, at most 1 s, which frees the ballast.

Two things were not obvious:

- The reserve follows the size of the disk, up to 8 GiB. A quota below that would have kept its node full for ever, and forgetting the quota
  after each probe would have grown and freed `BALLAST-reserve` in turn. The monitor therefore remembers the quota as the disk's size.
- The engine leaves the last MiB to the WAL, and read that from `statfs` too. It now asks the monitor.

## Result

`test/availability/space` has four tests on real processes: nodes and manager members, without inodes and without quota. All four time out on
the commit before the change. With it, nodes refuse puts, serve gets, fail over and restart, and accept a put 1.0 s after the inodes are freed.
The quota in these tests is that of a FUSE file system, not a kernel's.

A program that takes each inode as soon as it is free drains the reserve in 8 checks. The same holds for the ballast.

## Sectors above 4 KiB

The WAL aligns its batches to 4 KiB, and a node on a device with 8 KiB sectors exited at its first write with "invalid argument". Buffered
writes would run there, but a torn sector could then hold a batch that was already synced. A server now refuses the directory, and names both sizes.

## Second reading

Under load, all six servers lost every free inode, and crashed three times while another program took what they had freed. Gets succeeded within 0.6 s of each start, and puts 1.2 s after the inodes were freed.

The code had one defect. A crash during a probe left its file, as large as the reserve. A disk below its reserve gets no further probe, so that file could keep it full. A start now removes it.

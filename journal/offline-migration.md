# Retiring cluster versions 1 to 3

## Problem

Release 0.4.0 carried a second live storage engine (Pebble, with its online conversion: 3,171 source lines), 65 comparisons of the cluster version and
four wire versions. All of it served mixed clusters with releases that have known data loss. Every new feature would have needed a branch for each.

## Options

| Option | Verdict |
|---|---|
| Keep the online conversion | The cost above, for good |
| Require an upgrade through 0.4.0 | Still possible, and has no downtime. It is not enough: 0.4.0 never converts a quarantined store, which can hold the only copy of a write |
| A tool built from the tree of 0.4.0 | Cannot be fixed or tested on the main branch |
| A tool in a module of its own, which writes through the current engine | Chosen. The server's `go.mod` has no Pebble |

Readers of old *records* stay in the server, because backups hold them too. The tool copies rows byte for byte and leaves the WAL alone: only a quorum
knows which entries have committed.

## The reader changes no file

The first plan was to move the Pebble engine into the tool as it was. Its salvage replaces files, so it needs a crash protocol, a file of lost ranges, a quarantine
and waits for disk space. The tool instead verifies every table at the start, and builds the replacement of a damaged one in memory, in an overlay file system.
A second run therefore derives the same rows and the same lost ranges from the same bytes. The cost is one more read of all tables, and memory for each damaged one (at most 64 MiB each).

The lost ranges go into the manifest of the new engine, as damage that the node has not released yet. The plan was to edit the `Progress` records, which
would have repeated the replica's rules for damage in the tool.

## The version is raised first

The first prototype raised the format version last. Between the removal of Pebble's directory and that write, release 0.1.0 would have opened the directory as an empty store.
Raising it first is safe, because a current server looks for Pebble's files at any version. It has to: version 4 does not mean that 0.4.0 has finished its conversion. Only the check of
the free space precedes the raise, so a full disk does not cost the way back.

## A new directory

Earlier releases give version 1 to a directory that has not joined a cluster, and it must still start. The guess that its cluster ID of 0 identifies it was wrong for
manager members: their identity never had one. A member with version 1 therefore scans its log for a Raft group.

A new directory now has version 4. Its first message would have raised the version of a cluster of 0.4.0 that is still at version 3, so the handshake refuses
a server that belongs to a cluster below version 4.

## What the tests found

A fault at each of the 76 to 118 modifications of a run (a crash of the process, two kinds of power loss, a full disk) found one defect. After a crash before the last
sync of the store's directory, a second run found nothing to do and reported success, and a power loss then brought Pebble's directory back. A run now syncs every store.
A comparison of all files found another: a refused manager member of format 1 had created `identity-copy.json`.

Five defects were then planted in the tool, and the first tests missed three: a missing last sync, the second copy of a converted partition, and a kept partial copy.
The sweep compared the tool only with itself, and the fixture had no write after a partition's conversion. Both now have a check of their own.

A killed node of release 0.2.0 with 1.6 GB in Pebble (4.6 million rows, 64 partitions) took 22 s and 72 MB of memory, in one run on a machine with a load of 70 on 32 cores.
The check of the tables took about 5 s of that.

The online conversion syncs a small store only at its end, so a kill at a random time left nothing or everything converted. The generator of that fixture stops each node
for 2 s after its first chunk, which makes the engine's timer sync.

# Backups of a table that splits

## Problem

A backup had one slot for each index below the table's fixed count, partition 0 stored the jobs, and each partition continued its own log. A split
ends a partition and its log, and new tables split by themselves.

Replacing a split partition by two children with new bases is easy. Ending the job is not. The target table of 40,000 partitions splits once in about
3 minutes, and the new bases of 32 GiB take longer than that, so some base is always incomplete. An earlier prototype, whose code was not kept, showed
exactly that: continuous splits delayed its backup indefinitely.

## Options

| Option | Verdict |
|---|---|
| Children inherit the parent's objects, clipped to their ranges | No upload at all. But it needs the parent's log up to the split, and the parent serves nothing after its drain and is deleted within seconds. Retention would follow references between directories. Not built |
| Children inherit the parent's chunks and upload patches | Saves the upload, but reads every row and downloads every chunk, so the job waits about as long. Not built |
| No split during the cut | The first idea. It is not enough: the job never reaches its cut |
| No split during a job | Ends every job. But a first backup lasts days, and jobs that outlast their interval follow each other without a pause, so splits starve |
| **No split once the job waits only for children that it has met** | **Chosen.** Splits run during a job's ordinary work, and a job uploads at most one further generation. A job that meets no split never calls the manager |

The hold is a volatile lease at the manager. It is only for progress: the job follows any split that starts regardless. A hold on each primary was
rejected because a refused preparation backs off, and because complete partitions get no task that could carry it.

`TestBackupEndsDespiteSplitsDuringItsCutAndUploads` is the adversary: each upload of a child waits until that child has been split.

## What it costs

A split uploads the whole partition again, and the backup that includes it is late by that upload. With large partitions this exceeds the 5 minutes
that the default schedule otherwise keeps. Inherited objects would remove that. `TestBackupAfterSplitUploadsOnlyChanges` is expected to fail.

## Simplifications

The client first failed a call to a split partition with a special error. Control tasks, and the deletion of a parent's expired objects, need
"the leaf with this partition's first hash" instead. So every task is routed that way, and the receiver compares indexes. That removed the error, and
the special case for a cached table with the same name and fewer partitions.

## Found by reading

- A child's configuration has no `suspected_number`, so its first term would have discarded the tokens of a cluster that had once been copied, and every
  later job would have failed until `--full`.
- A child inherits its parent's recovery count but not its forks, so it would have reported a lost schedule.
- The staged records of a left child can sort before the own records. A restore took them for the start of an extent, whose range would have replaced the
  record of the running job.
- A child's scrub position of 0 would have set back the whole pass. It starts at the pass's position, because its uploads are read back.

## The cost of each partition

With 1,000 nearly empty partitions and a `file://` URL, creating files took a third to a half of the profile, and one of each partition's objects was its task's
progress. A task now saves that only after 256 KiB, or when its term has ended. The figures are the three nodes' CPU milliseconds for a partition, in three
alternating runs on 5 reserved cores of a shared machine.

| Backup | Before | After | Goal |
|---|---|---|---|
| Full | 9.6, 7.8, 7.2 | 6.3, 5.8, 5.0 | 0.5 |
| Unchanged | 3.8, 2.8, 2.7 | 2.2, 1.8, 1.7 | 0.3 |

Both goals are missed. What remains of an unchanged backup is three tasks, about ten small reads and two log entries for each partition. The goals need tasks
and object lists that cover many partitions.

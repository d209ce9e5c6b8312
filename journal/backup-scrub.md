# A paced scrub verifies backups

## Problem

Every job read the whole backup. With a backup of 859 MB, a schedule of 10 s read 5.5 to 6.2 GB a minute to store 2 MB. At 800 TB no job would end, and every
backup would be an "intermediate" one without verification. No frequency of reads excludes decay after the last read, so the promise has to be the age of that read.

## Options

| Option | Reads at 800 TB and 600 nodes | `verified_since` is at most |
|---|---|---|
| Whole backup in each job | all that the nodes can | one pass old |
| One pass in 7 days, dated by the start of the last complete pass | 2.2 MB/s a node | 14 days old |
| One pass in 3.5 days | 4.4 MB/s | 7 days old |
| **One pass in 7 days, dated for each of 128 segments** | 2.2 MB/s | 7 days old |

The first column is arithmetic. Retention waits for `verified_since`, so the second option would also need a new base every 15 days to erase data within 31.

A constant share keeps a burst: whatever one job has read at once, after `--verify` or an outage, is due at once a week later. So a job takes the highest rate that any
segment needs to meet its deadline. In the model a job then reads 1.008 times the even share, on average and at most, with intervals from 4 minutes to a day.
After an outage of 8 days, 168 jobs catch up with the share of an hour each.

An age omits an outage, so the scrub shifts its ages by the difference from the cluster's time. Otherwise `verified_since` would be too late.
An independent test found that it still was for a pass from cluster version 4, which stores no time. The first job at version 5 now subtracts the age's whole lag
(`TestOutageDoesNotAdvanceVerifiedSince`). That is too much for a restored table, whose scrub may then be reported as overdue for one pass.

Measured with a backup of 860 MB on three nodes, in one run on a busy machine: a backup after one put read 79 MB in 0.2 s, where it had read 861 MB. In a minute
with a schedule of 10 s, the nodes read 686 MB in all, which includes their load of 200 operations a second.

## Listings

Each job listed every partition's directory to find missing and overwritten objects, and retention listed them again. The first listing is gone, so those
faults wait for the scrub like any decay. Retention lists a partition only when its base has changed or a job has failed. Listing by a sequence's prefix was rejected, because S3 directory
buckets take only prefixes that end with a slash. Retention also read every summary; it now reads the oldest few. A job still lists the names of the summaries, claims, pins and manifests.

## Erasure

A base is replaced at 29 days, less the verification interval and three backup intervals. The model erases a row after 30.0 days plus `--keep` with an interval of
20 minutes, 28.0 with a day, and 19.0 with a week. A job no longer waits for a pass, so the bound has no condition on its duration beyond a schedule that is on time.

## Second reading

The assumption that no object decays after its last read stands. A checksum that the store reports moves the last read to the store, and parity tolerates some decay, but neither
tells a job about decay that follows. The erasure bound counts ages, so outages add to it, and the manual now says so. The test of a job's share allowed 10% for repeated tasks.
It keeps that for requests, and again bounds the objects of each job exactly.

## Rejected

- **Deleting the progress objects.** The runner outlasts its term, so a task could return its uploads instead, with 50 lines less. But the client abandons
  a call when the primary moves, which is the case that they exist for.
- **Storing a backup with an object that is known to be unreadable,** once a job has replaced its 1%. The job fails instead, and the next one continues its checkpoint.

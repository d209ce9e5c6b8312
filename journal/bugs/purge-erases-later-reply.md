# A purge erased the reply to a later request

**Found by** the design of the purge, which documented it as a limit.

**Symptom.** A key had more than 1,024 request records. A request that followed the purge's entry kept its data, but its repetition failed with
`already_exists` instead of returning its result.

**Cause.** The job that rewrites the other records could not tell which of them were written after the purge.

**Fix.** From cluster version 4 on, a request record holds the version of its entry, and the job that of the purge. A record without a version
is older than any such job. Holding up the key's requests until the job ends was rejected: after a failover, every request would have to look for a job.

**Cost.** 3 to 11 bytes in each record of a request ID. Until an upgrade is finalized, a purge behaves as before.

**Test.** `TestPurgeKeepsReplyOfLaterRequest`.

# A purge never erased the stored replies from before a step back

**Found by** an independent test of clocks. A call ran while the time was a year ahead. After the correction, a purge and 20 minutes, three nodes still had the handler's output.

**Cause.** A purge erases the session records below the present issue time once their retention has ended. That record's issue time was a year later. A retry from a client
whose clock is ahead can leave one too.

**Fix.** From its first purge on, a partition stores a bound of the issue times that it has recorded. If that is unknown or above the purge's bound, a job erases the replies of the
later records. It keeps the records, since a retry would otherwise execute twice. Raising the horizon past them was rejected, because it refuses every retry that is in flight.
`TestPurgeErasesRepliesFromBeforeStepBack` fails without the job.

**Cost.** A partition that has had a purge adds 32 bytes to one write every 30 s. After a step back, a retry from before it can get `already_exists` in place of its output, also for another key.
A session's record does not name its key, and the SDKs report that answer as an unknown outcome. `TestPurgeAfterStepBackKeepsReplyOfOtherKey` is expected to fail. The simulator has no exemption for it, so
`-families clock,expiry,process -focus expiry,clock` has reported it in 3 of 1,600 seeds.

**A bug of that fix.** The job ran at once, and a session's record does not name its key. So a retry of another key's request got an unknown outcome within its retention. The simulator reported that in 3 of 1,600 seeds
with `-families clock,expiry,process -focus expiry,clock`, such as 5327. The job now follows that of the ordinary records, when the retention of everything before the purge has ended. It spares the records with a later version than the purge.
`TestPurgeAfterStepBackKeepsRepliesOfOtherKeyForTheirRetention` shows both parts.

A hash of the key in each record was rejected. The other keys' replies would then stay, so each purge of the next year would scan them.

**The same mistake elsewhere.** A purge that ran while the time was ahead stored a job that waited for that time. Such a job is now replaced by one for the present time. `TestPurgeDuringWrongStepErasesReplies`.

**Cost.** A partition that has had a purge adds 32 bytes to one write every 30 s, and 3 to 11 bytes to each session record with an output, a counter or an error.

# Expired items were read after a cold start, for 70 minutes after a long outage

**Found by** the independent check of the promises, which was then relaxed (1862c42).

**Cause.** Expiry follows an outage only 70 minutes later, so that wrong clocks delete nothing. Until then a read treated "not certainly expired" as "present".

| For an item that is due by the clocks only | With correct clocks | With a wrong majority |
|---|---|---|
| Return it, as before | wrong answer | right |
| Delete it | right | lost data |
| Hide it without deleting it | right | wrong answer, and it returns. A conditional put overwrites it |
| Refuse the operation (chosen) | unavailable | unavailable |

**Fix.** `GetLatestExpiryTime` is the other end of the range. A get, scan, condition, increment or step that meets an item between the two ends gets `unavailable`. Before a majority has reported, the
primary's own clock gives that end, since it can cause only a refusal and is exact if all clocks are right. Refusing every item with an expiry time in that state would have stopped all reads of a table with a default.

A step of running clocks refuses nothing. The monotonic clocks contradict it, so reads go on by the earlier time. [A suspend](suspend-delays-expiry.md) is the exception.

**Cost.** A restart of processes leaves nothing undecided, because [the machine's clock covers it](cold-start-expires-items-early.md). After a reboot of all machines, each item [that has a date or precedes it](short-reboot-blocks-scans.md) is unavailable from its expiry time for the length of
the outage, until 70 minutes have passed. A scan or an export of a table whose items expire all the time may not finish in that period. `cluster accept-time --settle` ends it. Settling with every
`accept-time` was rejected: the hour is the protection against an operator who accepts a wrong time.

**Tests.** `TestItemThatExpiredInOutageIsNeverRead`, with the mutant `undecided-item-is-read`; `TestItemThatMayHaveExpiredInOutageIsNeitherReadNorDeleted` and `TestExpiryIsUndecidedUntilOutageSettles`.
The simulator now checks for late expiry too. The promise check again allows only 100 ms, also after a restart of all nodes, and waits for every retention.

# After two early exits of workers, residents restarted at 32 a second

**Found by** an independent test of limits. A minute after a crash loop of 2 s, 1,920 of 30,000 `Run` functions ran.

**Cause.** After two losses a task has the concurrency limit 64, and a `Run` function holds its permit for 2 s. Groups that share a permit existed only under the limit 1, in all three SDKs.

**Fix.** Groups exist under every limit. Their size doubles when a full group has ended, and no longer at its start, where 64 permits would double it 64 times at once.
The 30,000 now run after 16.6 s. In Python, each release of a permit also copied the list of all waiters.

**Tests.** `TestGroupsGrowUnderEveryLimitAfterTheyHaveSurvived`, and tests with that name in TypeScript and Python. Python's test of groups under the limit 1 read a field that is gone, and
now reads its successor, with the same expectation.

**Cost.** A `Run` function or a delivery that ends its process takes a larger group with it at its third loss, if that process has survived smaller ones.
A `Run` function that waits for its permit is still not listed in the status. The wait is now logarithmic in their number.

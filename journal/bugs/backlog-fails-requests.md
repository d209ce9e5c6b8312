# Timeouts in a worker's queue failed requests

**Found by** an independent test of backlogs. With `MaxAttempts` 1, about 2,800 of 4,000 requests to healthy workflows failed after one timeout in the worker's queue.

**Cause.** `Task.MayHaveQueued` prevented only the parking. The check before a request's next attempt compared the stored failure count with `MaxAttempts`.

**Fix.** The stored error of such an attempt has a suffix, and a further attempt follows it. That needs no new format. The same case now commits all 4,000.

**Test.** `TestTimeoutBesideOtherTasksFailsNoRequest`.

**Cost.** A request can get more than `MaxAttempts` attempts before its timeout, as a message can.

**Left.** Timeouts in a queue still count as failures, so by the code one ordinary error after `MaxAttempts` - 1 of them parks a message. A separate count needs a field in the control record.

# Do overload control and balancing hold on real machines?

## Question

The [run on 200 machines](scale-rehearsal.md) failed calls for two reasons: the slowest machines ran out of CPU time, and the calls that had waited for a heal arrived at once.
[Load balancing](load-balancing.md) and [overload control](saturated-links.md) were built against both, and were tested only on one machine, with CPU quotas and shaped links.
One machine cannot show how their verdicts behave when processors differ by a factor of 2, the host steals time, and every packet costs CPU time in a tunnel. A wrong verdict
there moves primaries or refuses calls under a load that the earlier code carried.

Fifty machines are the smallest size with an earlier run to compare with. Ten processes on one machine passed the same phases first, without a failed call.

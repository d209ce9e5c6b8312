# One burst kept the limit of new idle activations at an eighth

**Found by** an independent test of workflows, before the release. With room for 16,384 idle activations, 20,000 workflows ran once, and then 50 new ones every 5 s.
After 40 s, each round of 8,000 workflows still needed 6,958 new activations. Without the burst it needed none.

**Cause.** The reduced limit for instances that have run once ended only when the idle timeout had unloaded all of them, which needs 30 s without a new workflow on the shard.

**Fix.** It ends one idle timeout after the set last exceeded its limit. The later rounds now need no activation.

**Test.** `TestReducedIdleLimitEndsAfterBurst`.

**Cost.** Under a lasting load of workflows that run only once, the set fills up again after each 30 s, and collections take longer until it has shrunk. That was not timed.

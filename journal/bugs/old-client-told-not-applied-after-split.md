# After a split, a client of 0.4.0 was told that an applied request ID was not applied

**Found by** an independent test of upgrades. The repetition of an applied increment exited with 4, for `failed_precondition`.

**Cause.** The node refused a client that cannot follow a split with that code, without a lookup of the request ID. It is the mistake of [an earlier bug](repeated-request-looks-refused.md).

**Fix.** The code is `resource_exhausted`, with which 0.4.0 reports the outcome of a request ID as unknown. A compare-and-swap loop no longer takes it for a conflict. The message still names the upgrade.

Such a client still cannot use a partition that is split. Postponing splits while one is connected was rejected: a command or a restarting program is not connected when the split starts,
and one forgotten program would let a partition grow without bound.

**Test.** `test/linearizability/split` runs the command of 0.4.0 with a request ID.

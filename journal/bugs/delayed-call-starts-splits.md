# A delayed call starts splits after its command was interrupted

**Open.** **Found by** an independent test of the operator's tools. The node that had a call of `table split` was paused, and the operator interrupted the command, which reported an unknown outcome.
Ten seconds later the node resumed, and the table went from 8 to 12 partitions. No data is lost, but a split cannot be undone.

**Cause.** [An admin call's horizon](../admin-call-horizon.md) bounds the number of later calls, but not its age.

No fix was tried. The horizon could carry a reading of the leader's clock, which a new leader cannot compare with its own. [The finalization's token](interrupted-finalization-took-effect-later.md#a-call-in-a-paused-node) would need a status before each renewal.

**Test.** `TestDelayedCallOfInterruptedCommandStartsNoSplit` is expected to fail.
